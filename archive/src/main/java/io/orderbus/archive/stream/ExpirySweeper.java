package io.orderbus.archive.stream;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectSweep.Selection;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.stream.ConfirmedPut.Stage;
import io.orderbus.archive.stream.StepSequence.Step;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Deletes one stream's expired objects, for one owner. In a versioned bucket, a listing scans every
 * delete marker that it passes. So each run lists only the last advance of the retained start.
 * Sweeps of the whole prefix find late uploads and what an earlier owner has left. They run at
 * doubling intervals, and no run waits for them.
 */
public final class ExpirySweeper {
  private final ArchiveCleaner cleaner;
  private final SweepQueue fullSweepQueue;
  private final EventLoop loop;
  private final Backoff fullSweepBackoff = new Backoff(TimeUnit.SECONDS.toNanos(5), Long.MAX_VALUE);
  private long nextFullSweepNanos;
  private @Nullable Cancellable backgroundSweep;
  private @Nullable Run overdueRun;

  /** The descriptor of the last finished run, or else the owner's first. */
  private StreamDescriptor latest;

  /** The value of {@link #latest} before its last change. */
  private StreamDescriptor previous;

  ExpirySweeper(
      ArchiveCleaner cleaner, SweepQueue fullSweepQueue, EventLoop loop, StreamDescriptor first) {
    this.cleaner = cleaner;
    this.fullSweepQueue = fullSweepQueue;
    this.loop = loop;
    this.nextFullSweepNanos = loop.getTimeNanos();
    this.latest = first;
    this.previous = first;
  }

  /**
   * Starts a run, which stores {@code stream}, and then deletes its objects that have only expired
   * entries.
   *
   * @param stream derived from committed metadata, of any age
   */
  public Cancellable applyDescriptor(StreamDescriptor stream, Runnable onFinished) {
    if (stream.start().equals(LogPosition.FIRST)) {
      return (stream.origins().isEmpty()
              ? cleaner.createDescriptorPut(stream)
              : cleaner.createConfirmedDescriptorPut(stream, Stage.PUT))
          .start(onFinished);
    }
    if (!stream.listRetainedRanges().getFirst().clusterId().equals(stream.clusterId())) {
      return cleaner
          .createConfirmedDescriptorPut(stream, Stage.PUT)
          .start(
              () -> {
                startBackgroundSweep(stream, List.of());
                onFinished.run();
              });
    }
    return sweepOwnObjects(stream, onFinished);
  }

  /** Ends the sweeps that continue after a run. */
  public void close() {
    if (overdueRun != null) {
      overdueRun.sequence.cancel();
    }
    if (backgroundSweep != null) {
      backgroundSweep.cancel();
    }
  }

  private Cancellable sweepOwnObjects(StreamDescriptor stream, Runnable onFinished) {
    AtomicBoolean isCopied = new AtomicBoolean();
    // The generation of the checkpoint's copy follows the put of the descriptor too.
    Step confirmDescriptor =
        onConfirmed ->
            cleaner
                .createConfirmedDescriptorPut(
                    stream, isCopied.get() ? Stage.PROOF : Stage.GENERATION)
                .start(onConfirmed);
    List<Step> steps =
        List.of(
            cleaner.createDescriptorPut(stream),
            onCopied -> cleaner.copyEntry(getCheckpointKey(stream), isCopied, onCopied),
            confirmDescriptor);
    var run = new Run(stream, isCopied, onFinished);
    run.startSteps(steps);
    return run;
  }

  /**
   * A run that is cancelled during its sweep continues as {@link #overdueRun}. If each listing
   * outlasted the caller's timeout, no object would be deleted otherwise.
   */
  private final class Run implements Cancellable {
    private final StreamDescriptor stream;
    private final AtomicBoolean isCopied;
    private final Runnable onFinished;
    private Cancellable sequence = Cancellable.NONE;
    private boolean isSweeping;

    Run(StreamDescriptor stream, AtomicBoolean isCopied, Runnable onFinished) {
      this.stream = stream;
      this.isCopied = isCopied;
      this.onFinished = onFinished;
    }

    void startSteps(List<Step> preparation) {
      sequence = new StepSequence(preparation, this::startSweeps);
    }

    @Override
    public void cancel() {
      if (isSweeping && overdueRun == null) {
        overdueRun = this;
      } else {
        sequence.cancel();
      }
    }

    private void startSweeps() {
      isSweeping = true;
      var swept = Optional.of(latest.equals(stream) ? previous : latest);
      sequence = new StepSequence(createSweeps(stream, swept, isCopied), this::finishRun);
    }

    private void finishRun() {
      isSweeping = false;
      if (!latest.equals(stream) && latest.start().index() <= stream.start().index()) {
        previous = latest;
        latest = stream;
      }
      boolean isFullSweepDue = loop.getTimeNanos() - nextFullSweepNanos >= 0;
      startBackgroundSweep(
          stream, isFullSweepDue ? createSweeps(stream, Optional.empty(), isCopied) : List.of());
      if (equals(overdueRun)) {
        overdueRun = null;
      } else {
        onFinished.run();
      }
    }
  }

  /** Runs {@code fullSweeps}, and deletes the expired origin copies, unless a sweep is running. */
  private void startBackgroundSweep(StreamDescriptor stream, List<Step> fullSweeps) {
    List<Step> steps = new ArrayList<>(fullSweeps);
    if (OriginCopies.of(stream.clusterId(), stream.streamId(), stream.origins()).isRestored()) {
      steps.add(cleaner.createSweep(stream.streamId(), selectExpiredCopies(stream)));
    }
    if (backgroundSweep == null && !steps.isEmpty()) {
      backgroundSweep =
          fullSweepQueue
              .enqueueStep(onSwept -> new StepSequence(steps, onSwept))
              .start(
                  () -> {
                    backgroundSweep = null;
                    if (!fullSweeps.isEmpty()) {
                      nextFullSweepNanos = loop.getTimeNanos() + fullSweepBackoff.increaseDelay();
                    }
                  });
    }
  }

  /** Returns the sweeps of objects and descriptors from {@code swept} on, or of whole prefixes. */
  private List<Step> createSweeps(
      StreamDescriptor stream, Optional<StreamDescriptor> swept, AtomicBoolean isCopied) {
    ObjectKey checkpointKey = getCheckpointKey(stream);
    String prefix = ObjectKey.formatPrefix(stream.clusterId(), stream.streamId());
    var expiredObjects =
        new Selection(
            prefix,
            swept
                .map(earlier -> ObjectKey.formatStartAfter(prefix, earlier.start()))
                .orElse(prefix),
            ObjectKey.formatStartAfter(prefix, checkpointKey.end()),
            key ->
                ObjectKey.parse(key)
                    .filter(
                        parsed ->
                            isCopied.get()
                                ? !parsed.equals(checkpointKey)
                                : !parsed.covers(stream.start()))
                    .isPresent());
    return List.of(
        cleaner.createSweep(stream.streamId(), expiredObjects),
        cleaner.createDescriptorSweep(stream.streamId(), swept, stream.formatKey()));
  }

  private static Selection selectExpiredCopies(StreamDescriptor stream) {
    return OriginCopies.selectCopies(
        stream.clusterId(),
        stream.streamId(),
        key ->
            ObjectKey.parse(key)
                .filter(parsed -> parsed.end().index() <= stream.start().index())
                .isPresent());
  }

  /** The checkpoint at the start usually ends an object of expired records, so it gets its own. */
  private static ObjectKey getCheckpointKey(StreamDescriptor stream) {
    LogPosition start = stream.start();
    return new ObjectKey(
        stream.clusterId(),
        stream.streamId(),
        start,
        new LogPosition(start.index() + 1, start.offset()));
  }
}
