package io.orderbus.storage;

import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command.ReadTargetRights;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A target's copy of the stored rights, which only gains changes. Brokers read it while they reach
 * no controller quorum, and return it to controllers that have older metadata.
 */
final class RightsStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RightsStore.class);
  private static final String FILE_NAME = "rights";
  private static final ChecksummedFile<RightsTable> FORMAT =
      new ChecksummedFile<>(RightsTable.class, /* oldestFormatVersion= */ 1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Disk disk;
  private final Path file;
  private final EventLoop eventLoop;
  private final ClusterMetadata metadata;
  private final IoThread thread;
  private RightsTable newest = RightsTable.NONE;
  private RightsTable written = RightsTable.NONE;
  private volatile RightsTable confirmed = RightsTable.NONE;
  private long mergedVersion;

  /** After an unreadable file, the metadata version that has its contents. Otherwise 0. */
  private long requiredMetadataVersion;

  private boolean writing;

  /** Reads the file, and blocks for that. Earlier runs have seen {@code recordedVersion}. */
  RightsStore(
      Disk disk,
      Path dataDirectory,
      EventLoop eventLoop,
      ClusterMetadata metadata,
      long recordedVersion) {
    this.metadata = metadata;
    this.disk = disk;
    this.file = dataDirectory.resolve(FILE_NAME);
    this.eventLoop = eventLoop;
    this.thread = disk.startThread("rights", eventLoop);
    try {
      if (disk.exists(file)) {
        newest = FORMAT.read(disk, file);
        written = newest;
        confirmed = newest;
      }
    } catch (IOException | MalformedDataException e) {
      LOG.error("Cannot read {}; waiting for the controllers' rights: {}", file, e.toString());
      requiredMetadataVersion = recordedVersion;
    }
  }

  /** From {@link RightsTable#LEASE_FEATURE_LEVEL} on, these are durable. Thread-safe. */
  RightsTable getConfirmedRights() {
    return confirmed;
  }

  Result readRights(ReadTargetRights command, long diskId) {
    // No change has waited for a disk that the controllers have not registered.
    if (command.diskId() != diskId) {
      return Result.Failure.createUnavailable("the target has diskId=" + diskId);
    }
    if (requiredMetadataVersion > 0) {
      return Result.Failure.createUnavailable("the target cannot read " + file);
    }
    boolean isKnown =
        newest.version() < command.knownVersion()
            || newest.computeFingerprint() == command.knownFingerprint();
    return new Result.RightsRead(
        metadata.getVersion(),
        metadata.getFeatureLevel(),
        /* timeMillis= */ 0,
        isKnown ? RightsTable.NONE : newest);
  }

  void handleMetadataUpdate() {
    if (metadata.getRights().version() > mergedVersion) {
      mergedVersion = metadata.getRights().version();
      newest = newest.mergeCopy(metadata.getRights());
    }
    if (metadata.getVersion() >= requiredMetadataVersion) {
      requiredMetadataVersion = 0;
    }
    if (metadata.getFeatureLevel() >= RightsTable.LEASE_FEATURE_LEVEL) {
      writeIfChanged();
    } else {
      confirmed = newest;
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void writeIfChanged() {
    RightsTable rights = newest;
    if (writing || rights.computeFingerprint() == written.computeFingerprint()) {
      return;
    }
    writing = true;
    thread.execute(
        () -> FORMAT.write(disk, file, rights),
        () -> {
          written = rights;
          confirmed = rights;
          finishWrite();
        },
        failure -> {
          LOG.error("Cannot write {}; retrying: {}", file, failure.toString());
          eventLoop.schedule(RETRY_DELAY_NANOS, this::finishWrite);
        });
  }

  private void finishWrite() {
    writing = false;
    writeIfChanged();
  }
}
