package io.orderbus.client.internal;

import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RejectReason;
import io.orderbus.client.internal.write.AdmissionControl;
import io.orderbus.client.internal.write.ProducerGate;
import io.orderbus.client.internal.write.ResultReporter;
import io.orderbus.client.internal.write.TransmittedWrites;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.client.internal.write.WriteRing;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SessionStart;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a producer instance: its deadlines, its epochs, fencing and closing. */
final class ProducerMachine implements SessionTable.Participant, SessionTable.EpochHandler {
  private enum Phase {
    /** The epoch is open. A missed deadline or a close leads to ENDING. */
    ACTIVE,
    /** The epoch is being ended. Its session or an {@link EndedEpoch} decides its writes. */
    ENDING,
    /**
     * The owner has ended the epoch of an idle or hung application. Its next call leads to
     * REOPENING.
     */
    SUSPENDED,
    /** The epoch has ended, and the next is being opened. Leads to ACTIVE or FENCED. */
    REOPENING,
    FENCED,
    CLOSED
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerMachine.class);

  /** A request that ends or opens an epoch is started again after this time, without limit. */
  private static final long RECOVERY_REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RECOVERY_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A denied recovery request is the cause of a delay for this long, unless it is denied again. */
  private static final long DENIAL_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long an ended epoch's outcomes may delay the next epoch, to be reported before it. */
  private static final long OUTCOME_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How long a close waits for the end of the epoch, once every write has a first result. */
  static final long CLOSE_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** A producer without an event for this long releases its buffers, and becomes dormant. */
  private static final long DORMANCY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop eventLoop;
  private final SessionTable sessions;
  private final WriteRing ring;
  private final Route route;
  private final String producerName;
  private final int producerId;
  private final long writeTimeoutNanos;
  private final int sessionTimeoutMillis;
  private final SessionStart reopenStart;
  private final ApplicationLiveness liveness;
  private final AdmissionControl admission;
  private final ProducerGate gate;
  private final ResultReporter reporter;
  private final WritePipeline pipeline;
  private final ProducerSender sender;
  private final ProducerHandle handle;
  private final List<EndedEpoch> endedEpochs = new ArrayList<>();

  private final IdleTimer idleTimer = new IdleTimer();
  private Phase phase = Phase.ACTIVE;
  private Cancellable recoveryRequest = Cancellable.NONE;
  private @Nullable Cancellable closeTimer;
  private PendingCloses.@Nullable Close pendingClose;
  private boolean streamEnded;
  private long denialExpiryNanos;

  /** Whether the owner may have the request for the next epoch, which a close must then end. */
  private boolean reopenPending;

  /** Why the current epoch ends, and so the reason for its transmitted writes that are lost. */
  private RejectReason epochEndCause = RejectReason.EPOCH_ENDED;

  /** Starts an instance whose first epoch is {@code opened}. */
  ProducerMachine(
      ClientContext context,
      Route route,
      String producerName,
      ProducerOptions options,
      Result.ProducerInfo opened) {
    context.reserveMemory();
    ProducerPosition position = toPosition(opened);
    this.eventLoop = context.getEventLoop();
    this.sessions = context.getSessions();
    this.ring = context.getWriteRing();
    this.route = route;
    this.producerName = producerName;
    this.producerId = sessions.createId();
    this.writeTimeoutNanos = context.getConfig().writeTimeout().toNanos();
    this.sessionTimeoutMillis = ProducerOpener.getSessionTimeoutMillis(options);
    this.reopenStart =
        options.hasContinuousSession() ? SessionStart.RESUMED : SessionStart.SINGLE_EPOCH;
    this.liveness = new ApplicationLiveness(options);
    this.admission = new AdmissionControl(writeTimeoutNanos, eventLoop.getTimeNanos());
    this.gate =
        new ProducerGate(context.getConfig().producerQueueBytes(), context.getMemoryBudget());
    this.reporter =
        new ResultReporter(
            route.getStreamName(),
            route.getStreamId(),
            producerName,
            options.getListener().orElse(null));
    this.pipeline =
        new WritePipeline(eventLoop.getAllocator(), route.getStreamId(), gate, reporter);
    Consumer<RejectReason> onResume = cause -> rejectBacklogIfDue(writeTimeoutNanos / 4, cause);
    this.sender =
        new ProducerSender(
            eventLoop,
            route,
            producerName,
            writeTimeoutNanos,
            sessionTimeoutMillis,
            liveness,
            pipeline,
            onResume);
    this.handle =
        new ProducerHandle(
            context, producerId, position, gate, reporter, liveness, this::beginClose);
    sessions.addProducer(producerId, this);
    beginEpoch(position);
  }

  Producer getHandle() {
    return handle;
  }

  /** Handles an accepted write: the remaining bytes of {@code write}, in {@link WriteFormat}. */
  void handleWrite(ByteBuffer write) {
    liveness.confirmLiveness();
    recordEvent();
    if (phase == Phase.FENCED) {
      pipeline.rejectWrite(write, RejectReason.FENCED);
    } else if (phase == Phase.CLOSED) {
      pipeline.rejectWrite(write, RejectReason.CLOSED);
    } else if (streamEnded) {
      pipeline.rejectWrite(write, RejectReason.STREAM_ENDED);
    } else if (gate.isValid(write.getInt(write.position() + WriteFormat.GENERATION))) {
      pipeline.addWrite(write);
      sender.requestTransmission();
      if (phase == Phase.SUSPENDED) {
        reopenEpoch();
      }
    } else {
      pipeline.rejectWrite(write, RejectReason.EARLIER_WRITE_FAILED);
    }
  }

  @Override
  public void handleReady(BrokerLink broker) {
    recordSessionEvent();
    sender.handleReady(broker);
  }

  @Override
  public void handleSuspended(BrokerLink broker, SuspendReason reason) {
    recordSessionEvent();
    if (reason == SuspendReason.OVERLOADED) {
      admission.handleDrop();
    }
    sender.handleSuspended(broker, reason);
  }

  @Override
  public void handleAck(long baseSequence, int recordCount, long baseOffset) {
    if (pipeline.commitBatch(baseSequence, recordCount, baseOffset)) {
      sender.handleAck();
      advanceClose();
    }
  }

  /** The epoch has ended: at this instance's request, by an outcome query, or by a new instance. */
  @Override
  public void handleEnded(ClientMessage.ProducerEnded ended) {
    recordEvent();
    pipeline.checkEnd(ended.lastSequence());
    leaveEpoch();
    if (ended.superseded()) {
      handleFenced();
    } else if ((ended.evicted() || !liveness.isAlive(eventLoop.getTimeNanos()))
        && phase == Phase.ACTIVE
        && pipeline.isEmpty()) {
      phase = Phase.SUSPENDED;
    } else {
      reopenEpoch();
    }
  }

  @Override
  public void handleExpired(long ackedSequence) {
    // Otherwise another session has acknowledged the expired write.
    if (ackedSequence == pipeline.getAckedSequence()) {
      continueWithoutAcks();
    }
  }

  @Override
  public void handleTick(long nowNanos) {
    Route.End end = route.findEnd();
    if (end != null) {
      closeAfterStreamEnd(end);
      return;
    }
    if (liveness.isRequired() && liveness.isAlive(nowNanos) && phase == Phase.SUSPENDED) {
      reopenEpoch();
    }
    // A write expires in the last tick before its deadline, even if the next one is late.
    long roundNanos =
        Math.min(
            sessions.getTickRoundNanos(),
            Math.max(ClientContext.TICK_NANOS, writeTimeoutNanos / 4));
    if (pipeline.isDue(nowNanos + roundNanos + ClientContext.TICK_NANOS)) {
      sender.handleWriteTimeout();
      expireWrites(
          nowNanos - denialExpiryNanos < 0
              ? RejectReason.PERMISSION_DENIED
              : sender.getDelayCause());
    } else if (sender.isSearchOverdue()) {
      continueWithoutAcks();
    }
    if (gate.isHaltingEnabled()) {
      sessions.recordCursorUse();
    }
    updateAdmission(nowNanos);
    sender.handleTick(nowNanos, admission.getLatencyNanos());
    idleTimer.handleTick(nowNanos);
    if (idleTimer.hasElapsed(DORMANCY_DELAY_NANOS) && !isDormant() && pipeline.isEmpty()) {
      pipeline.clear();
      if (phase == Phase.ACTIVE) {
        // Thousands of searches would delay the ticks of the producers that have writes.
        boolean getsEveryTick = sessions.getTickRoundNanos() == ClientContext.TICK_NANOS;
        sender.beginDormancy(/* mayKeepSearching= */ getsEveryTick);
      }
    }
    endedEpochs.removeIf(EndedEpoch::isStopped);
    advanceClose();
  }

  @Override
  public boolean isIdle() {
    return idleTimer.isIdle()
        && phase == Phase.ACTIVE
        && admission.getLimitBytes() == AdmissionControl.NO_LIMIT
        && endedEpochs.isEmpty()
        && sender.isIdle();
  }

  @Override
  public boolean isDormant() {
    return sender.isDormant();
  }

  @Override
  public void handleLinkChange(BrokerLink broker) {
    sender.handleLinkChange(broker);
  }

  @Override
  public void beginClose() {
    recordEvent();
    gate.close();
    advanceClose();
  }

  @Override
  public void abort(String message) {
    phase = Phase.CLOSED;
    gate.close();
    pipeline.expireWrites(RejectReason.CLOSED);
    // A thread that was accepted before the close is about to publish its write.
    long deadlineNanos = eventLoop.getTimeNanos() + CLOSE_GRACE_NANOS;
    while (!gate.isDrained() && eventLoop.getTimeNanos() - deadlineNanos < 0) {
      ring.drainWrites();
    }
    pipeline.clear();
    reporter.reportTermination();
  }

  private void recordSessionEvent() {
    if (!sender.isDormant()) {
      recordEvent();
    }
  }

  private void recordEvent() {
    if (idleTimer.isIdle()) {
      sessions.resumeTicks(this);
      sender.handleIdleEnd();
    }
    idleTimer.restart();
  }

  /** No broker can report the outcomes of the transmitted writes, so they stay unknown. */
  private void closeAfterStreamEnd(Route.End end) {
    streamEnded = true;
    gate.close();
    gate.invalidateWrites();
    pipeline.expireWrites(RejectReason.STREAM_ENDED);
    if (phase != Phase.CLOSED && gate.isDrained()) {
      LOGGER.warn("{} closes: {}", reporter, end.message());
      finishClose();
    }
  }

  private void updateAdmission(long nowNanos) {
    long ageNanos = Math.max(0, writeTimeoutNanos - pipeline.getRemainingNanos(nowNanos));
    admission.setHasReadyBroker(phase != Phase.ACTIVE || sender.hasReadyBroker());
    admission.setShare(sender.getShareBytesPerSecond(nowNanos));
    admission.update(nowNanos, gate.getBacklogBytes(), ageNanos, pipeline.getAckedWriteBytes());
    pipeline.getWindow().setCommitRate(admission.getCommitRate());
    gate.setBacklogLimit(
        phase == Phase.FENCED ? AdmissionControl.NO_LIMIT : admission.getLimitBytes());
  }

  private void beginEpoch(ProducerPosition position) {
    phase = Phase.ACTIVE;
    epochEndCause = RejectReason.EPOCH_ENDED;
    denialExpiryNanos = eventLoop.getTimeNanos();
    pipeline.beginEpoch(position);
    sessions.addEpoch(route.getStreamId(), position.producerEpoch(), this);
    gate.markOpen(position);
    sender.start();
  }

  /**
   * Rejects the queued writes if the oldest is due within {@code marginNanos}. Once transmitted,
   * its expiry would make every later write unknown too.
   */
  private void rejectBacklogIfDue(long marginNanos, RejectReason reason) {
    if (!pipeline.hasUnansweredTransmission()
        && pipeline.isDue(eventLoop.getTimeNanos() + marginNanos)) {
      expireWrites(reason);
    }
  }

  /** Leaves an epoch whose acknowledgements are cold or expired, so that new writes do not wait. */
  private void continueWithoutAcks() {
    if (pipeline.hasUnansweredTransmission()) {
      expireWrites(RejectReason.EARLIER_WRITE_FAILED);
    }
  }

  private void expireWrites(RejectReason reason) {
    gate.invalidateWrites();
    if (canKeepEpoch(reason)) {
      pipeline.rejectQueuedWrites(reason);
      return;
    }
    if (phase == Phase.ACTIVE) {
      epochEndCause = reason;
    }
    endEpoch(/* writeTimedOut= */ true);
    pipeline.expireWrites(reason);
  }

  /**
   * An epoch must end if a write needs an outcome, the application needs a position, or readers
   * expect the event of a session. Otherwise an outage would leave a close and an open for each
   * producer. After {@code NO_SPACE}, they would also use the targets' reserve.
   */
  private boolean canKeepEpoch(RejectReason reason) {
    return pipeline.getTransmittedWrites().isEmpty()
        && !gate.isResumeOfferPending()
        && (reason == RejectReason.NO_SPACE || sessionTimeoutMillis == 0);
  }

  private void endEpoch(boolean writeTimedOut) {
    if (phase == Phase.ACTIVE) {
      phase = Phase.ENDING;
      gate.markRecovering();
      sender.disableTransmission();
      callUntilAnswered(
          new Command.CloseProducer(
              route.getStreamId(), producerName, pipeline.getProducerEpoch(), writeTimedOut),
          this::scheduleDetach);
    }
  }

  /** Normally a session reports the outcomes and the end first, and that cancels the timer. */
  private void scheduleDetach(Result.ProducerInfo info) {
    if (pendingClose != null) {
      pendingClose.finish(/* hasEndedEpoch= */ true);
    }
    recoveryRequest = eventLoop.schedule(OUTCOME_TIMEOUT_NANOS, () -> detachEpoch(info));
  }

  /**
   * Continues without the outcomes of the ended epoch, whose transmitted writes are all unknown.
   *
   * @param info the producer's newest epoch after the end, which may be another instance's
   */
  private void detachEpoch(Result.ProducerInfo info) {
    if (!sessions.canAddProducerSession()) {
      scheduleDetach(info);
      return;
    }
    leaveEpoch();
    boolean superseded = info.producerEpoch() != pipeline.getProducerEpoch();
    TransmittedWrites writes = pipeline.takeTransmittedWrites(info.lastSequence());
    if (!superseded) {
      writes.rejectWritesAbove(info.lastSequence(), epochEndCause);
    }
    if (writes.isEmpty()) {
      writes.clear();
    } else {
      endedEpochs.add(new EndedEpoch(eventLoop, sessions, route, producerName, writes));
    }
    if (superseded) {
      handleFenced();
    } else {
      reopenEpoch();
    }
  }

  private void leaveEpoch() {
    recoveryRequest.cancel();
    sender.stop();
    sessions.removeEpoch(route.getStreamId(), pipeline.getProducerEpoch());
  }

  private void reopenEpoch() {
    phase = Phase.REOPENING;
    gate.markRecovering();
    boolean failed = pipeline.hasUnansweredTransmission();
    if (failed) {
      gate.invalidateWrites();
    }
    pipeline.rejectTransmittedWrites(epochEndCause);
    if (failed) {
      pipeline.rejectQueuedWrites(RejectReason.EARLIER_WRITE_FAILED);
    }
    advanceClose();
    if (phase != Phase.REOPENING || closeTimer != null) {
      return;
    }
    if (pipeline.isEmpty() && !liveness.isAlive(eventLoop.getTimeNanos())) {
      // Readers take a new epoch as proof that the application runs.
      phase = Phase.SUSPENDED;
    } else {
      reopenPending = true;
      long startNanos = eventLoop.getTimeNanos();
      long nonce = eventLoop.getRandom().nextLong();
      callUntilAnswered(
          new Command.OpenProducer(
              route.getStreamId(),
              producerName,
              pipeline.getProducerEpoch(),
              nonce,
              sessionTimeoutMillis,
              reopenStart),
          info -> handleReopened(info, startNanos));
    }
  }

  private void handleReopened(Result.ProducerInfo info, long startNanos) {
    if (info.lastSequence() != pipeline.getAckedSequence()) {
      throw new InvariantViolationError(
          "reopened at lastSequence=%d, but ackedSequence=%d: %s"
              .formatted(info.lastSequence(), pipeline.getAckedSequence(), reporter));
    }
    // After an outage, all producers send their backlogs at once, to servers that may be cold.
    boolean followsOutage = epochEndCause == RejectReason.UNAVAILABLE;
    if (followsOutage) {
      rejectBacklogIfDue(writeTimeoutNanos * 7 / 8, RejectReason.UNAVAILABLE);
    }
    // On a slow stream, the writes that waited for each new epoch would otherwise end it again.
    long latencyNanos =
        Math.min(eventLoop.getTimeNanos() - startNanos, admission.getLatencyNanos());
    if (latencyNanos > 0) {
      rejectBacklogIfDue(
          2 * latencyNanos,
          sender
              .findSuspensionCause()
              .orElse(followsOutage ? RejectReason.UNAVAILABLE : RejectReason.OVERLOADED));
    }
    reopenPending = false;
    beginEpoch(toPosition(info));
    advanceClose();
  }

  private void handleFenced() {
    LOGGER.warn("{} was fenced by another instance", reporter);
    phase = Phase.FENCED;
    reopenPending = false;
    gate.markFenced();
    pipeline.rejectTransmittedWrites(RejectReason.FENCED);
    pipeline.rejectQueuedWrites(RejectReason.FENCED);
    advanceClose();
  }

  private void callUntilAnswered(Command command, Consumer<Result.ProducerInfo> callback) {
    long ackedSequence = pipeline.getAckedSequence();
    long deadlineNanos = eventLoop.getTimeNanos() + RECOVERY_REQUEST_TIMEOUT_NANOS;
    Consumer<Result> resultHandler =
        result -> {
          // Only an accepted loss takes back an acknowledgement, and then the route ends.
          if (result instanceof Result.ProducerInfo info && info.lastSequence() >= ackedSequence) {
            callback.accept(info);
          } else if (phase == Phase.REOPENING
              && result instanceof Result.Failure failure
              && failure.code() == ErrorCode.PRODUCER_FENCED) {
            handleFenced();
          } else if (result instanceof Result.Failure failure
              && failure.code() == ErrorCode.STREAM_NOT_FOUND) {
            route.markDeleted();
          } else {
            if (result instanceof Result.Failure failure
                && failure.code() == ErrorCode.PERMISSION_DENIED) {
              denialExpiryNanos = eventLoop.getTimeNanos() + DENIAL_EXPIRY_NANOS;
            }
            LOGGER.debug("{} is still recovering: {}", reporter, result);
            route.refreshIfDue(eventLoop.getTimeNanos(), null);
            recoveryRequest =
                eventLoop.schedule(
                    RECOVERY_RETRY_DELAY_NANOS, () -> callUntilAnswered(command, callback));
          }
        };
    recoveryRequest =
        RetriedRequest.startInTurn(
            eventLoop, route::getBrokers, command, deadlineNanos, resultHandler);
  }

  /** Continues a close, if one has begun and every write has its first result. */
  private void advanceClose() {
    if (phase == Phase.CLOSED || !gate.isDrained() || pipeline.hasUnansweredTransmission()) {
      return;
    }
    if (phase != Phase.ACTIVE && phase != Phase.ENDING && !reopenPending && endedEpochs.isEmpty()) {
      finishClose();
      return;
    }
    PendingCloses.Close close = pendingClose == null ? startCloseTimer() : pendingClose;
    if (close.hasStarted()) {
      endEpoch(/* writeTimedOut= */ false);
    }
  }

  private PendingCloses.Close startCloseTimer() {
    PendingCloses.Close close =
        sessions.getPendingCloses().addClose(eventLoop, route.getStreamId(), this::advanceClose);
    pendingClose = close;
    closeTimer = eventLoop.schedule(CLOSE_GRACE_NANOS, () -> handleCloseTimeout(close));
    return close;
  }

  private void handleCloseTimeout(PendingCloses.Close close) {
    long remainingNanos = close.getRemainingNanos(CLOSE_GRACE_NANOS);
    if (remainingNanos > 0) {
      closeTimer = eventLoop.schedule(remainingNanos, () -> handleCloseTimeout(close));
    } else {
      finishClose();
    }
  }

  private void finishClose() {
    if (closeTimer != null) {
      closeTimer.cancel();
    }
    if (pendingClose != null) {
      pendingClose.finish(/* hasEndedEpoch= */ phase != Phase.ACTIVE && phase != Phase.ENDING);
    }
    phase = Phase.CLOSED;
    leaveEpoch();
    endedEpochs.forEach(EndedEpoch::stop);
    sessions.removeProducer(producerId);
    pipeline.clear();
    reporter.reportTermination();
  }

  private static ProducerPosition toPosition(Result.ProducerInfo info) {
    OptionalLong cursor = info.hasCursor() ? OptionalLong.of(info.cursor()) : OptionalLong.empty();
    return new ProducerPosition(info.producerEpoch(), info.lastSequence(), cursor);
  }
}
