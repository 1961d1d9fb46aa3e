package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.LocateEntry;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.EntryLocated;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.TargetMessage.GrantWriteCredit;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.message.TargetMessage.SyncedList;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Deleted;
import io.orderbus.protocol.metadata.StreamAttribute.RetainedStart;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A target on a simulated disk and network, with a scripted broker and controller. */
final class TargetFixture {
  static final int FILE_BYTES = 64 << 10;
  static final Path DIRECTORY = Path.of("/data");

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Address TARGET_ADDRESS = new Address("target", 1);
  private static final Address CONTROLLER_ADDRESS = new Address("c1", 1);
  static final NodeConfig NODE =
      new NodeConfig(
          "test",
          "target",
          "a",
          TARGET_ADDRESS,
          TARGET_ADDRESS,
          Map.of(
              "c1", CONTROLLER_ADDRESS,
              "c2", new Address("controller", 2),
              "c3", new Address("controller", 3)),
          NodeConfig.DEFAULT_FAILURE_TIMEOUT);

  final SimulatedDisk disk;
  final List<Message> notices = new ArrayList<>();
  StorageConfig config;
  StorageNode node;
  Heartbeat lastHeartbeat;
  String lastDisconnectReason;
  long grantedBytes;

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Link link;
  private final Map<List<Long>, Long> syncedIndexes = new HashMap<>();
  private final ClusterMetadata metadata = new ClusterMetadata();
  private SimulatedEventLoop targetLoop;
  private Connection controllerConnection;
  private boolean controllerSilent;

  TargetFixture(long seed, long spillLimitBytes) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    network.setDelayFunction((_, _) -> 50_000);
    disk = new SimulatedDisk(seed);
    config = StorageConfig.createScaled(NODE, DIRECTORY, FILE_BYTES, spillLimitBytes);
    SimulatedEventLoop peerLoop = createEventLoop();
    createNetwork("c1", Role.CONTROLLER, peerLoop)
        .listen(CONTROLLER_ADDRESS, new ControllerHandler());
    link =
        new Link(
            peerLoop,
            createNetwork("broker", Role.BROKER, peerLoop),
            TARGET_ADDRESS,
            new BrokerListener());
  }

  static TargetFixture createStarted() {
    TargetFixture fixture = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
    fixture.start();
    return fixture;
  }

  void start() {
    targetLoop = createEventLoop();
    node =
        StorageNode.start(
            config, targetLoop, createNetwork("target", Role.STORAGE, targetLoop), disk);
    waitUntilConnected();
  }

  /** Requires that a start is refused, and starts as an operator does whose files are lost. */
  void startWithoutMissingFiles() throws IOException {
    assertThatThrownBy(this::start).hasMessageContaining("is missing");
    acceptMissingFiles();
    start();
  }

  void acceptMissingFiles() throws IOException {
    disk.replaceFile(DIRECTORY.resolve("accept-missing-files"), ByteBuffer.allocate(0));
  }

  void stop(boolean powerLoss) {
    targetLoop.stop();
    network.closeSockets(targetLoop);
    if (powerLoss) {
      disk.losePower();
    } else {
      disk.killProcess();
    }
    waitUntil(() -> !link.isConnected());
  }

  void restart() {
    stop(true);
    start();
  }

  void runFor(Duration duration) {
    simulator.runFor(duration);
  }

  void runForMillis(long millis) {
    runFor(Duration.ofMillis(millis));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(simulator.runUntil(condition, TIMEOUT)).as("condition within timeout").isTrue();
  }

  void waitUntilConnected() {
    waitUntil(link::isConnected);
  }

  long getBootId() {
    return node.getInfo().bootId();
  }

  void send(Message message) {
    link.send(message);
  }

  /** Returns a connected link from another target, which expects no message. */
  Link connectOtherTarget() {
    return connectTarget("other");
  }

  Link connectTarget(String targetId) {
    SimulatedEventLoop loop = createEventLoop();
    Link other = new Link(loop, createNetwork(targetId, Role.STORAGE, loop), TARGET_ADDRESS);
    waitUntil(other::isConnected);
    return other;
  }

  void sendEntries(TestSegment segment, long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      send(segment.createMessage(getBootId(), segment.createEntry(index)));
    }
  }

  /** Sends the entries in groups of at most 10, and waits for each group's sync notice. */
  void storeEntries(TestSegment segment, long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index += 10) {
      long endIndex = Math.min(index + 9, lastIndex);
      sendEntries(segment, index, endIndex);
      waitUntil(() -> getSyncedIndex(segment) >= endIndex);
    }
  }

  /** Sends {@code message}, and returns the next notice. */
  Message exchange(Message message) {
    notices.clear();
    send(message);
    waitUntil(() -> !notices.isEmpty());
    return notices.getFirst();
  }

  long getSyncedIndex(TestSegment segment) {
    return syncedIndexes.getOrDefault(List.of((long) segment.streamId(), segment.segmentId()), -1L);
  }

  CompletableFuture<Result> callAsync(Command command) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    link.call(command, TIMEOUT.toNanos(), result -> future.complete(copyResult(result)));
    return future;
  }

  /** Returns a result that outlives its callback. */
  static Result copyResult(Result result) {
    return result instanceof EntriesRead(ByteBuf entries)
        ? new EntriesRead(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entries)))
        : result;
  }

  Result call(Command command) {
    CompletableFuture<Result> future = callAsync(command);
    waitUntil(future::isDone);
    return future.join();
  }

  boolean hasSpace() {
    return ((TargetStatus) call(new ProbeTarget())).hasSpace();
  }

  /** Returns the segment's status, without raising the fence above the segment's epoch. */
  SegmentStatus getStatus(TestSegment segment) {
    return (SegmentStatus)
        call(new FenceSegment(segment.streamId(), segment.getEpoch(), segment.segmentId()));
  }

  /** Makes one read, checks the contents of its entries, and returns their indexes. */
  List<Long> readOnce(TestSegment segment, LogPosition position, long lastIndex, int maxBytes) {
    Result result = call(segment.createRead(position, lastIndex, maxBytes));
    List<Long> indexes = new ArrayList<>();
    if (result instanceof Failure failure) {
      assertThat(failure.code()).isEqualTo(ErrorCode.ENTRY_NOT_FOUND);
      return indexes;
    }
    ByteBuf entries = ((EntriesRead) result).entries();
    for (LogPosition expected = position; entries.isReadable(); ) {
      Entry entry = Entry.read(entries);
      assertThat(expected.isAt(entry)).as("%s is at %s", entry.getIndex(), expected).isTrue();
      assertThat(entry).isEqualTo(segment.createEntry(entry.getIndex()));
      indexes.add(entry.getIndex());
      expected = entry.getNextPosition();
    }
    assertThat(indexes).isNotEmpty();
    return indexes;
  }

  /** Reads and checks a range, and returns the indexes that the target does not serve. */
  List<Long> findMissingIndexes(TestSegment segment, long firstIndex, long lastIndex) {
    List<Long> missingIndexes = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; ) {
      int entryCount = readOnce(segment, LogPosition.atIndex(index), lastIndex, 1 << 20).size();
      if (entryCount == 0) {
        missingIndexes.add(index);
      }
      index += Math.max(entryCount, 1);
    }
    return missingIndexes;
  }

  /** Returns the first index from {@code index} on of which the target counts as a copy. */
  OptionalLong locateEntry(TestSegment segment, long index) {
    Result result =
        call(new LocateEntry(segment.streamId(), segment.segmentId(), LogPosition.atIndex(index)));
    if (result instanceof EntryLocated(LogPosition position)) {
      return OptionalLong.of(position.index());
    }
    assertThat(((Failure) result).code()).isEqualTo(ErrorCode.ENTRY_NOT_FOUND);
    return OptionalLong.empty();
  }

  /** Expires the entries of {@code segment}'s published stream that precede {@code index}. */
  void publishRetainedStart(TestSegment segment, long index) {
    publishMetadata(
        metadata
            .findStream("s" + segment.streamId())
            .orElseThrow()
            .withAttribute(
                new RetainedStart(new LogPosition(index, 0)), metadata.getVersion() + 1));
  }

  /** Publishes a stream whose chain is {@code chain}, with this run in each ensemble. */
  void publishStream(int epoch, long offloadedIndex, TestSegment... chain) {
    publishStream(epoch, offloadedIndex, getBootId(), chain);
  }

  void publishStream(int epoch, long offloadedIndex, long bootId, TestSegment... chain) {
    List<Member> ensemble =
        List.of(
            new Member("target", "a", node.getInfo().diskId(), bootId),
            new Member("other", "b", 1, 1));
    List<Segment> segments =
        Stream.of(chain)
            .map(segment -> new Segment(segment.segmentId(), segment.firstIndex() + 1, 0, ensemble))
            .toList();
    long version = metadata.getVersion() + 1;
    int streamId = chain[0].streamId();
    StreamMetadata stream =
        new StreamMetadata(
            streamId, "s" + streamId, epoch, "broker", 1, segments, offloadedIndex, 0, version);
    publishMetadata(stream);
  }

  /** Publishes the tombstone of the stream whose last segment is {@code segment}. */
  void publishDeletion(TestSegment segment) {
    long version = metadata.getVersion() + 1;
    int streamId = segment.streamId();
    publishMetadata(
        new StreamMetadata(
                streamId, "s" + streamId, segment.getEpoch() + 1, "", 0, List.of(), 0, 0, version)
            .withAttribute(new Deleted(/* objectDeletionPending= */ false), version));
  }

  void waitForMetadata() {
    waitUntil(
        () ->
            lastHeartbeat != null
                && lastHeartbeat.node().bootId() == getBootId()
                && lastHeartbeat.metadataVersion() == metadata.getVersion());
  }

  void setControllerSilent(boolean silent) {
    controllerSilent = silent;
  }

  List<Path> listFiles(String namePrefix) {
    return disk.listFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith(namePrefix))
        .toList();
  }

  long getTotalBytes(String namePrefix) throws IOException {
    long total = 0;
    for (Path path : listFiles(namePrefix)) {
      try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
        total += file.getSize();
      }
    }
    return total;
  }

  /** Flips one bit in the body of every copy of an entry, and returns the last file with one. */
  Path corruptEntry(TestSegment segment, long index) throws IOException {
    ByteBuf entry = segment.createEntry(index).bytes();
    Path corruptFile = null;
    for (Path file : disk.listFiles()) {
      int position = ByteBufUtil.indexOf(entry, Unpooled.wrappedBuffer(disk.readFile(file)));
      if (position >= 0) {
        disk.flipBit(file, position + Entry.HEADER_BYTES, 0);
        corruptFile = file;
      }
    }
    return Objects.requireNonNull(corruptFile, "no file has index=" + index);
  }

  private void publishMetadata(StreamMetadata stream) {
    long version = stream.version();
    metadata.apply(new MetadataUpdate(version - 1, version, List.of(), List.of(stream)));
    pushMetadata();
  }

  private void pushMetadata() {
    if (controllerConnection != null && !controllerSilent) {
      controllerConnection.send(
          MetadataChanged.of(
              metadata.createUpdate(lastHeartbeat.metadataVersion()), SchemaVersions.CURRENT));
    }
  }

  private SimulatedEventLoop createEventLoop() {
    return new SimulatedEventLoop(
        simulator,
        error -> {
          throw new AssertionError("an event loop failed", error);
        });
  }

  private Network createNetwork(String host, Role role, SimulatedEventLoop eventLoop) {
    return network.createNetwork(
        host, eventLoop, new Identity("test", role, host), NODE.getIdleTimeout());
  }

  private final class BrokerListener implements Link.Listener {
    @Override
    public void handleConnect() {}

    @Override
    public void handleMessage(Message message) {
      if (message instanceof SyncedList list) {
        list.forEachNotice(
            (streamId, segmentId, index) -> handleMessage(new Synced(streamId, segmentId, index)));
        return;
      }
      if (message instanceof GrantWriteCredit(long byteCount)) {
        grantedBytes += byteCount;
        return;
      }
      notices.add(message);
      if (message instanceof Synced(int streamId, long segmentId, long syncedIndex)) {
        syncedIndexes.merge(List.of((long) streamId, segmentId), syncedIndex, Math::max);
      }
    }

    @Override
    public void handleDisconnect(String reason) {
      lastDisconnectReason = reason;
    }
  }

  private final class ControllerHandler implements ConnectionHandler {
    @Override
    public void handleOpen(Connection connection) {}

    @Override
    public void handleMessage(Connection connection, Message message) {

      if (message instanceof Message.AnnounceIncarnation) {
        connection.send(new Message.AnnounceIncarnation(1));
      } else if (message instanceof Heartbeat heartbeat) {
        controllerConnection = connection;
        lastHeartbeat = heartbeat;
        pushMetadata();
      }
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {}
  }
}
