/* What the models share: the switches of spec/check, and the assertions that it looks for. */

/* -DREMOVED_RULE=RULE_NAME removes one rule. */
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define ENFORCES(rule) (REMOVED_RULE != rule)

/* -DONLY_INVARIANT=INVARIANT_NAME ignores the other invariants. */
#ifndef ONLY_INVARIANT
#define ONLY_INVARIANT 0
#endif

/* -DGOAL=GOAL_NAME turns reaching that goal into a violation. */
#ifndef GOAL
#define GOAL 0
#endif

hidden byte GOAL_NOT_REACHED;

#define IS_IGNORED(invariant) (ONLY_INVARIANT != 0 && ONLY_INVARIANT != invariant)
#define CHECK(invariant, condition) \
    invariant##_HOLDS = (IS_IGNORED(invariant) || (condition)); assert(invariant##_HOLDS)
#define REACH_GOAL(goal, condition) GOAL_NOT_REACHED = (GOAL != goal || !(condition)); assert(GOAL_NOT_REACHED)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
