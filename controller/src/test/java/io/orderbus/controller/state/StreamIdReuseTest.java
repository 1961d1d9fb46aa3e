package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An accepted loss of metadata skips every stream id that the lost changes have assigned. */
class StreamIdReuseTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"0, 10", "0, 39999", "0, 40000", "1, 200000", "39999, 80001", "40000, 79999"})
  void skipsEveryLostStreamId(int backupCreationCount, int lostCreationCount) {
    ClusterState backup = createStreams(new ClusterState(), backupCreationCount);
    ClusterState lost = createStreams(copyWithoutStreams(backup), lostCreationCount);
    int lastLostId = createStream(lost).streamId();

    acceptLoss(backup, lost.getMetadata().getVersion());

    assertThat(createStream(backup).streamId()).isGreaterThan(lastLostId);
  }

  @Test
  void skipsStreamIdsWhoseVersionsNoTargetHasRecorded() {
    ClusterState backup = new ClusterState();
    ClusterState lost = createStreams(new ClusterState(), 39_998);
    long recordedVersion = lost.getMetadata().getVersion();
    int lastLostId = createStream(createStreams(lost, 5_000)).streamId();

    acceptLoss(backup, recordedVersion);

    assertThat(createStream(backup).streamId()).isGreaterThan(lastLostId);
  }

  @Test
  void startsNextBlockWithGaplessUpdateAndRecordsSkippedVersions() {
    ClusterState state = createStreams(new ClusterState(), 39_999);
    long previousVersion = state.getMetadata().getVersion();

    StreamMetadata stream = createStream(state);

    assertThat(stream.streamId()).isEqualTo(40_000);
    assertThat(state.getMetadata().createUpdate(previousVersion).streams()).containsExactly(stream);
    assertThat(state.hasVersion(previousVersion)).isTrue();
    assertThat(state.hasVersion(previousVersion + 1)).isFalse();
    assertThat(state.hasVersion(stream.version())).isTrue();
  }

  private void acceptLoss(ClusterState state, long lostVersion) {
    state.applyChange(
        new Change.AcceptMetadataLoss(VersionHistory.drawVersionAfterLoss(lostVersion, random)));
  }

  /** Drops the streams now and then, so that neither their limit nor that of deletions applies. */
  private ClusterState createStreams(ClusterState initialState, int count) {
    ClusterState state = initialState;
    for (int index = 1; index <= count; index++) {
      createStream(state);
      if (index % 1000 == 0 || index == count) {
        state = copyWithoutStreams(state);
      }
    }
    return state;
  }

  private StreamMetadata createStream(ClusterState state) {
    long version = state.getMetadata().getVersion();
    var creation = new CreateStream("stream-" + version, random.nextLong());
    state.applyChange(new Change.ApplyCommandInOrder(new CreateStreamInOrder(version, creation)));
    return state.getMetadata().findStream(creation.name()).orElseThrow();
  }

  private static ClusterState copyWithoutStreams(ClusterState state) {
    StateSnapshot snapshot = state.createSnapshot();
    var copy = new ClusterState();
    copy.installSnapshot(
        new StateSnapshot(
            snapshot.incarnation(),
            new MetadataUpdate(0, snapshot.metadata().version(), List.of(), List.of()),
            snapshot.creationNonces(),
            snapshot.creations(),
            snapshot.skips(),
            snapshot.replacedDisks(),
            snapshot.commands()));
    return copy;
  }
}
