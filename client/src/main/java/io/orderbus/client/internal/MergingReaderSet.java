package io.orderbus.client.internal;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Polls only the reader with the lowest watermark, since no other has an earlier record. */
final class MergingReaderSet extends AbstractReaderSet {
  /**
   * A risen watermark is corrected when its member is the first, and a lowered one at its signal.
   */
  private final Queue<Member> members =
      new PriorityQueue<>(Comparator.comparingLong(member -> member.orderedMicros));

  MergingReaderSet(ClientContext context) {
    super(context);
  }

  @Override
  void checkReader(ReaderHandle reader) {
    if (!reader.hasWatermarkInterval()) {
      throw new IllegalArgumentException(
          "a set in timestamp order needs readers with ReaderOptions.withWatermarkInterval");
    }
  }

  @Override
  void addMember(Member member) {
    members.add(member);
  }

  @Override
  int pollMembers(int maxRecordCount) {
    reorderLoweredMembers();
    int recordCount = 0;
    while (recordCount < maxRecordCount && !members.isEmpty()) {
      Member first = members.element();
      if (first.removed) {
        members.remove();
        continue;
      }
      boolean hasRecord = first.reader.prepareRecord();
      long watermarkMicros = first.reader.getWatermarkMicros();
      if (watermarkMicros != first.orderedMicros) {
        members.remove();
        first.orderedMicros = watermarkMicros;
        members.add(first);
      } else if (hasRecord) {
        recordCount += first.pollEntry(maxRecordCount - recordCount);
      } else if (!removeIfFailed(first)) {
        break;
      }
    }
    return recordCount;
  }

  /** A reset of a stream's timestamps lowers its watermark. Visits each member at most once. */
  private void reorderLoweredMembers() {
    for (int count = members.size(); count > 0 && !signaledMembers.isEmpty(); count--) {
      Member member = signaledMembers.remove();
      member.queued.set(false);
      if (!member.removed) {
        member.reader.prepareRecord();
        long watermarkMicros = member.reader.getWatermarkMicros();
        if (watermarkMicros < member.orderedMicros) {
          members.remove(member);
          member.orderedMicros = watermarkMicros;
          members.add(member);
        }
      }
    }
  }
}
