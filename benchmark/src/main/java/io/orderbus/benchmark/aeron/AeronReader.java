package io.orderbus.benchmark.aeron;

import io.aeron.ImageControlledFragmentAssembler;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.codecs.MessageHeaderDecoder;
import io.aeron.cluster.codecs.SessionMessageHeaderDecoder;
import io.aeron.logbuffer.ControlledFragmentHandler.Action;
import io.aeron.logbuffer.Header;
import io.orderbus.benchmark.Threads;
import io.orderbus.rig.bus.BusReader;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.workload.Zone;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a stream from the committed log of the member in its zone, which costs the leader nothing.
 * If the replay ends, it continues at the same position on the next member. Not thread-safe.
 */
final class AeronReader implements BusReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(AeronReader.class);
  private static final int FRAGMENT_LIMIT = 512;
  private static final long RETRY_DELAY_NANOS = 50_000_000;

  private final ClientRuntime runtime;
  private final long streamId;
  private final Sequencer sequencer = new Sequencer();
  private final MessageHeaderDecoder messageHeader = new MessageHeaderDecoder();
  private final ImageControlledFragmentAssembler assembler =
      new ImageControlledFragmentAssembler(this::handleMessage);
  private CompletableFuture<LogReplay> replay;
  private Zone memberZone;
  private long logPosition;
  private long nextOffset;
  private ByteBuffer payload = ByteBuffer.allocate(0);
  private Handler handler = (_, _) -> {};
  private long pollEndOffset;

  /** Blocks until the replay has started. It always starts at position 0, to count the offsets. */
  AeronReader(ClientRuntime runtime, Zone zone, long streamId, long fromOffset) {
    this.runtime = runtime;
    this.streamId = streamId;
    memberZone = zone;
    nextOffset = fromOffset;
    replay = startReplay(0);
    replay.exceptionally(_ -> null).join();
  }

  @Override
  public int pollRecords(Handler recordHandler, int maxRecordCount) {
    if (!replay.isDone()) {
      return 0;
    }
    if (replay.isCompletedExceptionally()) {
      LOGGER.warn("Cannot replay in zone {}: {}", memberZone, replay.exceptionNow().toString());
      switchMember();
      return 0;
    }
    LogReplay current = replay.resultNow();
    if (current.image().isClosed()) {
      current.subscription().close();
      switchMember();
      return 0;
    }
    long startOffset = nextOffset;
    handler = recordHandler;
    pollEndOffset = nextOffset + maxRecordCount;
    current.image().controlledPoll(assembler, FRAGMENT_LIMIT);
    return (int) (nextOffset - startOffset);
  }

  private void switchMember() {
    memberZone = memberZone.plus(1);
    replay = startReplay(RETRY_DELAY_NANOS);
  }

  private CompletableFuture<LogReplay> startReplay(long delayNanos) {
    String address = runtime.memberAddresses.get(memberZone.ordinal());
    long position = logPosition;
    return Threads.callAsync(
        () -> {
          Polling.sleepUntil(System.nanoTime() + delayNanos);
          return LogReplay.start(runtime, address, position);
        });
  }

  private Action handleMessage(DirectBuffer buffer, int index, int length, Header header) {
    int batchIndex = index + AeronCluster.SESSION_HEADER_LENGTH;
    if (messageHeader.wrap(buffer, index).templateId() == SessionMessageHeaderDecoder.TEMPLATE_ID
        && buffer.getLong(batchIndex + Messages.STREAM_ID) == streamId
        && !deliverBatch(buffer, batchIndex)) {
      return Action.ABORT;
    }
    logPosition = header.position();
    return Action.CONTINUE;
  }

  /** Returns false if the poll's limit ends inside the batch, which the next poll then repeats. */
  private boolean deliverBatch(DirectBuffer buffer, int index) {
    long baseOffset = sequencer.sequenceBatch(buffer, index);
    if (baseOffset == Sequencer.IGNORED) {
      return true;
    }
    long endOffset = baseOffset + buffer.getInt(index + Messages.RECORD_COUNT);
    int recordIndex = index + Messages.RECORDS;
    for (long offset = baseOffset; offset < endOffset; offset++) {
      int length = buffer.getInt(recordIndex);
      recordIndex += Integer.BYTES;
      if (offset >= nextOffset) {
        if (offset >= pollEndOffset) {
          return false;
        }
        if (payload.capacity() < length) {
          payload = ByteBuffer.allocate(length);
        }
        buffer.getBytes(recordIndex, payload.array(), 0, length);
        handler.handleRecord(offset, payload.clear().limit(length));
        nextOffset = offset + 1;
      }
      recordIndex += length;
    }
    return true;
  }
}
