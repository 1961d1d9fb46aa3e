package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.message.Command.CompleteDeletion;
import io.orderbus.protocol.message.Command.ConfirmObjectDeletion;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DeleteStream;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.SetRetention;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The metadata stays bounded, however many streams are created and deleted. */
class StreamLifetimeTest {
  private static final int DROP_COUNT =
      TombstoneTransitions.RETAINED_COUNT + TombstoneTransitions.MIN_DROPPED_COUNT;

  private final Random random = new Random(1);
  private ClusterState state = createState(SchemaVersions.CURRENT);

  @Test
  void keepsSnapshotUnder6MegabytesAfterManyDeletions() {
    int deletionCount = Integer.getInteger("deletionCount", 100_000);
    for (int count = 1; count <= deletionCount; count++) {
      deleteStream(createStream("instrument-" + count));
      // Each stream that remains splits a range.
      if (count % (deletionCount / 20_000) == 0) {
        createStream("permanent-" + count);
      }
    }

    int snapshotBytes = countSnapshotBytes();
    System.out.printf("deletionCount=%d snapshotBytes=%d%n", deletionCount, snapshotBytes);
    assertThat(snapshotBytes).isLessThan(6_000_000);
    reloadState();
    assertThat(createStream("next")).isEqualTo(deletionCount + 20_000 + 1);
    assertThat(IntStream.rangeClosed(1, deletionCount + 20_000))
        .allMatch(
            id ->
                getMetadata().findStream(id).isPresent()
                    != getMetadata().findDeletedStream(id).isPresent());
  }

  @Test
  void appliesNoDelayedCopyOfCreationWhoseTombstoneIsDropped() {
    CreateStreamInOrder creation = createCreation("orders");
    applyCommand(creation);
    deleteStream(1);
    churnStreams(DROP_COUNT);
    reloadState();

    applyCommand(creation);

    assertThat(getMetadata().findStream("orders")).isEmpty();
    assertThat(getFailureCode(creation)).isEqualTo(ErrorCode.UNAVAILABLE);
    createStream("orders");
    assertThat(getFailureCode(creation)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(state.findResult(new DeleteStream(1, 1, true))).contains(new Result.Done());
  }

  @Test
  void endsStreamOnNodeThatMissedItsTombstone() {
    createStream("orders");
    var copy = new ClusterMetadata();
    copy.apply(getMetadata().createUpdate(0));
    deleteStream(1);
    churnStreams(DROP_COUNT);
    int newId = createStream("orders");

    MetadataUpdate update = copy.addMissedTombstones(getMetadata().createUpdate(copy.getVersion()));
    copy.apply(update);

    assertThat(update.streams())
        .filteredOn(stream -> stream.streamId() == 1)
        .singleElement()
        .matches(tombstone -> tombstone.isDeleted() && tombstone.name().equals("orders"));
    assertThat(copy.findStream("orders").orElseThrow().streamId()).isEqualTo(newId);
    assertThat(copy.createUpdate(0)).isEqualTo(getMetadata().createUpdate(0));
  }

  @Test
  void keepsTombstoneWithObjectsOrWithTheCurrentGeneration() {
    int pendingId = createStream("pending");
    completeDeletion(pendingId);
    int generationId = createStream("generation");
    deleteStream(generationId);
    var generation = new BucketGeneration(1, 7);
    advanceGeneration(generationId, generation);
    int droppedId = createStream("dropped");
    deleteStream(droppedId);

    churnStreams(DROP_COUNT);
    advanceGeneration(droppedId, new BucketGeneration(2, 7));
    reloadState();

    assertThat(getMetadata().findDeletedStream(pendingId).orElseThrow().isObjectDeletionPending())
        .isTrue();
    assertThat(getMetadata().getBucketGeneration()).isEqualTo(generation);
    assertThat(getMetadata().getTombstones().findTombstone(droppedId)).isEmpty();
  }

  @Test
  void dropsNoTombstoneBeforeTheUpgradeIsFinalized() {
    state = createState(3);
    churnStreams(DROP_COUNT);
    assertThat(getMetadata().getDeletedStreams()).hasSize(DROP_COUNT);

    state.applyChange(new Change.RaiseFeatureLevel(4));

    assertThat(getMetadata().getDeletedStreams()).hasSize(TombstoneTransitions.RETAINED_COUNT);
  }

  @Test
  void refusesStreamsAndSettingsThatWouldNotFitInOneFrame() {
    int plainId = createStream("plain");
    CreateStreamInOrder creation = createCreation("x".repeat(120));
    // A retention counts with the marks that its owner will add.
    for (int count = 0; state.findResult(creation).isEmpty(); count++) {
      applyCommand(creation);
      applyCommand(new SetRetention(getMetadata().getVersion(), plainId + 1 + count, 1000));
      creation = createCreation("x".repeat(120) + count);
    }
    var retention = new SetRetention(getMetadata().getVersion(), plainId, 1000);
    applyCommand(retention);

    assertThat(getMetadata().getStreams().size()).isBetween(50_000, Limits.MAX_STREAMS - 1);
    assertThat(getFailureCode(creation)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(getFailureCode(retention)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    IntStream.rangeClosed(2, 10).forEach(this::deleteStream);
    reloadState();
    assertThat(getFailureCode(creation))
        .as("a refusal is final")
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(createStream(creation.creation().name())).isPositive();
  }

  private static ClusterState createState(int featureLevel) {
    var initial = new ClusterState();
    initial.applyChange(new Change.Initialize(1, featureLevel));
    return initial;
  }

  private ClusterMetadata getMetadata() {
    return state.getMetadata();
  }

  private ErrorCode getFailureCode(OperatorCommand command) {
    return ((Result.Failure) state.findResult(command).orElseThrow()).code();
  }

  private int countSnapshotBytes() {
    return Codec.of(StateSnapshot.class).encode(state.createSnapshot()).readableBytes();
  }

  private void reloadState() {
    Codec<StateSnapshot> codec = Codec.of(StateSnapshot.class);
    StateSnapshot snapshot = codec.decode(codec.encode(state.createSnapshot()));
    state = new ClusterState();
    state.installSnapshot(snapshot);
  }

  private void advanceGeneration(int streamId, BucketGeneration next) {
    var advance =
        new StreamChange.AdvanceBucketGeneration(getMetadata().getBucketGeneration(), next);
    state.applyChange(new Change.UpdateStream(new ProposeChange(streamId, 0, advance)));
  }

  private void churnStreams(int count) {
    IntStream.range(0, count).forEach(_ -> deleteStream(createStream("temporary")));
  }

  private CreateStreamInOrder createCreation(String name) {
    return new CreateStreamInOrder(
        getMetadata().getVersion(), new CreateStream(name, random.nextLong()));
  }

  private int createStream(String name) {
    applyCommand(createCreation(name));
    return getMetadata().findStream(name).orElseThrow().streamId();
  }

  private void completeDeletion(int streamId) {
    applyCommand(new DeleteStream(getMetadata().getVersion(), streamId, true));
    applyCommand(new CompleteDeletion(getMetadata().getVersion(), streamId, true));
  }

  private void deleteStream(int streamId) {
    completeDeletion(streamId);
    applyCommand(new ConfirmObjectDeletion(getMetadata().getVersion(), streamId));
  }

  private void applyCommand(OperatorCommand command) {
    state.applyChange(new Change.ApplyCommandInOrder(command));
  }
}
