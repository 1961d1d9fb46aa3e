package io.orderbus.controller.ownership;

import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Visits a list of streams in parts, one for each plan, and then asks for a new list. So streams
 * for which nothing can be done neither lengthen a plan nor starve the others.
 */
final class StreamCursor {
  static final int MAX_VISITS_PER_PLAN = 256;

  // The first plan of a zone's loss also sorts its streams, and builds the load model.
  private static final int LONG_LIST_SIZE = 8 * MAX_VISITS_PER_PLAN;
  private static final int VISITS_AFTER_LONG_LIST = MAX_VISITS_PER_PLAN / 8;

  private static final int STEPS_PER_LISTED_STREAM = 5;
  private static final int STEPS_PER_VISIT = 200;

  private Iterator<Integer> remainingIds = Collections.emptyIterator();

  /**
   * Visits the next part. A stream may have changed since it was listed.
   *
   * @param listStreamIds returns a collection that does not change afterwards
   */
  void visitNextPart(
      AssignmentRound round, Supplier<Collection<Integer>> listStreamIds, IntConsumer visitor) {
    int visitCount = MAX_VISITS_PER_PLAN;
    if (isAtEnd()) {
      Collection<Integer> streamIds = listStreamIds.get();
      round.addSteps(STEPS_PER_LISTED_STREAM * streamIds.size());
      remainingIds = streamIds.iterator();
      if (streamIds.size() > LONG_LIST_SIZE) {
        visitCount = VISITS_AFTER_LONG_LIST;
      }
    }
    for (int count = 0; count < visitCount && !isAtEnd(); count++) {
      round.addSteps(STEPS_PER_VISIT);
      visitor.accept(remainingIds.next());
    }
  }

  boolean isAtEnd() {
    return !remainingIds.hasNext();
  }

  /** Makes the next part start a new list. */
  void reset() {
    remainingIds = Collections.emptyIterator();
  }
}
