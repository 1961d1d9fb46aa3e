package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.TargetMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;

/** Prototype: records the messages of every 64th order, and each loop iteration. */
public final class OrderTrace {
  private static final int MAX_EVENT_COUNT = 6_000_000;
  private static final String COMMAND = System.getProperty("sun.java.command", "");
  private static final String NAME =
      COMMAND.contains("WorkerMain")
          ? "client-" + COMMAND.split(" ")[3]
          : COMMAND.replaceAll(".*/([a-z]+-[a-c][0-9]).yaml.*", "$1");
  private static final boolean IS_TRACED = NAME.length() < 16;
  private static final ByteBuffer SWITCH = IS_TRACED ? map("switch", 8) : ByteBuffer.allocate(8);
  private static final ByteBuffer EVENTS = IS_TRACED ? map(NAME + ".events", MAX_EVENT_COUNT * 32) : SWITCH;
  private static final AtomicInteger COUNT = new AtomicInteger();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static ByteBuffer map(String name, int bytes) {
    try (FileChannel file = FileChannel.open(Path.of("/dev/shm/trace", name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes).order(ByteOrder.LITTLE_ENDIAN);
      for (int index = 4096; index < bytes; index += 4096) {
        buffer.put(index, (byte) 0);
      }
      return buffer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Without a branch on the switch, so that turning it on deoptimizes nothing. */
  public static void record(int kind, long nanos, long key, long value) {
    int index = Math.min(MAX_EVENT_COUNT - 1, COUNT.getAndAdd(SWITCH.get(0))) * 32;
    EVENTS.putLong(index, nanos).putLong(index + 8, kind).putLong(index + 16, key).putLong(index + 24, value);
  }

  static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  static void recordIteration(long startNanos, long startCpuNanos) {
    if (IS_TRACED) {
      record(20, startNanos, System.nanoTime() - startNanos, getCpuNanos() - startCpuNanos);
    }
  }

  /** {@code direction} is 0 for a send and 1 for a receive. */
  static Message recordMessage(Message message, int direction) {
    if (!IS_TRACED) {
      return message;
    }
    if (message instanceof ClientMessage.Append append) {
      recordBatches(2 + direction, append.batches(), 0);
    } else if (message instanceof TargetMessage.StoreEntry store) {
      long key = (long) store.streamId() << 40 | store.entry().getIndex();
      record(6 + direction, System.nanoTime(), key, 0);
      if (direction == 0 && key != lastEntryKey && NAME.charAt(0) == 'b' && store.entry().getType() == EntryType.DATA) {
        lastEntryKey = key;
        recordBatches(4, store.entry().getBody(), key);
      }
    } else if (message instanceof TargetMessage.Synced synced) {
      record(8 + direction, System.nanoTime(), (long) synced.streamId() << 40 | synced.syncedIndex(), 0);
    } else if (message instanceof ClientMessage.Acks acks) {
      ByteBuf bytes = acks.acks();
      for (int index = bytes.readerIndex(); index < bytes.writerIndex(); index += 32) {
        recordOrders(10 + direction, bytes.getLong(index + 4), bytes.getLong(index + 12), bytes.getInt(index + 20), 0);
      }
    }
    return message;
  }

  private static long lastEntryKey;
  private static final ThreadLocal<BatchReader> READER = ThreadLocal.withInitial(BatchReader::new);

  private static void recordBatches(int kind, ByteBuf batches, long value) {
    BatchReader reader = READER.get().reset(batches);
    while (reader.nextBatch()) {
      recordOrders(kind, reader.getProducerEpoch(), reader.getBaseSequence(), reader.getRecordCount(), value);
    }
  }

  private static void recordOrders(int kind, long epoch, long baseSequence, int count, long value) {
    for (long sequence = (baseSequence + 63) & -64; sequence < baseSequence + count; sequence += 64) {
      record(kind, System.nanoTime(), epoch << 32 | sequence, value);
    }
  }
}
