package io.orderbus.rig.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.plan.RecordId;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuityCheckTest {
  @TempDir Path directory;
  private SyntheticRun run;

  @BeforeEach
  void commitTwoOrdersOfOneEpoch() {
    run = new SyntheticRun(directory, "{duration: 10s, streams: [{rate: 1}]}");
    addOrder(/* epoch= */ 1, /* outcome= */ 0);
    addOrder(/* epoch= */ 1, /* outcome= */ 1);
  }

  @Test
  void acceptsCommittedOrdersOfOneEpoch() {
    assertThat(ContinuityCheck.findInterruptions(run.getHistory())).isEmpty();
  }

  @Test
  void reportsARefusedOrder() {
    addOrder(/* epoch= */ 1, OrderLog.REFUSED);
    assertThat(ContinuityCheck.findInterruptions(run.getHistory()))
        .singleElement()
        .asString()
        .endsWith("at 1.500 s is not committed");
  }

  @Test
  void reportsANewEpoch() {
    addOrder(/* epoch= */ 2, /* outcome= */ 2);
    assertThat(ContinuityCheck.findInterruptions(run.getHistory()))
        .singleElement()
        .asString()
        .endsWith("has a new producer epoch");
  }

  private void addOrder(long epoch, long outcome) {
    long id = run.sendOrder(0, 0, 1500);
    long index = RecordId.getOrderIndex(id);
    run.getOrders(0, 0).recordWriteId(index, epoch << Integer.SIZE | index);
    run.answerOrder(0, id, outcome, 1501);
  }
}
