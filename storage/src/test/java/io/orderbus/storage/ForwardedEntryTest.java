package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.TargetMessage.DiscardSegment;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.SetForwarding;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.transport.Link;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a target does with the entries that another target forwards. */
final class ForwardedEntryTest {
  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment segment = TestSegment.create(1, 2, 10);
  private final Link forwarder = target.connectOtherTarget();

  @BeforeEach
  void createSegment() {
    target.storeEntries(segment, 10, 12);
    target.notices.clear();
  }

  @Test
  void reportsSyncOfForwardedEntryToOwner() {
    forwardEntry(segment, 13);

    assertThat(target.notices).containsExactly(new Synced(1, segment.segmentId(), 13));
    assertThat(target.findMissingIndexes(segment, 10, 13)).isEmpty();
  }

  @Test
  void reportsEntryThatArrivesOnBothPathsInEitherOrder() {
    forwardEntry(segment, 12);
    forwardEntry(segment, 13);

    assertThat(target.notices).contains(new ForwardingStatus(1, segment.segmentId(), 12, true));
    assertThat(target.exchange(segment.createMessage(target.getBootId(), segment.createEntry(13))))
        .isEqualTo(new ForwardingStatus(1, segment.segmentId(), 13, true));
  }

  @Test
  void reportsGapAndAcceptsOwnersCopies() {
    forwardEntry(segment, 14);

    assertThat(target.notices)
        .containsExactly(new ForwardingStatus(1, segment.segmentId(), 14, false));
    target.storeEntries(segment, 13, 14);
  }

  @Test
  void dropsForwardedEntryAfterFence() {
    target.call(new FenceSegment(1, segment.getEpoch() + 1, segment.segmentId()));
    forwardEntry(segment, 13);

    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(12);
  }

  @Test
  void dropsForwardedEntryForAnotherBootId() {
    forwarder.send(segment.createMessage(target.getBootId() + 1, segment.createEntry(13)));
    target.runForMillis(20);

    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(12);
  }

  @Test
  void neitherCreatesSegmentNorRaisesFenceForAnotherTarget() {
    TestSegment later = TestSegment.create(1, segment.getEpoch() + 1, 12);
    forwardEntry(later, 12);

    target.storeEntries(segment, 13, 13);
    assertThat(target.getStatus(later).lastIndex()).isNegative();
  }

  @Test
  void closesConnectionOfTargetThatSendsOwnersMessages() {
    for (Message message :
        List.of(
            new Message.Request(1, new FenceSegment(1, 9, segment.segmentId())),
            new DiscardSegment(1, segment.segmentId()),
            new SetForwarding(1, segment.segmentId(), List.of()))) {
      target.waitUntil(forwarder::isConnected);
      forwarder.send(message);
      target.waitUntil(() -> !forwarder.isConnected());

      assertThat(forwarder.getDisconnectReason()).contains("permission denied");
    }
    target.storeEntries(segment, 13, 13);
  }

  @Test
  void acceptsEntriesOfChainSegmentOnlyFromItsMembers() {
    target.publishStream(segment.getEpoch(), 0, segment);
    target.waitForMetadata();
    Link stranger = target.connectTarget("stranger");
    stranger.send(segment.createMessage(target.getBootId(), segment.createEntry(13)));
    target.waitUntil(() -> !stranger.isConnected());

    assertThat(stranger.getDisconnectReason()).contains("permission denied");
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(12);
    forwardEntry(segment, 13);
    assertThat(target.getSyncedIndex(segment)).isEqualTo(13);
  }

  private void forwardEntry(TestSegment source, long index) {
    forwarder.send(source.createMessage(target.getBootId(), source.createEntry(index)));
    target.runForMillis(20);
  }
}
