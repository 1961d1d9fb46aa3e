package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.Command.CheckEpoch;
import io.orderbus.protocol.message.Command.FindOffset;
import io.orderbus.protocol.message.Command.FindProducerName;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ReaderCommands.ListReaders;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Executes the stream commands of a mirror: answers those that only read records, and refuses the
 * others. It can append no barrier, so the controllers confirm that this owner is current.
 */
public final class MirrorCommands {
  private static final int MAX_PENDING_COUNT = 4096;

  private record Waiter(long index, Runnable onCommitted) {}

  private final StreamContext stream;
  private final StreamLog log;
  private final ProducerResolver producers;
  private final TimeResolver times;
  private final EpochResolver epochs;
  private final ProducerNameResolver names;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  private int unconfirmedCount;
  private boolean closed;

  public MirrorCommands(StreamContext stream) {
    this.stream = stream;
    this.log = stream.log();
    this.producers = new ProducerResolver(stream);
    this.names = new ProducerNameResolver(stream);
    this.times = new TimeResolver(stream);
    this.epochs = new EpochResolver(stream, producers);
  }

  public void execute(StreamCommand command, Consumer<Result> callback) {
    if (isHandingOver()) {
      callback.accept(Failure.createUnavailable("the cluster is handing over to its standby"));
      return;
    }
    switch (command) {
      case GetEndOffset _ -> awaitCurrentLog(() -> callback.accept(createEndOffset()), callback);
      case FindOffset find -> awaitCurrentLog(() -> times.findOffset(find, callback), callback);
      case CheckEpoch check -> awaitCurrentLog(() -> epochs.checkEpoch(check, callback), callback);
      case FindProducerName find -> awaitCurrentLog(() -> names.findName(find, callback), callback);
      case ListReaders _ ->
          awaitCurrentLog(() -> callback.accept(NamedReaders.listReaders(stream)), callback);
      default -> callback.accept(Failure.createStandbyRefusal());
    }
  }

  public void handleCommit() {
    while (!waiters.isEmpty() && waiters.element().index <= log.getCommitIndex()) {
      waiters.remove().onCommitted.run();
    }
  }

  public void close() {
    closed = true;
    producers.close();
    times.close();
    epochs.close();
    names.close();
  }

  /** The peer may be the primary already, and a cancellation would make a refusal false. */
  private boolean isHandingOver() {
    return stream.broker().metadata().getTerm().role() == ClusterRole.HANDING_OVER;
  }

  private EndOffset createEndOffset() {
    return new EndOffset(
        log.getCommitOffset(),
        log.getCommitIndex() + 1,
        stream.getMetadata().getGeneration(),
        log.getCommitTimestampMicros(),
        /* isOfMirror= */ true);
  }

  /**
   * A follower can have committed any entry that this owner has sent, so it waits for those too.
   */
  private void awaitCurrentLog(Runnable onCurrent, Consumer<Result> onFailure) {
    if (unconfirmedCount + waiters.size() >= MAX_PENDING_COUNT) {
      onFailure.accept(Failure.createUnavailable("the owner has too many pending requests"));
      return;
    }
    unconfirmedCount++;
    stream
        .broker()
        .controllers()
        .refreshMetadata(
            result -> {
              unconfirmedCount--;
              if (result instanceof Failure) {
                onFailure.accept(result);
              } else if (closed || !stream.isEpochCurrent()) {
                onFailure.accept(Failure.createUnavailable("the stream has a new owner"));
              } else {
                waiters.add(new Waiter(log.getLastIndex(), onCurrent));
                handleCommit();
              }
            });
  }
}
