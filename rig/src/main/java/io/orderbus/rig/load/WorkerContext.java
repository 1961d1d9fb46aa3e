package io.orderbus.rig.load;

import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.plan.LoadPlan;

/** What every task of a worker needs. */
record WorkerContext(LoadPlan plan, RunControl control, HistoryFiles files) {}
