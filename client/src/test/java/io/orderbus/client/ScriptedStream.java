package io.orderbus.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The committed state of one stream, which all {@link ScriptedBroker}s on one event loop share. */
final class ScriptedStream {
  static final String NAME = "orders";
  static final int STREAM_ID = 7;

  private static final ByteBufAllocator ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);

  record CommittedBatch(long baseSequence, int recordCount, long baseOffset) {}

  static final class Epoch {
    final List<CommittedBatch> batches = new ArrayList<>();
    long producerEpoch;
    long nonce;
    long lastSequence;
    boolean open = true;
    boolean superseded;
    boolean hasCursor;
    long cursor;

    Result.ProducerInfo toInfo() {
      return new Result.ProducerInfo(producerEpoch, open, lastSequence, hasCursor, cursor);
    }
  }

  final List<Entry> entries = new ArrayList<>();
  final List<ScriptedBroker> brokers = new ArrayList<>();

  /** The answer to a lookup, as indexes of {@link #brokers}. */
  List<Integer> route = List.of(0);

  /** Makes a lookup fail. */
  boolean deleted;

  private final Map<Long, Epoch> epochs = new HashMap<>();
  private final Map<String, Epoch> newestEpochs = new HashMap<>();
  private final List<ByteBuf> heldBatches = new ArrayList<>();
  private boolean holding;
  private long lastIndex;
  private long endOffset;

  /** No broker can read the batches below this offset, so none acknowledges them. */
  private long firstReadableOffset;

  Epoch getEpoch(long producerEpoch) {
    return epochs.get(producerEpoch);
  }

  long getEndOffset() {
    return endOffset;
  }

  void setFirstReadableOffset(long offset) {
    firstReadableOffset = offset;
    updateBrokers();
  }

  boolean isReadable(CommittedBatch batch) {
    return batch.baseOffset() >= firstReadableOffset;
  }

  /** Keeps the batches that arrive from now on uncommitted. */
  void holdBatches() {
    holding = true;
  }

  long getHeldBytes() {
    return heldBatches.stream().mapToLong(ByteBuf::readableBytes).sum();
  }

  /** Commits the first {@code batchCount} held batches, loses the others, and stops holding. */
  void releaseBatches(int batchCount) {
    holding = false;
    heldBatches.stream().limit(batchCount).forEach(this::appendBatch);
    heldBatches.clear();
  }

  void appendBatch(ByteBuf bytes) {
    if (holding) {
      heldBatches.add(bytes);
      return;
    }
    BatchReader batch = new BatchReader().reset(bytes);
    batch.nextBatch();
    Epoch epoch = epochs.get(batch.getProducerEpoch());
    if (!epoch.open || batch.getBaseSequence() != epoch.lastSequence + 1) {
      return;
    }
    int recordCount = batch.getRecordCount();
    epoch.batches.add(new CommittedBatch(batch.getBaseSequence(), recordCount, endOffset));
    epoch.lastSequence = batch.getLastSequence();
    if (batch.hasCursor()) {
      epoch.hasCursor = true;
      epoch.cursor = batch.getCursor();
    }
    lastIndex++;
    entries.add(createEntry(lastIndex, endOffset, recordCount, bytes));
    endOffset += recordCount;
    updateBrokers();
  }

  /** Returns a data entry on the heap, whose timestamp is {@code 1000 + baseOffset}. */
  static Entry createEntry(long index, long baseOffset, int recordCount, ByteBuf body) {
    return Entry.create(
        ALLOCATOR, EntryType.DATA, index, baseOffset, recordCount, 1000 + baseOffset, body);
  }

  /** Returns the committed records, as text. */
  List<String> getRecords() {
    List<String> records = new ArrayList<>();
    for (Entry entry : entries) {
      ByteBuf body = entry.getBody();
      BatchReader batch = new BatchReader().reset(body);
      batch.nextBatch();
      while (batch.nextRecord()) {
        records.add(body.toString(batch.getRecordIndex(), batch.getRecordLength(), UTF_8));
      }
    }
    return records;
  }

  Result executeCommand(Command.StreamCommand command) {
    Result result;
    if (command instanceof Command.DescribeProducer describe) {
      result = newestEpochs.getOrDefault(describe.producerName(), new Epoch()).toInfo();
    } else if (command instanceof Command.OpenProducer open) {
      result = openEpoch(open);
    } else if (command instanceof Command.CloseProducer close) {
      epochs.get(close.producerEpoch()).open = false;
      result = newestEpochs.get(close.producerName()).toInfo();
    } else if (command instanceof Command.QueryOutcome query) {
      result = decideOutcome(query);
    } else if (command instanceof Command.FindProducerName) {
      result = new Result.ProducerNamed(newestEpochs.keySet().iterator().next());
    } else {
      result = new Result.EndOffset(endOffset, entries.size() + 1, 0, 0);
    }
    updateBrokers();
    return result;
  }

  private Result openEpoch(Command.OpenProducer open) {
    Epoch previous = newestEpochs.getOrDefault(open.producerName(), new Epoch());
    if (previous.nonce == open.nonce()) {
      return previous.toInfo();
    }
    if (previous.producerEpoch != open.expectedEpoch()) {
      return new Result.Failure(ErrorCode.PRODUCER_FENCED, "epoch has changed");
    }
    previous.open = false;
    previous.superseded = true;
    Epoch epoch = new Epoch();
    epoch.producerEpoch = ++lastIndex;
    epoch.nonce = open.nonce();
    epoch.lastSequence = previous.lastSequence;
    epoch.hasCursor = previous.hasCursor;
    epoch.cursor = previous.cursor;
    epochs.put(epoch.producerEpoch, epoch);
    newestEpochs.put(open.producerName(), epoch);
    return epoch.toInfo();
  }

  private Result decideOutcome(Command.QueryOutcome query) {
    Epoch epoch = epochs.get(query.producerEpoch());
    if (epoch == null) {
      return new Result.Failure(ErrorCode.INVALID_ARGUMENT, "no such epoch");
    }
    for (CommittedBatch batch : epoch.batches) {
      if (query.sequence() < batch.baseSequence() + batch.recordCount()) {
        return new Result.WriteCommitted(
            batch.baseOffset() + query.sequence() - batch.baseSequence());
      }
    }
    epoch.open = false;
    return new Result.WriteNotCommitted();
  }

  private void updateBrokers() {
    brokers.forEach(ScriptedBroker::updateClients);
  }
}
