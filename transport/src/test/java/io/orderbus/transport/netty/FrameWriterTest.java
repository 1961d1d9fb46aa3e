package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.EntryMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final FrameWriter writer = new FrameWriter(allocator);
  private final Entry entry = createSharedEntry();

  @AfterEach
  void verifyThatNoBufferLeaks() {
    writer.release();
    assertThat(entry.bytes().release()).isTrue();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void writesTheSameBytesForASharedEntryAsForACopy() {
    List<EntryMessage> messages =
        List.of(
            new Deliver(1, entry),
            new Replicate(1, 2, entry),
            new StoreEntry(1, 2, 3, 4, 5, 6, true, entry));
    for (EntryMessage message : messages) {
      writer.addMessage(Message.CODEC, (Message) message, MAX_FRAME_BYTES);
      writer.addClose("between");
    }
    ByteBuf expectedBytes = takeOutput();

    for (EntryMessage message : messages) {
      writer.addSharedEntry(Message.CODEC, message, MAX_FRAME_BYTES);
      writer.addClose("between");
    }

    assertThat(entry.bytes().refCnt()).isEqualTo(1 + messages.size());
    assertThat(writer.getQueuedBytes()).isEqualTo(expectedBytes.readableBytes());
    assertThat(takeOutput()).isEqualTo(expectedBytes);
  }

  @Test
  void countsASharedEntryTowardTheFrameLimit() {
    Deliver message = new Deliver(1, entry);
    writer.addMessage(Message.CODEC, message, MAX_FRAME_BYTES);
    int frameBytes = writer.getQueuedBytes();

    assertThat(writer.addSharedEntry(Message.CODEC, message, frameBytes - 1)).isFalse();
    assertThat(writer.getQueuedBytes()).isEqualTo(frameBytes);
    assertThat(writer.addSharedEntry(Message.CODEC, message, frameBytes)).isTrue();
  }

  private ByteBuf takeOutput() {
    EmbeddedChannel channel = new EmbeddedChannel();
    writer.writeTo(channel);
    ByteBuf output = Unpooled.buffer();
    for (ByteBuf written; (written = channel.readOutbound()) != null; written.release()) {
      output.writeBytes(written);
    }
    return output;
  }

  private Entry createSharedEntry() {
    ByteBuf body = Unpooled.wrappedBuffer(new byte[50_000]);
    Entry original = Entry.create(allocator, EntryType.DATA, 7, 8, 9, 10, body);
    Entry shared = original.copyForSharing(allocator);
    original.bytes().release();
    return shared;
  }
}
