package io.orderbus.client.internal;

import java.util.ArrayDeque;
import java.util.Queue;

/** Polls the readers that have input in turn, one entry at a time. */
final class ArrivalReaderSet extends AbstractReaderSet {
  /** Confined to the polling thread. */
  private final Queue<Member> readyMembers = new ArrayDeque<>();

  ArrivalReaderSet(ClientContext context) {
    super(context);
  }

  @Override
  void addMember(Member member) {
    handleInput(member);
  }

  @Override
  int pollMembers(int maxRecordCount) {
    for (Member member = signaledMembers.poll(); member != null; member = signaledMembers.poll()) {
      readyMembers.add(member);
    }
    int recordCount = 0;
    while (recordCount < maxRecordCount && !readyMembers.isEmpty()) {
      Member member = readyMembers.remove();
      // Input that arrives after this line queues the member again.
      member.queued.set(false);
      if (!member.removed && member.reader.prepareRecord()) {
        if (!member.queued.getAndSet(true)) {
          readyMembers.add(member);
        }
        recordCount += member.pollEntry(maxRecordCount - recordCount);
      } else {
        removeIfFailed(member);
      }
    }
    return recordCount;
  }
}
