package io.orderbus.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Limits;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final class IdleParticipant implements SessionTable.Participant {
    @Override
    public void handleTick(long nowNanos) {}

    @Override
    public void handleLinkChange(BrokerLink broker) {}

    @Override
    public void beginClose() {}

    @Override
    public void abort(String message) {}
  }

  /** Allocation shows a copy of the table, and unlike time it does not depend on the machine. */
  @Test
  void opensAndClosesTheMostProducersWithoutCopyingTheTable() {
    var sessions = new SessionTable();
    List<IdleParticipant> participants =
        Stream.generate(IdleParticipant::new).limit(Limits.MAX_PRODUCER_SESSIONS).toList();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();

    for (IdleParticipant participant : participants) {
      assertThat(sessions.canAddProducerSession()).isTrue();
      sessions.addParticipant(participant);
    }
    assertThat(sessions.canAddProducerSession()).isFalse();
    participants.forEach(sessions::removeParticipant);

    assertThat(sessions.isEmpty()).isTrue();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(4096L * participants.size());
  }
}
