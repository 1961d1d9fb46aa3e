package io.orderbus.node.disk;

import io.orderbus.node.NodeProblems;
import io.orderbus.node.StallDetector;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites and syncs one small file in a directory every second, so that a disk that hangs or
 * fails is reported before the node needs it.
 */
public final class DiskProbe implements NodeProblems.Source, AutoCloseable {
  private static final String FILE_NAME = "probe";

  private final Disk disk;
  private final Path directory;
  private final IoThread thread;
  private final Cancellable timer;
  private final StallDetector stall = new StallDetector(StallDetector.DEFAULT_TIMEOUT);

  private long probeCount;
  private boolean probing;
  private @Nullable IOException failure;

  public DiskProbe(Disk disk, Path directory, EventLoop eventLoop) {
    this.disk = disk;
    this.directory = directory;
    this.thread = disk.startThread("disk-probe", eventLoop);
    this.timer =
        eventLoop.scheduleRepeating(StallDetector.SAMPLE_INTERVAL.toNanos(), this::handleTick);
  }

  /** Returns the problem of a node on which a sync does not complete. */
  public static ReportedProblem createStallProblem(Path directory) {
    return ReportedProblem.ofNode(
        Kind.DISK_STALLED,
        "a sync in %s has taken more than %d s."
            .formatted(directory, StallDetector.DEFAULT_TIMEOUT.toSeconds()),
        "Repair or replace the disk. Until then, stop no other node of this role.");
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (probing && stall.isStalled()) {
      sink.accept(createStallProblem(directory));
    } else if (failure != null) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.DISK_FAILING,
              "cannot write and sync in %s: %s".formatted(directory, failure),
              "Check the mount and its permissions, or replace the disk."));
    }
  }

  @Override
  public void close() {
    timer.cancel();
    thread.close();
  }

  private void handleTick() {
    if (!probing) {
      probing = true;
      long sequence = ++probeCount;
      thread.execute(() -> writeProbe(sequence), () -> handleResult(null), this::handleResult);
    }
    stall.addSample(probeCount, /* workPending= */ true);
  }

  /** Opens the file each time, since an open one would outlive its directory. */
  private void writeProbe(long sequence) throws IOException {
    try (DiskFile file = disk.open(directory.resolve(FILE_NAME), Disk.Mode.READ_WRITE)) {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, sequence), 0);
      file.sync();
    }
  }

  private void handleResult(@Nullable IOException newFailure) {
    probing = false;
    failure = newFailure;
  }
}
