package io.orderbus.storage.file;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.file.WatermarkTable.Watermark;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current {@link Manifest}. Changes are written in the background, and those of one event loop
 * task become durable atomically.
 */
public final class Catalog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop eventLoop;
  private final ManifestFiles files;
  private final IoThread thread;
  private final DeferredTask writeTask;
  private final int runNumber;
  private final Map<Long, WalRecord> walFiles = new TreeMap<>();
  private final Map<Long, SpillRecord> spillFiles = new TreeMap<>();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private long sequence;
  private long lastGeneration;
  private long streamVersion;
  private long durableStreamVersion;
  private Runnable versionListener = () -> {};
  private int lastDamagedRun;
  private final DamageTable damageTable;
  private final WatermarkTable watermarkTable;
  private ClusterTerm term;
  private boolean changed;
  private boolean writing;

  /** Begins the run after that of {@code previous}. */
  public Catalog(
      Disk disk, EventLoop eventLoop, ManifestFiles files, Manifest previous, long streamVersion) {
    this.eventLoop = eventLoop;
    this.files = files;
    this.thread = disk.startThread("manifest", eventLoop);
    this.writeTask = new DeferredTask(eventLoop, this::startWrite);
    this.runNumber = previous.runNumber() + 1;
    this.streamVersion = streamVersion;
    this.durableStreamVersion = streamVersion;
    this.sequence = previous.sequence();
    this.lastGeneration = previous.lastGeneration();
    this.lastDamagedRun = previous.lastDamagedRun();
    this.damageTable =
        new DamageTable(files.getRecordedDamage(), lastDamagedRun, this::requestWrite);
    this.watermarkTable = new WatermarkTable(files.getRecordedWatermarks());
    this.term = files.getRecordedTerm();
    previous.walFiles().forEach(file -> walFiles.put(file.generation(), file));
    previous.spillFiles().forEach(file -> spillFiles.put(file.generation(), file));
  }

  public int getRunNumber() {
    return runNumber;
  }

  public int getLastDamagedRun() {
    return lastDamagedRun;
  }

  /** Records that no segment of {@code runNumber} or an earlier run is intact. */
  public void raiseLastDamagedRun(int runNumber) {
    if (runNumber > lastDamagedRun) {
      lastDamagedRun = runNumber;
      requestWrite();
    }
  }

  /** Returns the last metadata version that this or an earlier run has stored durably. */
  public long getStreamVersion() {
    return durableStreamVersion;
  }

  /** Sets what runs after each change of {@link #getStreamVersion}. */
  public void setVersionListener(Runnable listener) {
    versionListener = listener;
  }

  /** Starts no write, since every watermark has a new {@code version}. */
  public void raiseStreamVersion(long version) {
    streamVersion = Math.max(streamVersion, version);
  }

  /** Stores {@code version}, unless the last one differs from {@code expectedVersion}. */
  public void compareAndRaiseStreamVersion(long expectedVersion, long version) {
    if (streamVersion == expectedVersion && version > streamVersion) {
      streamVersion = version;
      requestWrite();
    }
  }

  /** Returns the last term of the cluster that this or an earlier run has recorded. */
  public ClusterTerm getTerm() {
    return term;
  }

  /** Stores {@code newTerm}, unless the last one is as new. */
  public void raiseTerm(ClusterTerm newTerm) {
    if (newTerm.version() > term.version()) {
      term = newTerm;
      requestWrite();
    }
  }

  public List<WalRecord> getWalFiles() {
    return List.copyOf(walFiles.values());
  }

  public List<SpillRecord> getSpillFiles() {
    return List.copyOf(spillFiles.values());
  }

  public long allocateGeneration() {
    return ++lastGeneration;
  }

  public void putWalFile(WalRecord file) {
    walFiles.put(file.generation(), file);
    requestWrite();
  }

  public void putSpillFile(SpillRecord file) {
    spillFiles.put(file.generation(), file);
    requestWrite();
  }

  public void removeFile(long generation) {
    walFiles.remove(generation);
    spillFiles.remove(generation);
    requestWrite();
  }

  public DamageTable getDamageTable() {
    return damageTable;
  }

  public WatermarkTable getWatermarkTable() {
    return watermarkTable;
  }

  /** Runs {@code callback} when all earlier changes are durable. */
  public void runWhenDurable(Runnable callback) {
    callbacks.add(callback);
    requestWrite();
  }

  /** Makes all changes durable in the background. */
  public void requestWrite() {
    changed = true;
    writeTask.request();
  }

  /** Makes all changes durable. Blocks; only for start-up, before any background write. */
  public void writeNow() throws IOException {
    files.writeFirst(
        createManifest(),
        streamVersion,
        damageTable.toDamage(),
        watermarkTable.listWatermarks(),
        term);
  }

  @Override
  public void close() {
    thread.close();
  }

  private Manifest createManifest() {
    return new Manifest(
        ++sequence, runNumber, lastDamagedRun, lastGeneration, getWalFiles(), getSpillFiles());
  }

  private void startWrite() {
    if (writing || !changed) {
      return;
    }
    writing = true;
    changed = false;
    Manifest manifest = createManifest();
    long writtenStreamVersion = streamVersion;
    Damage damage = damageTable.toDamage();
    List<Watermark> watermarks = watermarkTable.listWatermarks();
    ClusterTerm writtenTerm = term;
    int callbackCount = callbacks.size();
    thread.execute(
        () -> files.write(manifest, writtenStreamVersion, damage, watermarks, writtenTerm),
        () -> {
          finishWrite(callbackCount);
          if (durableStreamVersion != writtenStreamVersion) {
            durableStreamVersion = writtenStreamVersion;
            versionListener.run();
          }
        },
        this::handleWriteFailure);
  }

  private void finishWrite(int callbackCount) {
    writing = false;
    writeTask.request();
    for (int count = 0; count < callbackCount; count++) {
      callbacks.remove().run();
    }
  }

  private void handleWriteFailure(IOException failure) {
    LOG.error("Cannot write the manifest; retrying: {}", failure.toString());
    changed = true;
    eventLoop.schedule(RETRY_DELAY_NANOS, () -> finishWrite(0));
  }
}
