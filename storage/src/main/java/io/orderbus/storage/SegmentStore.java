package io.orderbus.storage;

import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.ReserveSessions;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.WatermarkTable;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.storage.spill.SpillBudget;
import io.orderbus.storage.spill.SpillStore;
import io.orderbus.storage.spill.Spiller;
import io.orderbus.storage.wal.CheckpointRewriter;
import io.orderbus.storage.wal.WalGeometry;
import io.orderbus.storage.wal.WalHoles;
import io.orderbus.storage.wal.WalPool;
import io.orderbus.storage.wal.WalWriter;
import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, recovers and connects the parts that hold a target's entries. */
final class SegmentStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
  private static final int URGENT_READ_THREADS = 4;
  private static final int BACKGROUND_READ_THREADS = 2;

  /** In the order in which they are closed. */
  private final Deque<AutoCloseable> resources;

  private final String targetId;
  private final TargetDirectories directories;
  private final Catalog catalog;
  private final MetadataVersionRecorder versionRecorder;
  private final SegmentIndex index;
  private final WalPool pool;
  private final SpillStore spill;
  private final WalWriter writer;
  private final Spiller spiller;
  private final RecoveryReserve reserve = new RecoveryReserve();
  private final SessionReserve sessionReserve = new SessionReserve();

  /** Added to {@link #reserve} for frame headers, block padding and repeated takeovers. */
  private final long reserveMarginBytes;

  private final ReadQueue urgentReads;
  private final ReadQueue backgroundReads;
  private final EntryLocator locator;
  private final ReadProbe walProbe;
  private final ReadProbe spillProbe;

  private SegmentStore(
      StorageConfig config, EventLoop eventLoop, Disk disk, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    targetId = config.node().nodeId();
    long startNanos = eventLoop.getTimeNanos();
    WalGeometry geometry = new WalGeometry(config.walBytes(), config.walFileBytes());
    directories = register(new TargetDirectories(config, eventLoop, disk));
    catalog = register(directories.openCatalog());
    versionRecorder = new MetadataVersionRecorder(catalog, eventLoop);
    index = new SegmentIndex(catalog);
    spill = register(new SpillStore(disk, config.spillDirectory(), catalog, eventLoop));
    pool = register(new WalPool(disk, config.dataDirectory(), geometry, catalog, eventLoop));

    WalHoles holes = new WalHoles();
    pool.recoverFiles(index, holes);
    spill.recoverFiles(index, holes.getRecentSegments(catalog.getRunNumber() - 1));
    index.streamSegments().filter(holes::mayHideTail).forEach(index::recordDamage);
    index.recordDamageOfUnindexedSegments();
    catalog.writeNow();
    directories.deleteAcceptanceFiles();
    directories.prepareWal();
    pool.createMissingFiles();

    writer = register(new WalWriter(disk, geometry, pool, eventLoop));
    reserveMarginBytes = geometry.fileBytes() / 2;
    var scheduler =
        new BackgroundScheduler(
            eventLoop, writer::getLastWriteDurationNanos, writer::getWrittenBytes);
    register(new CheckpointRewriter(disk, eventLoop, index, pool, writer));
    SpillBudget budget =
        new SpillBudget(config.spillLimitBytes(), config.spillIndexBytes(), geometry);
    spiller =
        register(new Spiller(disk, eventLoop, scheduler, catalog, index, pool, spill, budget));
    urgentReads =
        register(
            new ReadQueue(
                "read-urgent", URGENT_READ_THREADS, disk, eventLoop, index, this::reclaimFiles));
    backgroundReads =
        register(
            new ReadQueue(
                "read-background",
                BACKGROUND_READ_THREADS,
                disk,
                eventLoop,
                index,
                this::reclaimFiles));
    locator = register(new EntryLocator(disk, eventLoop, index, this::reclaimFiles));
    register(new UnindexedRangeReader(disk, eventLoop, index, targetId, this::reclaimFiles));
    var scrubber =
        register(
            new Scrubber(
                disk, eventLoop, scheduler, index, this::listDataFiles, this::reclaimFiles));
    walProbe = register(new ReadProbe(disk, eventLoop, this::listWalFiles, scrubber::requestPass));
    spillProbe = register(new ReadProbe(disk, eventLoop, spill::getFiles, scrubber::requestPass));
    reclaimFiles();
    LOG.info(
        "Opened {} in {} ms: run={}, spillFileCount={}",
        config.dataDirectory(),
        TimeUnit.NANOSECONDS.toMillis(eventLoop.getTimeNanos() - startNanos),
        catalog.getRunNumber(),
        catalog.getSpillFiles().size());
  }

  /** Locks the directories, scans their files and creates the WAL. Blocks. */
  static SegmentStore open(StorageConfig config, EventLoop eventLoop, Disk disk)
      throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new SegmentStore(config, eventLoop, disk, resources);
    } catch (IOException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  long getDiskId() {
    return directories.getDiskId();
  }

  /** Returns the incarnation that any of the directories has. */
  long getIncarnation() {
    return directories.getIncarnation();
  }

  /** Binds all directories to {@code incarnation}. Blocks. */
  void storeIncarnation(long incarnation) throws IOException {
    directories.storeIncarnation(incarnation);
  }

  int getRunNumber() {
    return catalog.getRunNumber();
  }

  /** See {@link Catalog#setVersionListener}. */
  void setVersionListener(Runnable listener) {
    catalog.setVersionListener(listener);
  }

  /** See {@link Catalog#getStreamVersion}. */
  long getStreamVersion() {
    return catalog.getStreamVersion();
  }

  /** See {@link Catalog#getTerm}. */
  ClusterTerm getTerm() {
    return catalog.getTerm();
  }

  /** See {@link Catalog#compareAndRaiseStreamVersion}. */
  void compareAndRaiseStreamVersion(long expectedVersion, long version) {
    catalog.compareAndRaiseStreamVersion(expectedVersion, version);
  }

  /** See {@link WatermarkTable#getOffloadedEnd}. */
  LogPosition getOffloadedEnd(int streamId) {
    return catalog.getWatermarkTable().getOffloadedEnd(streamId);
  }

  boolean acceptsOlderMetadata() {
    return directories.acceptsOlderMetadata();
  }

  SegmentIndex getIndex() {
    return index;
  }

  WalWriter getWriter() {
    return writer;
  }

  EntryLocator getLocator() {
    return locator;
  }

  ReadQueue getReadQueue(boolean urgent) {
    return urgent ? urgentReads : backgroundReads;
  }

  boolean hasSpace() {
    return getSpaceLevel().hasSpace();
  }

  /** Returns the level of the WAL, which holds the part of the reserve that spill cannot free. */
  SpaceLevel getSpaceLevel() {
    SpaceLevel level = pool.getSpaceLevel(getReservedBytes() - getUsableSpillBytes());
    return level == SpaceLevel.LOW && canWaitForSpill() ? SpaceLevel.SPILLING : level;
  }

  /** Returns whether the next entry must wait for a write, or for spill to free a file. */
  boolean mustDeferEntries() {
    return writer.isQueueFull() || (writer.lacksFreeFile() && canWaitForSpill());
  }

  /** Returns about how much more the WAL and spill can hold before the level is {@code LOW}. */
  long getFreeBytes() {
    return Math.max(0, pool.getAvailableBytes() + getUsableSpillBytes() - getReservedBytes());
  }

  /** Returns whether the files of both the WAL and spill can be opened and read. */
  boolean isReadable() {
    return walProbe.isReadable() && spillProbe.isReadable();
  }

  /** Queues the entry of {@code request} and returns null, or returns why it does not. */
  @Nullable RejectReason appendEntry(StoredSegment segment, StoreEntry request) {
    if (getSpaceLevel() == SpaceLevel.EXHAUSTED && !reserve.admitsEntry(request)) {
      return RejectReason.NO_SPACE;
    }
    RejectReason reason = writer.appendEntry(segment, request);
    if (reason == null) {
      reserve.addEntry(request);
      if (!request.soleSegment()
          && getSpaceLevel() == SpaceLevel.AVAILABLE
          && pool.getAvailableBytes() <= 0) {
        segment.reportWalNearlyFull();
      }
    }
    return reason;
  }

  TargetStatistics collectStatistics() {
    return new TargetStatistics(
        writer.getWriteLatency(),
        writer.getWrittenBytes(),
        writer.getFailureCount(),
        pool.getCapacityBytes(),
        pool.getUsedBytes(),
        spill.getUsedBytes(),
        spiller.pollFreeBytes(),
        hasSpace());
  }

  void reportSlowSpill(Consumer<ReportedProblem> sink) {
    if (getSpaceLevel() == SpaceLevel.SPILLING) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.TARGET_SLOW,
              "takes no new records until its slow spill has freed a WAL file.",
              "Check the object store, and the speed of the volume of spill_directory."));
    }
  }

  void recordBootId(long bootId) {
    catalog.getDamageTable().recordBootId(bootId);
  }

  /** Ignores a delayed request, whose space no later metadata might release. */
  void reserveSessions(ReserveSessions request) {
    if (!index.getOrCreateStream(request.streamId()).isObsolete(request.segmentId())) {
      sessionReserve.applyRequest(request);
    }
  }

  void discardSegment(int streamId, long segmentId) {
    index.getOrCreateStream(streamId).discardSegment(segmentId);
    reserve.discardSegment(streamId, segmentId);
    reclaimFiles();
  }

  void reportCorruption(Consumer<ReportedProblem> sink) {
    if (!isReadable() || index.hasUnreadableEntries()) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.REPLICA_DAMAGED,
              "a read of a WAL or spill file fails or hangs.",
              "Check its volumes. Stop no other target until the owners have copied or offloaded its records. If a takeover waits and the reads cannot recover, stop this target and declare it lost."));
    }
    if (!index.getCorruptSegments().isEmpty() || index.hasDamagedChainSegment(targetId)) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.REPLICA_DAMAGED,
              "has a corrupt or missing WAL or spill file, which its log names.",
              "Stop no other target until the owners have copied or offloaded its records. If this recurs, replace the disk."));
    }
  }

  /** Fences and trims as {@code update} allows, and records its version. */
  void applyMetadata(MetadataUpdate update) {
    versionRecorder.recordUpdate(update);
    List<StreamMetadata> streams = update.streams();
    streams.forEach(reserve::applyMetadata);
    streams.forEach(stream -> sessionReserve.applyMetadata(stream, targetId));
    streams.forEach(stream -> index.applyMetadata(stream, targetId));
    DroppedTombstones dropped = update.droppedTombstones();
    if (!dropped.isEmpty()) {
      reserve.removeStreams(dropped);
      sessionReserve.removeStreams(dropped, targetId);
      index.removeStreams(dropped);
    }
    index.deleteLostStreams();
    reclaimFiles();
  }

  @Override
  public void close() {
    closeResources(resources);
  }

  /** A spill that has space and is only slow is overload, which brokers' flow control handles. */
  private boolean canWaitForSpill() {
    return spiller.hasSpaceForWalFile() && getReservedBytes() <= getUsableSpillBytes();
  }

  private long getUsableSpillBytes() {
    return spillProbe.isReadable() && !spiller.isFailing() ? spiller.getFreeBytes() : 0;
  }

  private long getReservedBytes() {
    long capacityBytes = pool.getCapacityBytes() + spill.getUsedBytes() + getUsableSpillBytes();
    return reserve.getReservedBytes()
        + sessionReserve.getReservedBytes(capacityBytes)
        + reserveMarginBytes
        + writer.getQueuedBytes();
  }

  private List<DataFile> listWalFiles() {
    return Stream.concat(pool.getSealedFiles().stream(), writer.findActiveFile().stream()).toList();
  }

  private List<DataFile> listDataFiles() {
    return Stream.concat(spill.getFiles().stream(), listWalFiles().stream()).toList();
  }

  private void reclaimFiles() {
    pool.reclaimFiles();
    spill.reclaimFiles();
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("Cannot close a file: {}", e.toString());
      }
    }
  }
}
