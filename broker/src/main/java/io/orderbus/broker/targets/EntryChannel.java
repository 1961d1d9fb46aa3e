package io.orderbus.broker.targets;

import io.orderbus.protocol.message.TargetMessage.StoreCredit;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Sends the entries of all streams to one target, within the credit that it has granted. Streams
 * that wait for credit are served round-robin.
 */
public final class EntryChannel {
  private final Link link;
  private final DeferredTask resumeTask;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private long sentBytes;
  private long limitBytes;
  private long syncLatencyNanos;

  EntryChannel(EventLoop eventLoop, Link link) {
    this.link = link;
    this.resumeTask = new DeferredTask(eventLoop, this::resumeWaiters);
  }

  public boolean hasCredit() {
    return sentBytes < limitBytes && link.isWritable();
  }

  /** Returns the duration of a small write on the target, as of its last grant. */
  public long getSyncLatencyNanos() {
    return syncLatencyNanos;
  }

  /** Sends {@code message}, and charges its entry to the credit, which it may overdraw. */
  public void sendEntry(StoreEntry message) {
    sentBytes += message.entry().getLength();
    link.send(message);
  }

  /** Runs {@code waiter} once, when there is credit and the earlier waiters have run. */
  public void addWaiter(Runnable waiter) {
    waiters.add(waiter);
    if (hasCredit()) {
      resumeTask.request();
    }
  }

  void handleCredit(StoreCredit credit) {
    limitBytes = credit.limitBytes();
    syncLatencyNanos = credit.syncLatencyNanos();
    resumeWaiters();
  }

  /** Discards the credit, which belongs to one connection. */
  void resetCredit() {
    sentBytes = 0;
    limitBytes = 0;
    syncLatencyNanos = 0;
  }

  void resumeWaiters() {
    while (!waiters.isEmpty() && hasCredit()) {
      waiters.removeFirst().run();
    }
  }
}
