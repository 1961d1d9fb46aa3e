package io.orderbus.node.disk;

import io.netty.buffer.Unpooled;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.metadata.Incarnation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory that belongs to one node of one cluster, and that one process uses at a time.
 *
 * <p>Its identity is stored twice, and a missing or corrupt copy is restored from the other.
 * Formatting is complete when the first copy exists.
 */
public final class DataDirectory implements Closeable {
  /** The contents of an identity file. */
  public record Identity(String clusterId, String nodeId, long diskId, long incarnation) {}

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final ChecksummedFile<Identity> FORMAT = new ChecksummedFile<>(Identity.class, 2);
  private static final String LOCK_FILE = "lock";
  private static final List<String> IDENTITY_FILES = List.of("identity", "identity.copy");

  /** Excludes the Raft log, which a restore creates before the identity. */
  private static final Pattern DATA_FILE_NAME = Pattern.compile("(wal|spill)-[0-9]+");

  private final Disk disk;
  private final Path path;
  private final Closeable lock;
  private final boolean newlyFormatted;
  private Identity identity;

  private DataDirectory(
      Disk disk, Path path, Closeable lock, Identity identity, boolean newlyFormatted) {
    this.newlyFormatted = newlyFormatted;
    this.path = path;
    this.lock = lock;
    this.disk = disk;
    this.identity = identity;
  }

  /**
   * Locks {@code path}. Creates it if it is missing, and gives it a new disk id if it has neither
   * an identity nor data. Blocks.
   *
   * @throws IOException with a message for the operator, if the directory is in use, belongs to
   *     another cluster or node, or has lost its identity
   */
  public static DataDirectory open(Disk disk, Path path, NodeConfig node, RandomGenerator random)
      throws IOException {
    disk.createDirectories(path);
    Closeable lock =
        disk.tryLock(path.resolve(LOCK_FILE))
            .orElseThrow(
                () -> new IOException("directory %s is in use by another process".formatted(path)));
    try {
      boolean newlyFormatted = !isFormatted(disk, path);
      return new DataDirectory(
          disk, path, lock, loadIdentity(disk, path, node, random), newlyFormatted);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns whether {@code path} has an identity file, valid or not. Blocks. */
  public static boolean isFormatted(Disk disk, Path path) throws IOException {
    return !Collections.disjoint(listNames(disk, path), IDENTITY_FILES);
  }

  /** Returns a WAL or spill file in {@code path}. Blocks. */
  public static Optional<Path> findDataFile(Disk disk, Path path) throws IOException {
    return listNames(disk, path).stream()
        .filter(DATA_FILE_NAME.asMatchPredicate())
        .findFirst()
        .map(path::resolve);
  }

  public Path getPath() {
    return path;
  }

  /** Returns the positive random id that was assigned when the directory was formatted. */
  public long getDiskId() {
    return identity.diskId();
  }

  /** Returns {@link Incarnation#UNKNOWN} until {@link #storeIncarnation} has been called. */
  public long getIncarnation() {
    return identity.incarnation();
  }

  /**
   * Binds the directory to a cluster's incarnation, durably. Blocks.
   *
   * @throws IOException also if it has another one
   */
  public void storeIncarnation(long incarnation) throws IOException {
    if (Incarnation.conflict(incarnation, getIncarnation())) {
      throw new DirectoryMismatchException(
          "directory %s has incarnation=%s, not %s: it belongs to another cluster with this cluster_id"
              .formatted(
                  path, Incarnation.format(getIncarnation()), Incarnation.format(incarnation)));
    }
    if (getIncarnation() == Incarnation.UNKNOWN && incarnation != Incarnation.UNKNOWN) {
      var bound = new Identity(identity.clusterId(), identity.nodeId(), getDiskId(), incarnation);
      for (String name : IDENTITY_FILES) {
        FORMAT.write(disk, path.resolve(name), bound);
      }
      identity = bound;
    }
  }

  /** Returns whether {@link #open} assigned the disk id. */
  public boolean isNewlyFormatted() {
    return newlyFormatted;
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static List<String> listNames(Disk disk, Path path) throws IOException {
    return disk.exists(path) ? disk.listNames(path) : List.of();
  }

  private static Identity loadIdentity(
      Disk disk, Path path, NodeConfig node, RandomGenerator random) throws IOException {
    Identity identity = null;
    boolean corrupt = false;
    UnreadableCopyException readFailure = null;
    List<Path> invalidFiles = new ArrayList<>();
    for (String name : IDENTITY_FILES) {
      Path file = path.resolve(name);
      if (!disk.exists(file)) {
        invalidFiles.add(file);
        continue;
      }
      try {
        Identity copy =
            checkOwner(
                FORMAT.decode(Unpooled.wrappedBuffer(disk.readRedundantFile(file)), file),
                path,
                node);
        if (identity == null) {
          identity = copy;
        } else if (!identity.equals(copy)) {
          // The first copy is written first, so storeIncarnation was interrupted.
          invalidFiles.add(file);
        }
      } catch (MalformedDataException e) {
        LOG.error("{}", e.getMessage());
        corrupt = true;
        invalidFiles.add(file);
      } catch (UnreadableCopyException e) {
        LOG.error("{}", e.getMessage());
        readFailure = e;
        invalidFiles.add(file);
      }
    }
    if (identity == null) {
      if (readFailure != null) {
        throw readFailure.createStartFailure();
      }
      if (corrupt || findDataFile(disk, path).isPresent()) {
        throw new DirectoryMismatchException(
            ("directory %s has been used, but has no valid identity file. Restore one of %s, or"
                    + " empty the directory to discard its data.")
                .formatted(path, IDENTITY_FILES));
      }
      identity =
          new Identity(
              node.clusterId(),
              node.nodeId(),
              random.nextLong(1, Long.MAX_VALUE),
              Incarnation.UNKNOWN);
    }
    for (Path file : invalidFiles) {
      FORMAT.write(disk, file, identity);
    }
    // A process that was killed may have left directory changes that are visible but not durable.
    disk.syncDirectory(path);
    return identity;
  }

  private static Identity checkOwner(Identity identity, Path path, NodeConfig node)
      throws IOException {
    if (!identity.clusterId().equals(node.clusterId())
        || !identity.nodeId().equals(node.nodeId())) {
      throw new DirectoryMismatchException(
          "directory %s belongs to cluster_id=%s, node_id=%s, not to cluster_id=%s, node_id=%s"
              .formatted(
                  path, identity.clusterId(), identity.nodeId(), node.clusterId(), node.nodeId()));
    }
    return identity;
  }
}
