package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.owner.ordering.SessionTimeouts;
import io.orderbus.broker.read.ProducerSearch.Row;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.EpochShifts;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange.LoadRow;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.TimestampResets;
import io.orderbus.protocol.message.Command.CheckEpoch;
import io.orderbus.protocol.message.Command.CloseProducer;
import io.orderbus.protocol.message.Command.DescribeProducer;
import io.orderbus.protocol.message.Command.FindBatch;
import io.orderbus.protocol.message.Command.FindOffset;
import io.orderbus.protocol.message.Command.FindProducerName;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Command.OpenProducer;
import io.orderbus.protocol.message.Command.QueryOutcome;
import io.orderbus.protocol.message.Command.ReaderCommand;
import io.orderbus.protocol.message.Command.RenewSession;
import io.orderbus.protocol.message.Command.ResetTimestamps;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.ProducerInfo;
import io.orderbus.protocol.message.SessionStart;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Executes stream commands on the owner. Each one first orders its effect, if it has one, and then
 * waits for a barrier and answers from the committed state. So a deposed owner answers nothing.
 */
public final class CommandExecutor {
  private static final ProducerInfo UNKNOWN_PRODUCER = new ProducerInfo(0, false, 0, false, 0);

  private static final int CONTINUOUS_SESSION_LEVEL = 4;

  private final IntSupplier featureLevel;
  private final StreamLog log;
  private final int generation;
  private final long generationStartIndex;
  private final RandomGenerator random;
  private final Sequencer sequencer;
  private final ProducerResolver producers;
  private final ProducerEvictor evictor;
  private final OutcomeResolver outcomes;
  private final BatchResolver batches;
  private final TimeResolver times;
  private final EpochResolver epochs;
  private final ProducerNameResolver names;
  private final NamedReaders readers;
  private final SessionTimeouts timeouts;

  public CommandExecutor(StreamContext stream, Sequencer sequencer, SessionTimeouts timeouts) {
    this.timeouts = timeouts;
    this.featureLevel = () -> stream.broker().metadata().getFeatureLevel();
    this.log = stream.log();
    this.generation = stream.getMetadata().getGeneration();
    this.generationStartIndex = stream.getMetadata().getGenerationStartIndex();
    this.random = stream.broker().eventLoop().getRandom();
    this.sequencer = sequencer;
    this.producers = new ProducerResolver(stream);
    this.evictor =
        new ProducerEvictor(sequencer, stream.broker().tuning(), stream.broker().clock());
    this.outcomes = new OutcomeResolver(stream, producers);
    this.batches = new BatchResolver(stream, producers);
    this.times = new TimeResolver(stream);
    this.epochs = new EpochResolver(stream, producers);
    this.names = new ProducerNameResolver(stream);
    this.readers = new NamedReaders(stream, sequencer);
  }

  public void execute(StreamCommand command, Consumer<Result> callback) {
    if (!sequencer.hasBarrierCapacity()) {
      callback.accept(Failure.createUnavailable("the owner has too many pending requests"));
      return;
    }
    switch (command) {
      case OpenProducer open
          when open.sessionStart() != SessionStart.SINGLE_EPOCH
              && featureLevel.getAsInt() < CONTINUOUS_SESSION_LEVEL -> {
        callback.accept(Failure.createLevelTooLow("continuous sessions", CONTINUOUS_SESSION_LEVEL));
        return;
      }
      case OpenProducer open -> {
        producers.findRow(
            open.producerName(),
            sequencer::getProducers,
            row -> {
              sequencer.awaitBarrier(
                  tryOrderOpen(open, row)
                      ? () -> answer(open, callback)
                      : () -> callback.accept(evictor.createFailure(open.producerName())));
            },
            callback::accept);
        return;
      }
      case CloseProducer close ->
          orderClose(
              close.producerName(),
              close.producerEpoch(),
              Long.MAX_VALUE,
              close.writeTimedOut() ? CloseReason.WRITE_TIMEOUT : CloseReason.CLOSED);
      case QueryOutcome query ->
          orderClose(
              query.producerName(),
              query.producerEpoch(),
              query.sequence(),
              CloseReason.OUTCOME_QUERY);
      case ResetTimestamps _ -> {
        if (!sequencer.resetTimestamps()) {
          callback.accept(
              new Failure(
                  ErrorCode.LIMIT_EXCEEDED,
                  "the stream's timestamps have already been reset %d times"
                      .formatted(TimestampResets.MAX_COUNT)));
          return;
        }
      }
      case ReaderCommand reader -> {
        Supplier<Result> result = readers.orderCommand(reader);
        sequencer.awaitBarrier(() -> callback.accept(result.get()));
        return;
      }
      case DescribeProducer _,
          GetEndOffset _,
          FindOffset _,
          CheckEpoch _,
          FindBatch _,
          FindProducerName _ -> {}
      case RenewSession _ -> throw new IllegalArgumentException("a renewal needs no barrier");
    }
    sequencer.awaitBarrier(() -> answer(command, callback));
  }

  /** Without a barrier before it, a newer owner can have committed more. */
  public EndOffset getCommittedEnd() {
    return new EndOffset(
        log.getCommitOffset(),
        log.getCommitIndex() + 1,
        generation,
        log.getCommitTimestampMicros());
  }

  public void close() {
    producers.close();
    outcomes.close();
    batches.close();
    times.close();
    epochs.close();
    names.close();
  }

  private void answer(StreamCommand command, Consumer<Result> callback) {
    switch (command) {
      case OpenProducer open ->
          answerFromRow(open.producerName(), producer -> getOpenResult(open, producer), callback);
      // The producer would reject its writes beyond the last sequence, which may have been lost.
      case CloseProducer close when close.producerEpoch() < generationStartIndex ->
          callback.accept(
              new Failure(
                  ErrorCode.DATA_LOST,
                  "a restore, an accepted loss or a promotion has ended producerEpoch=%d"
                      .formatted(close.producerEpoch())));
      case CloseProducer close ->
          answerFromRow(close.producerName(), CommandExecutor::describeProducer, callback);
      case QueryOutcome query -> outcomes.resolve(query, callback);
      case DescribeProducer describe ->
          answerFromRow(describe.producerName(), CommandExecutor::describeProducer, callback);
      case GetEndOffset _ -> callback.accept(getCommittedEnd());
      case CheckEpoch check -> epochs.checkEpoch(check, callback);
      case FindBatch find -> batches.findBatch(find, callback);
      case FindProducerName find -> names.findName(find, callback);
      case RenewSession _, ReaderCommand _ ->
          throw new IllegalArgumentException("command=%s is answered elsewhere".formatted(command));
      case ResetTimestamps _ -> callback.accept(new Result.Done());
      case FindOffset find -> times.findOffset(find, callback);
    }
  }

  private void answerFromRow(
      String producerName,
      Function<@Nullable Producer, Result> toResult,
      Consumer<Result> callback) {
    producers.findRow(
        producerName, row -> callback.accept(toResult.apply(row.producer())), callback::accept);
  }

  /** Returns false if the open needs a row, and the table has none. */
  private boolean tryOrderOpen(OpenProducer open, Row row) {
    Producer previous = row.producer();
    if (open.expectedEpoch() == describeProducer(previous).producerEpoch()) {
      if ((previous == null || row.page() != null) && !evictor.tryEnsureCapacity()) {
        return false;
      }
      if (previous != null && row.page() != null) {
        sequencer.appendPagingChange(new LoadRow(row.page().pageId(), previous.toState()));
      }
      LogPosition position = sequencer.getNextPosition();
      EpochShifts shifts = sequencer.getProducers().getEpochShifts();
      ProducerState state =
          Producer.createOpenedState(
              open.producerName(),
              open.nonce(),
              open.sessionTimeoutMillis(),
              open.sessionStart(),
              shifts.createEpoch(position.index(), generationStartIndex, random),
              position.offset(),
              previous);
      sequencer.appendProducerState(state);
      timeouts.addProducer(state);
    }
    return true;
  }

  /** Ends {@code producerEpoch} if it is open and has not ordered {@code sequence}. */
  private void orderClose(
      String producerName, long producerEpoch, long sequence, CloseReason reason) {
    Producer producer = sequencer.getProducers().findByName(producerName);
    if (producer != null
        && producer.isOpen(producerEpoch)
        && producer.getLastSequence() < sequence) {
      sequencer.appendProducerState(producer.createClosedState(reason));
    }
  }

  private Result getOpenResult(OpenProducer open, @Nullable Producer producer) {
    if (producer != null && producer.getNonce() == open.nonce()) {
      // This may be a retry, whose sender could not send heartbeats without the first answer.
      timeouts.handleHeartbeat(producer.getProducerEpoch());
      return producer.toInfo();
    }
    return new Failure(
        ErrorCode.PRODUCER_FENCED,
        "producer %s is at producerEpoch=%d, not %d"
            .formatted(
                open.producerName(),
                describeProducer(producer).producerEpoch(),
                open.expectedEpoch()));
  }

  private static ProducerInfo describeProducer(@Nullable Producer producer) {
    return producer == null ? UNKNOWN_PRODUCER : producer.toInfo();
  }
}
