package io.orderbus.archive;

import static io.orderbus.archive.SampleLog.CLUSTER_ID;
import static io.orderbus.archive.SampleLog.getKey;
import static io.orderbus.archive.SampleLog.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.identity.BucketGate;
import io.orderbus.archive.read.OffsetRange;
import io.orderbus.archive.read.RangeCheck;
import io.orderbus.archive.read.RangeCheck.Depth;
import io.orderbus.archive.read.RangeCheck.Outcome;
import io.orderbus.archive.read.RangeCheck.Passed;
import io.orderbus.archive.stream.Archive;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The marker copies of proven listings remain in a bucket that refuses deletions. */
class LeftoverCopyTest {
  private static final int STREAM_ID = 1;
  private static final String PREFIX = ObjectKey.formatPrefix(CLUSTER_ID, STREAM_ID);
  private static final BucketMarkers MARKERS = new BucketMarkers(CLUSTER_ID, 1);
  private static final StreamMetadata STREAM =
      new StreamMetadata(STREAM_ID, "orders", 1, "broker-a", 0, List.of(), 8, 12, 5)
          .withAttribute(new RecordedBucket("in-memory", 5), 5);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      new SimulatedEventLoop(
          simulator,
          failure -> {
            throw new AssertionError(failure);
          });
  private final InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
  private final Archive archive =
      new Archive(CLUSTER_ID, loop, store.connect(loop), _ -> List.of());

  @Test
  void readsAnObjectThatFollowsCopies() {
    storeObject(1, 9);
    storeCopiesAtIndex(1);
    List<String> outcomes = new ArrayList<>();

    archive.read(
        STREAM_ID, getPosition(1), 1, _ -> outcomes.add("entries"), _ -> outcomes.add("missing"));
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(outcomes).containsExactly("entries");
  }

  @Test
  void passesAnObjectThatFollowsCopies() {
    storeObject(1, 9);
    storeCopiesAtIndex(1);
    storeCopiesAtIndex(2);

    assertThat(checkRange(archive)).isEqualTo(new Passed(getPosition(9)));
  }

  @Test
  void provesAGapThatContainsCopies() {
    storeObject(5, 9);
    storeCopiesAtIndex(2);

    Outcome outcome = checkRange(new Archive(CLUSTER_ID, loop, startGate(), _ -> List.of()));

    assertThat(outcome)
        .isInstanceOfSatisfying(
            RangeCheck.Unreadable.class,
            gap -> assertThat(gap.range().end()).isEqualTo(getPosition(5)));
  }

  @Test
  void estimatesTheOffsetOfAnObjectThatFollowsCopies() {
    storeObject(1, 9);
    storeCopiesAtIndex(8);
    storeCopiesAtIndex(6);
    List<OffsetRange> estimates = new ArrayList<>();

    archive.estimateOffset(STREAM_ID, Long.MAX_VALUE, new OffsetRange(0, 6), estimates::add);
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(estimates).containsExactly(new OffsetRange(0, 12));
  }

  @Test
  void takesNoCopyForTheLatestObjectOrItsOffloadMarker() {
    storeCopies(MARKERS.formatLatestObjectPrefix(STREAM), 1);
    storeCopies(MARKERS.formatOffloadKey(4), 1);
    List<String> problems = new ArrayList<>();

    startGate().reportProblems(problem -> problems.add(problem.toString()));

    assertThat(problems).singleElement().asString().contains("lacks the cluster's latest object");
  }

  private BucketGate startGate() {
    store.getObjects().put(MARKERS.formatClaimKey(), new byte[0]);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(STREAM)));
    BucketGate gate =
        new BucketGate(
            store.connect(loop),
            CLUSTER_ID,
            "broker-a",
            loop,
            metadata,
            callback -> callback.accept(true),
            _ -> {});
    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(5));
    return gate;
  }

  private Outcome checkRange(Archive checkedArchive) {
    List<Outcome> outcomes = new ArrayList<>();
    checkedArchive.checkRange(STREAM, getPosition(1), Depth.KEYS, outcomes::add);
    simulator.runFor(Duration.ofSeconds(10));
    return outcomes.getFirst();
  }

  private void storeObject(long startIndex, long endIndex) {
    store
        .getObjects()
        .put(
            getKey(STREAM_ID, startIndex, endIndex).toString(),
            new SampleLog(10).createObject(STREAM_ID, startIndex, endIndex));
  }

  private void storeCopiesAtIndex(long index) {
    storeCopies(ObjectKey.formatStartAfter(PREFIX, getPosition(index)), 17_000);
  }

  /** All have the generation 0, which is that of {@link #startGate}, and a low nonce. */
  private void storeCopies(String startAfter, int copyCount) {
    for (int nonce = 0; nonce < copyCount; nonce++) {
      store.getObjects().put(ProvenListing.formatCopyKey(startAfter, 0, nonce), new byte[0]);
    }
  }
}
