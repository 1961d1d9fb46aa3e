package io.orderbus.client.internal;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Polls only the reader with the lowest watermark, since no other has an earlier record. */
final class MergingReaderSet extends AbstractReaderSet {
  /** A watermark only rises, so an outdated one is corrected when its member is the first. */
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
        recordCount += first.reader.pollEntry(first.handler, maxRecordCount - recordCount);
      } else if (!removeIfFailed(first)) {
        break;
      }
    }
    return recordCount;
  }
}
