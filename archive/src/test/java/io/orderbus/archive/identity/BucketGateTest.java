package io.orderbus.archive.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.stream.Archive;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.AdvanceBucketGeneration;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BucketGateTest {
  private static final int SEED_COUNT = 200;
  private static final String CLAIM_KEY = ".incarnations/venue/0000000000000001";

  @Test
  void admitsAtMostOneOfTwoIncarnationsThatStartTogether() {
    assertThat(LongStream.range(0, SEED_COUNT).mapToObj(seed -> countWriters(seed, 1, 2)))
        .containsOnly(0, 1);
  }

  @Test
  void admitsAllBrokersOfOneIncarnationThatStartTogether() {
    assertThat(LongStream.range(0, SEED_COUNT).mapToObj(seed -> countWriters(seed, 1, 1, 1)))
        .containsOnly(3);
  }

  @Test
  void delaysRequestsUntilTheIncarnationIsKnown() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    BucketGate gate = createGate(store, loop);

    gate.put("venue/key", () -> Unpooled.copyInt(1), () -> {}, _ -> {});
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(store.getObjects()).isEmpty();

    gate.startChecks(1);
    startSecondBroker(store, loop, 1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(store.getObjects().keySet())
        .filteredOn(key -> !key.contains(".vote-"))
        .containsOnly(".clusters/venue", CLAIM_KEY, CLAIM_KEY + ".copy", "venue/key");
  }

  @Test
  void letsSoleBrokerUseOnlyAnAdoptedBucket() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    BucketGate gate = createGate(store, loop);

    gate.startChecks(1);
    assertThat(putObject(simulator, gate)).contains("needs the vote of a second broker");

    String token = new BucketMarkers("venue", 1).formatAdoptionToken(gate.getLocation(), 0);
    BucketMarkers.createAdoption("venue", gate.getLocation(), token, 1)
        .keys()
        .forEach(
            key ->
                store
                    .getObjects()
                    .put(key, ByteBufUtil.getBytes(BucketMarkers.encodeContent(key))));
    assertThat(putObject(simulator, gate)).isEqualTo("stored");
  }

  @Test
  void resumesWithinFiveSecondsOfTheDeletionOfItsVotes() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    BucketGate gate = createGate(store, loop);
    gate.startChecks(1);
    startSecondBroker(store, loop, 1);
    simulator.runFor(Duration.ofSeconds(2));

    store.getObjects().clear();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(putObject(simulator, gate)).isEqualTo("stored");
  }

  @Test
  void findsForeignClaimAfterTheFirstPage() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = createBucket(simulator, loop, /* objectCount= */ 1);
    for (int index = 0; index < 1000; index++) {
      store.getObjects().put(CLAIM_KEY + ".location-" + index, new byte[0]);
    }
    store.getObjects().put(new BucketMarkers("venue", 2).formatClaimKey(), new byte[0]);
    BucketGate gate = createGate(store, loop, createStream(1, store.connect(loop)));

    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(listProblems(gate)).singleElement().asString().contains("of another cluster");
  }

  @Test
  void resumesOnceAnOperatorHasReplacedADeletedClaim() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    store.getObjects().put("venue/key", new byte[1]);
    BucketGate gate = createGate(store, loop);

    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate)).isNotEmpty();

    store.getObjects().put(CLAIM_KEY, new byte[0]);
    startSecondBroker(store, loop, 1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate)).isEmpty();
  }

  @Test
  void refusesTheBucketOfAnotherClusterUntilItIsShared() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    store.getObjects().put(".clusters/venue-2", new byte[0]);
    BucketGate gate = createGate(store, loop);

    gate.startChecks(1);
    gate.put("venue/key", () -> Unpooled.copyInt(1), () -> {}, _ -> {});
    gate.delete(".clusters/venue-2", () -> {}, _ -> {});
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate))
        .singleElement()
        .asString()
        .contains("belongs to cluster_id=venue-2");
    assertThat(store.getObjects()).containsOnlyKeys(".clusters/venue-2");

    store.getObjects().put(".clusters/venue", "venue\n".getBytes(StandardCharsets.UTF_8));
    startSecondBroker(store, loop, 1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate)).isEmpty();
  }

  @Test
  void acceptsAReplacementOnceItIsAdopted() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    var stream = new StreamMetadata(1, "orders", 1, "", 0, List.of(), 5, 3, 1);
    BucketGate gate =
        createGate(store, loop, stream.withAttribute(new RecordedBucket("lost", 7), 1));
    String token = new BucketMarkers("venue", 1).formatAdoptionToken(gate.getLocation(), 7);

    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate)).singleElement().asString().contains(token);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BucketMarkers.createAdoption("venue", "other", token, 1));

    BucketMarkers.createAdoption("venue", gate.getLocation(), token, 1)
        .keys()
        .forEach(
            key ->
                store
                    .getObjects()
                    .put(key, ByteBufUtil.getBytes(BucketMarkers.encodeContent(key))));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(listProblems(gate)).isEmpty();
  }

  @Test
  void answersNoExpiredAdoption() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    BucketGate gate = createGate(store, loop, createStream(7, store.connect(loop)));
    gate.startChecks(1);

    for (int offloadVersion : List.of(6, 7)) {
      String token =
          new BucketMarkers("venue", 1).formatAdoptionToken(gate.getLocation(), offloadVersion);
      var adoption =
          BucketMarkers.createAdoption("venue", gate.getLocation(), token, offloadVersion);
      adoption
          .keys()
          .forEach(
              key ->
                  store
                      .getObjects()
                      .put(key, ByteBufUtil.getBytes(BucketMarkers.encodeContent(key))));
      simulator.runFor(Duration.ofSeconds(5));

      assertThat(List.of(adoption.answerKey(), CLAIM_KEY))
          .map(store.getObjects()::containsKey)
          .containsOnly(offloadVersion == 7);
    }
  }

  @Test
  void reportsAProblemUntilTheFirstCheckSucceeds() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    BucketGate gate = createGate(new InMemoryObjectStore(loop, simulator.getRandom()), loop);

    gate.startChecks(1);
    assertThat(gate.findUncheckedCause()).isPresent();

    simulator.runFor(Duration.ofSeconds(5));
    assertThat(gate.findUncheckedCause()).isEmpty();
  }

  @Test
  void waitsUntilTheClusterIsAdmittedAfterAnOutageAtStart() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    store.getObjects().put(".clusters/other", new byte[0]);
    store.setFault(Fault.FAIL, 1);
    BucketGate gate = createGate(store, loop);

    gate.startChecks(1);
    assertThat(putObject(simulator, gate)).contains("injected fault");
    assertThat(gate.findUncheckedCause().orElseThrow()).contains("cannot check the bucket");

    store.setFault(Fault.NONE, 0);
    assertThat(putObject(simulator, gate)).contains("belongs to cluster_id=other");
    assertThat(store.getObjects()).containsOnlyKeys(".clusters/other");

    store.getObjects().put(".clusters/venue", "venue\n".getBytes(StandardCharsets.UTF_8));
    startSecondBroker(store, loop, 1);
    assertThat(putObject(simulator, gate)).isEqualTo("stored");
    assertThat(listProblems(gate)).isEmpty();
  }

  @Test
  void reportsAFailedCheckWithoutAnUpload() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    store.setFault(Fault.FAIL, 1);
    BucketGate gate = createGate(store, loop);
    Archive archive = new Archive("venue", loop, gate, _ -> List.of());

    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(6));
    assertThat(archive.getRecentFailure()).contains("injected fault");

    store.setFault(Fault.NONE, 0);
    startSecondBroker(store, loop, 1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(archive.getRecentFailure()).isEmpty();
    assertThat(gate.findUncheckedCause()).isEmpty();

    store.setFault(Fault.FAIL, 1);
    simulator.runFor(Duration.ofSeconds(6));
    assertThat(archive.getRecentFailure()).contains("injected fault");
  }

  /**
   * The copy has the latest object that the broker knows of, and lacks another stream's later one.
   */
  @Test
  void confirmsNoObjectInCopyThatOnlyStaleMetadataAdmits() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore copy = createBucket(simulator, loop, /* objectCount= */ 2);
    ObjectStore endpoint = copy.connect(loop);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(createStream(1, endpoint))));
    var update = new MetadataUpdate(1, 2, List.of(), List.of(createStream(2, endpoint)));
    AtomicBoolean reachesControllers = new AtomicBoolean();
    BucketGate gate =
        new BucketGate(
            endpoint,
            "venue",
            "broker-a",
            loop,
            metadata,
            callback -> {
              if (reachesControllers.get()) {
                metadata.apply(update);
              }
              callback.accept(reachesControllers.get());
            },
            proposal -> commitGeneration(metadata, proposal));
    gate.startChecks(1);

    assertThat(confirmObjects(simulator, gate, 2)).contains("no controller confirms the metadata");
    reachesControllers.set(true);
    assertThat(confirmObjects(simulator, gate, 2)).contains("lacks the cluster's latest object");
  }

  /** An earlier release has offloaded, and stored its claim in both servers. */
  @Test
  void startsNoGenerationInAServerThatLacksTheLatestObject() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore bucket = createBucket(simulator, loop, /* objectCount= */ 1);
    InMemoryObjectStore second = createBucket(simulator, loop, /* objectCount= */ 2);
    second.getObjects().remove(new ObjectKey("venue", 1, toPosition(0), toPosition(1)).toString());
    AtomicBoolean isMisrouted = new AtomicBoolean();
    ObjectStore endpoint = second.shareEndpoint(bucket.connect(loop), loop, isMisrouted::get);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(createStream(1, endpoint))));
    BucketGate gate =
        new BucketGate(
            endpoint,
            "venue",
            "broker-a",
            loop,
            metadata,
            callback -> callback.accept(true),
            proposal -> commitGeneration(metadata, proposal));
    gate.startChecks(1);
    simulator.runFor(Duration.ofSeconds(2));

    isMisrouted.set(true);
    confirmObjects(simulator, gate, 2);

    assertThat(metadata.getBucketGeneration().number()).isZero();
  }

  /** A short check finds the latest object, and only a full one the other incarnation's claim. */
  @Test
  void keepsARefusalThatAShortCheckOverlaps() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = createBucket(simulator, loop, /* objectCount= */ 1);
    BucketGate gate = createGate(store, loop, createStream(1, store.connect(loop)));
    gate.startChecks(1);
    String foreignKey = new BucketMarkers("venue", 2).formatClaimKey();
    loop.scheduleRepeating(
        Duration.ofMillis(20).toNanos(), () -> gate.confirmBucket(() -> {}, _ -> {}));

    for (int round = 0; round < 20; round++) {
      store.getObjects().remove(foreignKey);
      simulator.runFor(Duration.ofSeconds(2));
      store.getObjects().put(foreignKey, new byte[0]);
      for (int step = 0; step < 1000 && listProblems(gate).isEmpty(); step++) {
        simulator.runFor(Duration.ofMillis(10));
      }
      simulator.runFor(Duration.ofSeconds(1));

      assertThat(listProblems(gate)).as("round=%d", round).isNotEmpty();
    }
  }

  @Test
  void confirmsMoreObjectsThanOneListingHas() {
    Simulator simulator = new Simulator(1);
    EventLoop loop = createLoop(simulator);
    int objectCount = 2 * ObjectStore.MAX_PAGE_KEY_COUNT + 10;
    InMemoryObjectStore store = createBucket(simulator, loop, objectCount);
    BucketGate gate = createGate(store, loop, createStream(1, store.connect(loop)));
    gate.startChecks(1);

    assertThat(confirmObjects(simulator, gate, objectCount)).isEqualTo("offset=" + objectCount);
  }

  /** Returns a claimed bucket in which each object of stream 1 has one entry with one record. */
  private static InMemoryObjectStore createBucket(
      Simulator simulator, EventLoop loop, int objectCount) {
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    store.getObjects().put(CLAIM_KEY, new byte[0]);
    for (int offset = 0; offset < objectCount; offset++) {
      var key = new ObjectKey("venue", 1, toPosition(offset), toPosition(offset + 1));
      store.getObjects().put(key.toString(), new byte[0]);
    }
    return store;
  }

  /** Returns a stream whose first record was offloaded in the metadata version {@code streamId}. */
  private static StreamMetadata createStream(int streamId, ObjectStore endpoint) {
    return new StreamMetadata(
            streamId, "stream-" + streamId, 1, "broker-a", 0, List.of(), 1, 1, streamId)
        .withAttribute(new RecordedBucket(endpoint.getLocation(), streamId), streamId);
  }

  private static LogPosition toPosition(long offset) {
    return new LogPosition(offset + 1, offset);
  }

  /** Returns the confirmed end of stream 1, or the failure's message. */
  private static String confirmObjects(Simulator simulator, BucketGate gate, long endOffset) {
    List<String> outcomes = new ArrayList<>();
    gate.confirmObjects(
        1,
        toPosition(1),
        toPosition(endOffset),
        end -> outcomes.add("offset=" + end.offset()),
        failure -> outcomes.add(String.valueOf(failure.getMessage())));
    simulator.runFor(Duration.ofSeconds(5));
    return outcomes.getFirst();
  }

  /** Returns "stored", or the failure's message. */
  private static String putObject(Simulator simulator, BucketGate gate) {
    List<String> outcomes = new ArrayList<>();
    gate.put(
        "venue/key",
        () -> Unpooled.copyInt(1),
        () -> outcomes.add("stored"),
        failure -> outcomes.add(String.valueOf(failure.getMessage())));
    simulator.runFor(Duration.ofSeconds(5));
    return outcomes.getFirst();
  }

  private static BucketGate createGate(
      InMemoryObjectStore store, EventLoop loop, StreamMetadata... streams) {
    return createGate("broker-a", store, loop, streams);
  }

  private static BucketGate createGate(
      String brokerId, InMemoryObjectStore store, EventLoop loop, StreamMetadata... streams) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(streams)));
    return new BucketGate(
        store.connect(loop),
        "venue",
        brokerId,
        loop,
        metadata,
        callback -> callback.accept(true),
        proposal -> commitGeneration(metadata, proposal));
  }

  private static void commitGeneration(ClusterMetadata metadata, ProposeChange proposal) {
    long version = metadata.getVersion() + 1;
    StreamMetadata stream =
        metadata
            .findStream(proposal.streamId())
            .orElseThrow()
            .withAttribute(((AdvanceBucketGeneration) proposal.change()).next(), version);
    metadata.apply(new MetadataUpdate(version - 1, version, List.of(), List.of(stream)));
  }

  private static void startSecondBroker(
      InMemoryObjectStore store, EventLoop loop, long incarnation) {
    createGate("broker-b", store, loop).startChecks(incarnation);
  }

  private static List<String> listProblems(BucketGate gate) {
    List<String> problems = new ArrayList<>();
    gate.reportProblems(problem -> problems.add(problem.toString()));
    return problems;
  }

  private static EventLoop createLoop(Simulator simulator) {
    return new SimulatedEventLoop(
        simulator,
        failure -> {
          throw new AssertionError(failure);
        });
  }

  /** Starts a broker for each of {@code incarnations}. Returns how many could store an object. */
  private static int countWriters(long seed, long... incarnations) {
    Simulator simulator = new Simulator(seed);
    EventLoop loop = createLoop(simulator);
    InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
    List<Long> writers = new ArrayList<>();
    for (long incarnation : incarnations) {
      BucketGate gate = createGate(store, loop);
      gate.startChecks(incarnation);
      startSecondBroker(store, loop, incarnation);
      gate.put("venue/key", () -> Unpooled.copyInt(1), () -> writers.add(incarnation), _ -> {});
      simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(600)));
    }
    simulator.runFor(Duration.ofSeconds(5));
    return writers.size();
  }
}
