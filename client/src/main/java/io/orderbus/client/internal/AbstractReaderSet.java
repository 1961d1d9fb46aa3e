package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** The members of a {@link ReaderSet}, and its waiting. A subclass chooses the next reader. */
abstract sealed class AbstractReaderSet implements ReaderSet
    permits ArrivalReaderSet, MergingReaderSet {
  static final class Member implements ReaderHandle.Poller {
    final ReaderHandle reader;
    final RecordHandler handler;

    /** Whether the set will examine it without a further signal. */
    final AtomicBoolean queued = new AtomicBoolean();

    /** The watermark by which a {@link MergingReaderSet} has ordered it. */
    long orderedMicros = Long.MIN_VALUE;

    boolean removed;

    Member(ReaderHandle reader, RecordHandler handler) {
      this.reader = reader;
      this.handler = handler;
    }

    @Override
    public boolean hasStopped() {
      return removed;
    }

    /** Stops within the entry if the handler removes the reader. */
    int pollEntry(int maxRecordCount) {
      return reader.pollEntry(handler, maxRecordCount, this);
    }
  }

  /** The members whose readers have had new input. */
  final Queue<Member> signaledMembers = new ConcurrentLinkedQueue<>();

  private final OperationRunner operations;
  private final PollWaiter waiter;
  private final Map<StreamReader, Member> members = new HashMap<>();

  AbstractReaderSet(ClientContext context) {
    this.operations = context.getOperations();
    this.waiter = new PollWaiter(context);
  }

  @Override
  public void addReader(StreamReader reader, RecordHandler handler) {
    if (!(reader instanceof ReaderHandle handle && handle.isOpenedBy(operations))) {
      throw new IllegalArgumentException("the reader was not opened by this client");
    }
    var member = new Member(handle, Objects.requireNonNull(handler, "handler is null"));
    checkReader(handle);
    handle.setInputListener(
        () -> {
          handleInput(member);
          waiter.signal();
        });
    members.put(reader, member);
    addMember(member);
  }

  @Override
  public void removeReader(StreamReader reader) {
    Member member = members.remove(reader);
    if (member != null) {
      member.removed = true;
      member.reader.removeInputListener();
    }
  }

  @Override
  public boolean isEmpty() {
    return members.isEmpty();
  }

  @Override
  public int pollRecords(int maxRecordCount, Duration timeout) {
    PollWaiter.checkMaxRecordCount(maxRecordCount);
    waiter.startTimeout(timeout);
    int recordCount = pollMembers(maxRecordCount);
    while (recordCount == 0 && !isEmpty() && waiter.awaitSignal()) {
      recordCount = pollMembers(maxRecordCount);
    }
    return recordCount;
  }

  /** Removes {@code member} and tells its handler, if its reader has failed. */
  final boolean removeIfFailed(Member member) {
    OrderbusException failure = member.removed ? null : member.reader.findFinalFailure();
    if (failure != null) {
      removeReader(member.reader);
      member.handler.handleFailure(failure);
    }
    return failure != null;
  }

  /** Throws {@link IllegalArgumentException} if {@code reader} does not suit this set. */
  void checkReader(ReaderHandle reader) {}

  abstract void addMember(Member member);

  /** Runs on any thread, when the member's reader has a new entry, watermark or failure. */
  final void handleInput(Member member) {
    if (!member.queued.getAndSet(true)) {
      signaledMembers.add(member);
    }
  }

  /** Never blocks. */
  abstract int pollMembers(int maxRecordCount);
}
