package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.AcceptLoss;
import io.orderbus.protocol.message.Command.RecordSnapshot;
import io.orderbus.protocol.message.Command.RecordSnapshotUpload;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.message.Command.SnapshotChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.AcceptedLoss;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.Origins;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotTransitionsTest {
  private StreamMetadata stream = new StreamMetadata(1, "orders", 1, "a", 1, List.of(), 0, 0, 1);

  @Test
  void delayedBeginDoesNotReplaceALaterUpload() {
    beginUpload(5, 2);

    assertThat(decideChange(createBegin(5, 2))).isEqualTo(Decision.DONE);
    assertRefused(createBegin(5, 1));
    assertRefused(createBegin(4, 9));
  }

  @Test
  void predecessorNeitherCommitsNorBeginsAfterItsSuccessor() {
    RecordSnapshot predecessor = beginUpload(4, 9);
    RecordSnapshot successor = beginUpload(5, 1);
    assertRefused(predecessor);

    applyChange(successor);

    assertRefused(predecessor);
    assertRefused(createBegin(4, 10));
  }

  @Test
  void abortDoesNotRemoveACommittedSnapshot() {
    RecordSnapshot commit = beginUpload(5, 1);
    applyChange(commit);

    assertThat(
            decideChange(
                new RemoveSnapshot(0, 1, commit.snapshot().getId(), /* committed= */ false)))
        .isEqualTo(Decision.DONE);
  }

  @Test
  void delayedCommitDoesNotRestoreADeletedSnapshot() {
    RecordSnapshot commit = beginUpload(5, 1);
    applyChange(commit);
    applyChange(new RemoveSnapshot(0, 1, commit.snapshot().getId(), /* committed= */ true));
    applyChange(createBegin(5, 1));

    assertRefused(commit);
  }

  @Test
  void acceptedLossEndsTheUploadsOfEarlierInstances() {
    RecordSnapshot committed = beginUpload(5, 1);
    applyChange(committed);
    RecordSnapshot pending = beginUpload(5, 2);
    var end = new LogPosition(10, 0);
    var metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0,
            10,
            List.of(),
            List.of(stream.withAttribute(new Gap(end, new LogPosition(11, 1)), 10))));

    stream =
        ((Decision.PutStream)
                new OperatorTransitions(
                        metadata,
                        (_, _) -> Decision.DONE,
                        _ -> 0,
                        _ -> false,
                        version -> new TermTransitions(metadata, 1, 1, version))
                    .decideCommand(new AcceptLoss(10, 1, stream.getOpenSegmentId()), 11))
            .stream();

    assertRefused(pending);
    assertRefused(createBegin(5, 3));
    var origin = new Origin("venue", end);
    stream =
        stream
            .withoutAttribute(AcceptedLoss.class, 12)
            .withAttribute(new Origins(List.of(origin)), 12);
    assertRefused(createBegin(5, 3));
    assertThat(stream.getSnapshots().committed()).containsExactly(committed.snapshot());
    applyChange(beginUpload(origin.getNextStart().index() + 1, 1));
  }

  /** Returns the change that commits the upload. */
  private RecordSnapshot beginUpload(long instanceEpoch, long uploadNumber) {
    applyChange(createBegin(instanceEpoch, uploadNumber));
    return new RecordSnapshot(
        0, 1, new Snapshot(stream.getSnapshots().uploads().getFirst(), "venue", 0, 0));
  }

  private static SnapshotChange createBegin(long instanceEpoch, long uploadNumber) {
    return new RecordSnapshotUpload(
        0, 1, new SnapshotUpload("matcher", 0, instanceEpoch, uploadNumber, 0, 1, 0));
  }

  private void applyChange(SnapshotChange change) {
    stream = ((Decision.PutStream) decideChange(change)).stream();
    assertThat(decideChange(change)).as("the retry").isEqualTo(Decision.DONE);
  }

  private void assertRefused(SnapshotChange change) {
    assertThat(decideChange(change))
        .extracting("result.code")
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  private Decision decideChange(SnapshotChange change) {
    return SnapshotTransitions.decideChange(stream, change, stream.version() + 1);
  }
}
