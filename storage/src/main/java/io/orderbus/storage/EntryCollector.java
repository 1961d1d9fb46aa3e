package io.orderbus.storage;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.storage.index.EntrySource;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Copies the entries that one read returns. Used by the read's I/O thread until it completes. */
final class EntryCollector implements EntrySource.Visitor {
  /** Bounds how long a response occupies the event loop and the connection. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /** A result that took the whole timeout would be discarded, and so would each repetition. */
  private static final long MAX_DELAY_NANOS = ReadEntries.TIMEOUT_NANOS * 3 / 4;

  /** After a slow first access, the entries of the same chunk need no further one. */
  private static final long MIN_COLLECTION_NANOS = ReadEntries.TIMEOUT_NANOS / 8;

  private final ReadEntries request;
  private final long arrivalNanos;
  private final LongSupplier clock;
  private final ByteBuf output;
  private @Nullable MalformedDataException corruption;
  private long lastIndex;
  private long firstEntryNanos;

  /** {@code clock} returns nanoseconds, and is called on the I/O thread. */
  EntryCollector(ReadEntries request, ByteBuf output, long arrivalNanos, LongSupplier clock) {
    this.arrivalNanos = arrivalNanos;
    this.clock = clock;
    this.request = request;
    this.output = output;
  }

  Optional<MalformedDataException> getCorruption() {
    return Optional.ofNullable(corruption);
  }

  @Override
  public boolean visitEntry(Entry entry) {
    int maxBytes = Math.min(request.maxBytes(), MAX_RESPONSE_BYTES);
    boolean included =
        output.isReadable()
            ? entry.getIndex() == lastIndex + 1
                && output.readableBytes() + entry.getLength() <= maxBytes
            : request.position().isAt(entry);
    if (!included || entry.getIndex() > request.lastIndex()) {
      return false;
    }
    long nowNanos = clock.getAsLong();
    if (!output.isReadable()) {
      firstEntryNanos = nowNanos;
    }
    output.writeBytes(entry.bytes(), entry.bytes().readerIndex(), entry.getLength());
    lastIndex = entry.getIndex();
    return lastIndex < request.lastIndex()
        && (nowNanos - arrivalNanos < MAX_DELAY_NANOS
            || nowNanos - firstEntryNanos < MIN_COLLECTION_NANOS);
  }

  /** Continues while nothing is collected, because the corrupt entry may precede the position. */
  @Override
  public boolean visitCorruption(MalformedDataException cause) {
    corruption = cause;
    return !output.isReadable();
  }
}
