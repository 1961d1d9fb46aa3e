package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The objects of one stream over years, each computed when it is listed or read. Trading runs on
 * weekdays from 08:00 to 16:30, fastest at the open and the close. A day's volume varies at random
 * and doubles every two years, from 100,000 objects. A record's payload is its offset.
 */
public final class SyntheticHistory implements InMemoryObjectStore.GeneratedObjects {
  private static final LocalDate FIRST_DAY = LocalDate.of(2022, 1, 3);
  private static final long SESSION_MICROS = 8L * 3600_000_000L + 1800_000_000L;
  private static final int DATA_ENTRIES_PER_OBJECT = 8;
  private static final int RECORDS_PER_ENTRY = 16;
  private static final int RECORDS_PER_OBJECT = DATA_ENTRIES_PER_OBJECT * RECORDS_PER_ENTRY;

  private final String clusterId;
  private final int streamId;
  private final List<LocalDate> tradingDays;

  /** The first offset of each trading day, and then the end offset. */
  private final long[] dayStartOffsets;

  private final int objectBytes;

  public SyntheticHistory(String clusterId, int streamId, int dayCount) {
    this.clusterId = clusterId;
    this.streamId = streamId;
    tradingDays =
        FIRST_DAY
            .datesUntil(FIRST_DAY.plusDays(dayCount))
            .filter(day -> day.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
            .toList();
    dayStartOffsets = new long[tradingDays.size() + 1];
    SplittableRandom random = new SplittableRandom(1);
    for (int day = 0; day < tradingDays.size(); day++) {
      long objectCount =
          (long) (100_000 * StrictMath.pow(2, day / 520.0 + random.nextDouble(-1, 1.5)));
      dayStartOffsets[day + 1] = dayStartOffsets[day] + objectCount * RECORDS_PER_OBJECT;
    }
    objectBytes = generateObject(0).length;
  }

  public long getObjectCount() {
    return dayStartOffsets[tradingDays.size()] / RECORDS_PER_OBJECT;
  }

  /** Returns the position after the last entry, which is a checkpoint. */
  public LogPosition getEnd() {
    return getObjectStart(getObjectCount());
  }

  public long getTimestampMicros(long offset) {
    long entryOffset = offset - offset % RECORDS_PER_ENTRY;
    int found = Arrays.binarySearch(dayStartOffsets, entryOffset);
    int day = found >= 0 ? found : -found - 2;
    double volumeFraction =
        (double) (entryOffset - dayStartOffsets[day])
            / (dayStartOffsets[day + 1] - dayStartOffsets[day]);
    double timeFraction = volumeFraction - 0.13 * StrictMath.sin(2 * Math.PI * volumeFraction);
    Instant open = tradingDays.get(day).atTime(LocalTime.of(8, 0)).toInstant(ZoneOffset.UTC);
    return ChronoUnit.MICROS.between(Instant.EPOCH, open) + (long) (timeFraction * SESSION_MICROS);
  }

  /** Returns the first offset whose timestamp is at least {@code timestampMicros}, or the end. */
  public long findOffset(long timestampMicros) {
    return findFirst(getEnd().offset(), offset -> getTimestampMicros(offset) >= timestampMicros);
  }

  @Override
  public Stream<ObjectStore.Summary> listObjects(String startAfter) {
    long first =
        findFirst(getObjectCount(), number -> getKey(number).toString().compareTo(startAfter) > 0);
    return LongStream.range(first, getObjectCount())
        .mapToObj(number -> new ObjectStore.Summary(getKey(number).toString(), objectBytes));
  }

  @Override
  public Optional<byte[]> generateObject(String key) {
    return ObjectKey.parse(key)
        .map(parsed -> parsed.start().offset() / RECORDS_PER_OBJECT)
        .filter(number -> number < getObjectCount() && getKey(number).toString().equals(key))
        .map(this::generateObject);
  }

  private byte[] generateObject(long number) {
    LogPosition position = getObjectStart(number);
    ByteBuf entries = Unpooled.buffer();
    for (int index = 0; index < DATA_ENTRIES_PER_OBJECT; index++) {
      ByteBuf batch = Unpooled.buffer();
      BatchWriter writer = new BatchWriter();
      writer.begin(batch, streamId, 1, position.offset() + 1);
      for (int record = 0; record < RECORDS_PER_ENTRY; record++) {
        writer.addRecord(Unpooled.copyLong(position.offset() + record), 0, Long.BYTES);
      }
      writer.finish();
      position = addEntry(entries, EntryType.DATA, position, RECORDS_PER_ENTRY, batch);
    }
    addEntry(
        entries,
        EntryType.CHECKPOINT,
        position,
        0,
        Checkpoint.CODEC.encode(new Checkpoint(List.of())));
    return ByteBufUtil.getBytes(ArchivedObject.encode(getKey(number), entries));
  }

  private LogPosition addEntry(
      ByteBuf entries, EntryType type, LogPosition position, int recordCount, ByteBuf body) {
    long timestampMicros = getTimestampMicros(position.offset() + recordCount - 1);
    ByteBuf bytes = Unpooled.buffer().writeZero(Entry.HEADER_BYTES).writeBytes(body);
    Entry entry =
        Entry.fillHeader(
            bytes, type, position.index(), position.offset(), recordCount, timestampMicros);
    entries.writeBytes(bytes, 0, entry.getLength());
    return entry.getNextPosition();
  }

  private ObjectKey getKey(long number) {
    return new ObjectKey(clusterId, streamId, getObjectStart(number), getObjectStart(number + 1));
  }

  private static LogPosition getObjectStart(long number) {
    return new LogPosition(1 + number * (DATA_ENTRIES_PER_OBJECT + 1), number * RECORDS_PER_OBJECT);
  }

  /**
   * Returns the first value below {@code end} from which {@code condition} holds, or else {@code
   * end}.
   */
  private static long findFirst(long end, LongPredicate condition) {
    long low = 0;
    long high = end;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
