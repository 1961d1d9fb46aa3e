package io.orderbus.rig.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerStartRecorderTest {
  @Test
  void recordsTheLatestStartOnceAllSendersRunAfterTheSameSuspension(@TempDir Path directory) {
    HistoryFiles files = new HistoryFiles(directory);
    WorkerPlan worker = new WorkerPlan(0, "clients-a", Zone.A);
    WorkerStartRecorder recorder = new WorkerStartRecorder(files, worker, 2);

    recorder.addRunningSender(2, 100);
    recorder.addRunningSender(4, 300);
    recorder.addRunningSender(2, 110);
    assertThat(files.readWorkerStarts(worker)).isEmpty();

    recorder.addRunningSender(4, 290);
    assertThat(files.readWorkerStarts(worker)).containsExactly(300L);
  }
}
