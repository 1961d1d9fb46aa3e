/**
 * Turns a run's history into figures, judges them against the workload's limits, and writes them as
 * JSON, text and HTML. It runs after the load has ended. May depend on: workload, plan, history.
 */
@NullMarked
package io.orderbus.rig.report;

import org.jspecify.annotations.NullMarked;
