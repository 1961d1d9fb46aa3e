package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change.AddStream;
import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.controller.state.Change.UpdateStream;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.ReplaceSegment;
import io.orderbus.protocol.message.StreamChange.ReplaceSegmentIfCovered;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStateTest {
  private static final List<Member> ENSEMBLE =
      List.of(new Member("target-a", "a", 1, 1), new Member("target-b", "b", 1, 1));

  private final ClusterState state = new ClusterState();

  @BeforeEach
  void createStreamWithTwoSegments() {
    state.applyChange(new AddStream(new CreateStream("orders", 7)));
    state.applyChange(new AssignOwner(1, 1, "broker-a", 11));
    openSegment(createSegment(1, 1, 1));
    openSegment(createSegment(1, 5, 101));
    assertThat(getChainIds()).containsExactly("1.1", "1.5");
  }

  @Test
  void grantsEachEpochOnce() {
    state.applyChange(new AssignOwner(1, 2, "broker-b", 12));
    assertIgnored(new AssignOwner(1, 2, "broker-c", 13));
    assertIgnored(new AssignOwner(1, 4, "broker-c", 13));
    assertThat(getStream().ownerId()).isEqualTo("broker-b");
  }

  @Test
  void ignoresProposalsOfDeposedOwner() {
    state.applyChange(new AssignOwner(1, 2, "broker-b", 12));
    assertIgnored(
        createProposal(1, new OpenSegment(Segment.createId(1, 5), createSegment(1, 6, 200))));
    assertIgnored(createProposal(1, new AdvanceWatermark(50, 500)));
  }

  @Test
  void opensOnlySuccessorOfOpenSegment() {
    long openSegmentId = Segment.createId(1, 5);
    assertIgnored(
        createProposal(1, new OpenSegment(Segment.createId(1, 1), createSegment(1, 6, 200))));
    assertIgnored(createProposal(1, new OpenSegment(openSegmentId, createSegment(1, 4, 200))));
    assertIgnored(createProposal(1, new OpenSegment(openSegmentId, createSegment(2, 6, 200))));
    assertIgnored(createProposal(1, new OpenSegment(openSegmentId, createSegment(1, 6, 100))));
  }

  @Test
  void dropsEmptyClosedSegment() {
    openSegment(createSegment(1, 6, 101));
    assertThat(getChainIds()).containsExactly("1.1", "1.6");
  }

  @Test
  void dropsClosedSegmentOnceFullyOffloaded() {
    state.applyChange(createProposal(1, new AdvanceWatermark(99, 990)));
    assertThat(getChainIds()).containsExactly("1.1", "1.5");
    state.applyChange(createProposal(1, new AdvanceWatermark(100, 1000)));
    assertThat(getChainIds()).containsExactly("1.5");
    state.applyChange(createProposal(1, new AdvanceWatermark(500, 5000)));
    assertThat(getChainIds()).containsExactly("1.5");
    assertIgnored(createProposal(1, new AdvanceWatermark(500, 5000)));
    assertThat(getStream().offloadedOffset()).isEqualTo(5000);
  }

  @Test
  void replacesClosedSegmentWithCopyThatOmitsOnlyOffloadedEntries() {
    long closedSegmentId = Segment.createId(1, 1);
    state.applyChange(createProposal(1, new AdvanceWatermark(50, 500)));
    assertIgnored(createProposal(1, new ReplaceSegment(closedSegmentId, createSegment(1, 6, 101))));
    assertIgnored(createProposal(1, new ReplaceSegment(closedSegmentId, createSegment(1, 4, 51))));
    assertIgnored(
        createProposal(1, new ReplaceSegment(Segment.createId(1, 5), createSegment(1, 6, 101))));
    Change replacement =
        createProposal(1, new ReplaceSegment(closedSegmentId, createSegment(1, 6, 51)));
    state.applyChange(replacement);
    assertThat(getChainIds()).containsExactly("1.6", "1.5");
    assertIgnored(replacement);
  }

  @Test
  void keepsClosedSegmentBeforeCopyOfItsLastEntries() {
    state.applyChange(createProposal(1, new AdvanceWatermark(50, 500)));
    Change replacement =
        createProposal(1, new ReplaceSegment(Segment.createId(1, 1), createSegment(1, 6, 52)));
    state.applyChange(replacement);
    assertThat(getChainIds()).containsExactly("1.1", "1.6", "1.5");
    assertIgnored(replacement);
  }

  @ParameterizedTest
  @CsvSource({"1, '1.6,1.5'", "52, '1.1,1.6,1.5'"})
  void replacesOnlyWithCopyThatReachesEndOfSegment(long startIndex, String expectedIds) {
    long segmentId = Segment.createId(1, 1);
    Segment copy = createSegment(1, 6, startIndex);
    assertIgnored(createProposal(1, new ReplaceSegmentIfCovered(segmentId, copy, 100)));
    state.applyChange(createProposal(1, new ReplaceSegmentIfCovered(segmentId, copy, 101)));
    assertThat(getChainIds()).containsExactly(expectedIds.split(","));
  }

  @ParameterizedTest
  @CsvSource({"3, 4096", "4, 65536"})
  void refusesStreamBeyondLimit(int featureLevel, int streamLimit) {
    state.applyChange(new Change.RaiseFeatureLevel(featureLevel));
    for (int index = 1; index < streamLimit; index++) {
      state.applyChange(new AddStream(new CreateStream("stream-" + index, 1)));
    }
    CreateStream excess = new CreateStream("excess", 1);
    assertIgnored(new AddStream(excess));
    assertThat(state.getMetadata().getStreams()).hasSize(streamLimit);
    assertThat(state.findResult(excess).orElseThrow())
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  private void assertIgnored(Change change) {
    StateSnapshot expected = state.createSnapshot();
    assertThat(state.isEffective(change)).isFalse();
    state.applyChange(change);
    assertThat(state.createSnapshot()).isEqualTo(expected);
  }

  private void openSegment(Segment segment) {
    state.applyChange(createProposal(1, new OpenSegment(getStream().getOpenSegmentId(), segment)));
  }

  private StreamMetadata getStream() {
    return state.getMetadata().findStream(1).orElseThrow();
  }

  private List<String> getChainIds() {
    return getStream().chain().stream()
        .map(segment -> Segment.formatId(segment.segmentId()))
        .toList();
  }

  private static Change createProposal(int epoch, StreamChange change) {
    return new UpdateStream(new ProposeChange(1, epoch, change));
  }

  private static Segment createSegment(int epoch, int ordinal, long startIndex) {
    return new Segment(Segment.createId(epoch, ordinal), startIndex, 0, ENSEMBLE);
  }
}
