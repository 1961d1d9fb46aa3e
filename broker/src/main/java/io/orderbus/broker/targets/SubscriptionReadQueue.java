package io.orderbus.broker.targets;

import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Limits the concurrent reads that a broker's subscriptions send to one target. A target serves
 * reads in order of arrival, so the share of offload, repair and searches would otherwise fall with
 * the number of subscriptions.
 */
final class SubscriptionReadQueue {
  /** The three members of an ensemble together take all ranges that subscriptions read ahead. */
  private static final int MAX_ACTIVE_READS = 8;

  /** As in the target's own queue. The caller then asks another member, or the object store. */
  private static final long QUEUE_TIMEOUT_NANOS = ReadEntries.TIMEOUT_NANOS / 2;

  private final EventLoop eventLoop;
  private final Link link;
  private final SequencedSet<Read> queuedReads = new LinkedHashSet<>();
  private int activeCount;

  SubscriptionReadQueue(EventLoop eventLoop, Link link) {
    this.eventLoop = eventLoop;
    this.link = link;
  }

  /** Unless cancelled, {@code callback} runs exactly once, never within this call. */
  Cancellable submitRead(ReadEntries request, Consumer<Result> callback) {
    Read read = new Read(request, callback);
    if (activeCount < MAX_ACTIVE_READS) {
      read.sendRequest();
    } else {
      queuedReads.add(read);
      read.pending = eventLoop.schedule(QUEUE_TIMEOUT_NANOS, read::handleQueueTimeout);
    }
    return read;
  }

  int getQueuedCount() {
    return queuedReads.size();
  }

  private final class Read implements Cancellable {
    private final ReadEntries request;
    private final Consumer<Result> callback;

    /** The timeout in the queue, and then the request. */
    private Cancellable pending = Cancellable.NONE;

    private boolean active;

    Read(ReadEntries request, Consumer<Result> callback) {
      this.request = request;
      this.callback = callback;
    }

    @Override
    public void cancel() {
      pending.cancel();
      queuedReads.remove(this);
      if (active) {
        active = false;
        activeCount--;
        if (!queuedReads.isEmpty()) {
          queuedReads.removeFirst().sendRequest();
        }
      }
    }

    private void sendRequest() {
      pending.cancel();
      active = true;
      activeCount++;
      pending = link.call(request, ReadEntries.TIMEOUT_NANOS, this::handleResult);
    }

    private void handleQueueTimeout() {
      handleResult(
          Result.Failure.createUnavailable(
              "the read timed out behind %d active reads of subscriptions".formatted(activeCount)));
    }

    private void handleResult(Result result) {
      cancel();
      callback.accept(result);
    }
  }
}
