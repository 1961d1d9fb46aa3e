package io.orderbus.transport.benchmark;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.Synced;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Prints the time and the heap allocation of encoding plus decoding one message, for the derived
 * codec and for a handwritten one. Argument: {@code derived} or {@code handwritten}.
 */
public final class CodecBenchmark {
  private static final int ROUND_COUNT = 7;
  private static final int MESSAGES_PER_ROUND = 2_000_000;
  private static final int ONE_ORDER_BATCH_BYTES = 236;

  private CodecBenchmark() {}

  public static void main(String[] arguments) {
    boolean derived = arguments[0].equals("derived");
    BiConsumer<Message, ByteBuf> encoder = derived ? Message.CODEC::encode : CodecBenchmark::encode;
    Function<ByteBuf, Message> decoder = derived ? Message.CODEC::decode : CodecBenchmark::decode;
    Entry entry = new Entry(createBytes(Entry.HEADER_BYTES + ONE_ORDER_BATCH_BYTES));
    List<Message> messages =
        List.of(
            new Synced(1, 2, 3),
            new ClientMessage.Append(createBytes(ONE_ORDER_BATCH_BYTES)),
            new StoreEntry(1, 2, 3, 4, 5, 6, true, entry));
    // The first pass makes the call sites polymorphic, as they are in a server.
    messages.forEach(message -> measure(message, encoder, decoder));
    messages.forEach(message -> System.out.println(measure(message, encoder, decoder)));
  }

  private static String measure(
      Message message, BiConsumer<Message, ByteBuf> encoder, Function<ByteBuf, Message> decoder) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteBuf buffer = createBytes(4096);
    Message[] decoded = new Message[64];
    long[] roundNanos = new long[ROUND_COUNT];
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < MESSAGES_PER_ROUND; index++) {
        encoder.accept(message, buffer.clear());
        decoded[index % decoded.length] = decoder.apply(buffer);
      }
      roundNanos[round] = System.nanoTime() - startNanos;
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    if (!Arrays.stream(decoded).allMatch(message::equals)) {
      throw new AssertionError("a decoded message differs from " + message);
    }
    Arrays.sort(roundNanos);
    return "%s: median %d ns, %d bytes allocated"
        .formatted(
            message.getClass().getSimpleName(),
            roundNanos[ROUND_COUNT / 2] / MESSAGES_PER_ROUND,
            allocatedBytes / ROUND_COUNT / MESSAGES_PER_ROUND);
  }

  private static ByteBuf createBytes(int length) {
    return PooledByteBufAllocator.DEFAULT.directBuffer(length).writeZero(length);
  }

  private static void encode(Message message, ByteBuf output) {
    if (message instanceof Synced synced) {
      output.writeByte(0).writeInt(synced.streamId());
      output.writeLong(synced.segmentId()).writeLong(synced.syncedIndex());
    } else if (message instanceof ClientMessage.Append append) {
      writeBytes(append.batches(), output.writeByte(1));
    } else if (message instanceof StoreEntry store) {
      output.writeByte(2).writeInt(store.streamId()).writeLong(store.segmentId());
      output.writeLong(store.targetBootId()).writeLong(store.firstIndex());
      output.writeLong(store.commitIndex()).writeLong(store.checkpointIndex());
      output.writeBoolean(store.soleSegment());
      writeBytes(store.entry().bytes(), output);
    }
  }

  private static void writeBytes(ByteBuf bytes, ByteBuf output) {
    output.writeInt(bytes.readableBytes()).writeBytes(bytes, 0, bytes.readableBytes());
  }

  private static Message decode(ByteBuf input) {
    return switch (input.readByte()) {
      case 0 -> new Synced(input.readInt(), input.readLong(), input.readLong());
      case 1 -> new ClientMessage.Append(input.readSlice(input.readInt()));
      default ->
          new StoreEntry(
              input.readInt(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readBoolean(),
              new Entry(input.readSlice(input.readInt())));
    };
  }
}
