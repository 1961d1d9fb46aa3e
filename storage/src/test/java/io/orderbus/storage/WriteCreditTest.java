package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.GrantWriteCredit;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Link;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A target returns a broker's credit when its write queue takes the entries. */
final class WriteCreditTest {
  /** These entries have 22 kB on average, so this many exceed the queue of 2 MiB. */
  private static final int BLOCKING_ENTRY_COUNT = 400;

  private final TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
  private final TestSegment segment = new TestSegment(1, Segment.createId(2, 1), 0, 30_000);

  @BeforeEach
  void startWithLargeWal() {
    target.config =
        new StorageConfig(
            TargetFixture.NODE,
            TargetFixture.DIRECTORY,
            400L * TargetFixture.FILE_BYTES,
            target.config.spillDirectory(),
            StorageConfig.NO_SPILL_LIMIT,
            TargetFixture.FILE_BYTES);
    target.start();
    target.storeEntries(segment, 0, 0);
  }

  @Test
  void withholdsCreditWhileQueueIsFullAndThenRestoresWindow() {
    blockQueue();
    long grantedBytes = target.grantedBytes;
    target.sendEntries(segment, BLOCKING_ENTRY_COUNT + 1, BLOCKING_ENTRY_COUNT + 100);
    target.runForMillis(1000);
    assertThat(target.grantedBytes).isEqualTo(grantedBytes);

    target.disk.setHung(false);
    target.waitUntil(() -> target.getSyncedIndex(segment) == BLOCKING_ENTRY_COUNT + 100);

    long creditBytes =
        GrantWriteCredit.INITIAL_BYTES
            + target.grantedBytes
            - segment.countBytes(BLOCKING_ENTRY_COUNT + 100);
    assertThat(creditBytes)
        .isBetween(
            WriteCredits.MAX_WINDOW_BYTES - (1L << 20), (long) WriteCredits.MAX_WINDOW_BYTES);
  }

  @Test
  void dropsForwardedEntryWhileQueueIsFull() {
    TestSegment other = TestSegment.create(2, 1, 0);
    target.storeEntries(other, 0, 0);
    Link forwarder = target.connectOtherTarget();
    blockQueue();

    forwarder.send(other.createMessage(target.getBootId(), other.createEntry(1)));
    target.runForMillis(10);

    assertThat(target.notices).contains(new ForwardingStatus(2, other.segmentId(), 1, false));
    target.disk.setHung(false);
    target.storeEntries(other, 1, 1);
  }

  @Test
  void closesConnectionThatIgnoresItsCredit() {
    blockQueue();
    long maxBytes = WriteCredits.MAX_WINDOW_BYTES + WriteCredits.MAX_OVERDRAFT_BYTES;
    for (long byteCount = 0; byteCount <= maxBytes; byteCount += segment.countBytes(99)) {
      target.sendEntries(segment, 0, 99);
      target.runForMillis(1);
    }

    assertThat(target.lastDisconnectReason).contains("far above creditBytes");
  }

  private void blockQueue() {
    target.disk.setHung(true);
    target.sendEntries(segment, 1, BLOCKING_ENTRY_COUNT);
    target.runForMillis(10);
  }
}
