package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.TargetMessage.ReserveSessions;
import org.junit.jupiter.api.Test;

final class DelayedSessionCountTest {
  private final TargetFixture target = new TargetFixture(1, /* spillLimitBytes= */ 4 << 20);
  private final TestSegment segment = TestSegment.create(1, 1, 0);

  @Test
  void reservesNothingForDeletedStream() {
    target.start();
    target.publishStream(1, 0, segment);
    target.waitForMetadata();
    long initialFreeBytes = probeFreeBytes();
    var request = new ReserveSessions(segment.streamId(), segment.segmentId(), 100);
    target.send(request);
    assertThat(probeFreeBytes()).isLessThan(initialFreeBytes - (512 << 10));
    target.publishDeletion(segment);
    target.waitForMetadata();
    long releasedFreeBytes = probeFreeBytes();

    target.send(request);

    assertThat(probeFreeBytes())
        .isEqualTo(releasedFreeBytes)
        .isGreaterThan(initialFreeBytes - (128 << 10));
  }

  private long probeFreeBytes() {
    return ((TargetStatus) target.call(new ProbeTarget())).freeBytes();
  }
}
