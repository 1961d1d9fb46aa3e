package io.orderbus.rig.load;

import io.orderbus.rig.bus.AnswerListener;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.bus.BusProducer;
import io.orderbus.rig.history.DeliveryLog;
import io.orderbus.rig.history.OutputLog;
import io.orderbus.rig.plan.RecordId;
import io.orderbus.rig.plan.StreamPlan;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The output side of a matcher or its standby. Its input is the delivery log of its own reader,
 * which starts at offset 0, so an index in that log is an offset.
 *
 * <p>Outputs are exactly-once through the bus alone. Both instances use one producer name, so an
 * open fences the other. Each batch commits atomically with a cursor, the offset of the next input,
 * and after an open or a failure the matcher continues from the cursor that the bus returns.
 */
final class MatcherTask implements Task, AnswerListener {
  private static final String PRODUCER_NAME = "matcher";
  private static final int TARGET_BATCH_BYTES = 64 << 10;
  private static final int MAX_UNACKNOWLEDGED_INPUTS = 1 << 17;

  /** A correlation id holds a batch's cursor, and in these low bits how many inputs it spans. */
  private static final int SPAN_BITS = 16;

  private static final int MAX_SPAN = (1 << SPAN_BITS) - 1;

  private final WorkerContext context;
  private final BusClient client;
  private final StreamPlan stream;
  private final int matcherIndex;
  private final DeliveryLog inputs;
  private final OutputLog outputs;
  private final ByteBuffer payloadBuffer;
  private final AtomicLong committedCursor = new AtomicLong();
  private @Nullable RetriedRequest<BusProducer> openRequest;
  private @Nullable BusProducer producer;
  private long nextInputOffset;
  private long sentCursor;
  private long ordersEndOffset = DeliveryLog.NO_OFFSET;

  MatcherTask(
      WorkerContext context,
      BusClient client,
      StreamPlan stream,
      int matcherIndex,
      DeliveryLog inputs) {
    this.context = context;
    this.client = client;
    this.stream = stream;
    this.matcherIndex = matcherIndex;
    this.inputs = inputs;
    outputs = context.files().openOutputLog(stream, stream.matchers().get(matcherIndex));
    if (context.control().getPhase() == Phase.CONNECT && isActive()) {
      outputs.makeResident(stream.getMaxRecordCount());
    }
    payloadBuffer =
        ByteBuffer.allocate(Objects.requireNonNull(stream.group().matcher()).size().getMaxBytes());
  }

  @Override
  public boolean pollWork(Phase phase) {
    if (phase == Phase.FINAL_READ) {
      // The final read is the checker's reference, so even a matcher that is behind stops.
      return false;
    }
    BusProducer current = producer;
    if (current == null) {
      pollOpen();
      return false;
    }
    // A replaced matcher does not look at the choice of the active one: only the bus stops it.
    if (current.isFenced()) {
      current.close();
      producer = null;
      return true;
    }
    current.tryResume().ifPresent(this::rewindTo);
    return sentCursor - committedCursor.get() < MAX_UNACKNOWLEDGED_INPUTS && appendOutputs(current);
  }

  @Override
  public boolean hasCompleted(Phase phase) {
    if (phase == Phase.CONNECT) {
      return producer != null || !isActive();
    }
    if (phase != Phase.COMMIT_OUTPUTS || (producer == null && !isActive())) {
      return true;
    }
    if (ordersEndOffset == DeliveryLog.NO_OFFSET) {
      ordersEndOffset =
          Math.max(
              context.files().findAcknowledgedEndOffset(stream, Long.MAX_VALUE),
              context.control().getRemoteOrdersEndOffset(stream));
    }
    return producer != null
        && nextInputOffset >= ordersEndOffset
        && committedCursor.get() >= sentCursor;
  }

  @Override
  public void handleCommitted(long correlationId, long offset) {
    long cursor = correlationId >>> SPAN_BITS;
    long firstOrderOffset = cursor - (correlationId & MAX_SPAN);
    outputs.recordBatch(context.control().getNowNanos(), cursor, firstOrderOffset, offset);
    committedCursor.accumulateAndGet(cursor, Math::max);
  }

  private boolean isActive() {
    return context.control().getActiveMatcherIndex(stream) == matcherIndex;
  }

  private void pollOpen() {
    if (!isActive()) {
      return;
    }
    if (openRequest == null) {
      openRequest =
          new RetriedRequest<>(
              "open of the matcher of " + stream.getName(),
              () -> client.openProducer(stream.getName(), PRODUCER_NAME, this));
    }
    producer = openRequest.pollResult();
    if (producer != null) {
      openRequest = null;
      rewindTo(producer.getInitialCursor());
    }
  }

  private void rewindTo(long cursor) {
    outputs.recordOpen(context.control().getNowNanos(), cursor);
    committedCursor.accumulateAndGet(cursor, Math::max);
    nextInputOffset = cursor;
    sentCursor = cursor;
  }

  /** Appends one batch with the outputs of the inputs at hand, and returns whether it advanced. */
  private boolean appendOutputs(BusProducer current) {
    long inputCount = inputs.getRecordCount();
    long startOffset = nextInputOffset;
    while (nextInputOffset < inputCount && getOutputCount(nextInputOffset) == 0) {
      nextInputOffset++;
    }
    long cursor = nextInputOffset;
    long endOffset = Math.min(inputCount, nextInputOffset + MAX_SPAN);
    int batchBytes = 0;
    for (; cursor < endOffset && batchBytes < TARGET_BATCH_BYTES; cursor++) {
      for (int number = 1, count = getOutputCount(cursor); number <= count; number++) {
        long id = RecordId.encodeOutput(inputs.getRecordId(cursor), number);
        batchBytes += stream.payloads().writePayload(id, payloadBuffer).remaining();
        current.addBatchRecord(payloadBuffer);
      }
    }
    if (batchBytes > 0
        && current.tryAppendBatch(cursor, cursor << SPAN_BITS | (cursor - nextInputOffset))) {
      nextInputOffset = cursor;
      sentCursor = cursor;
    }
    return nextInputOffset > startOffset;
  }

  private int getOutputCount(long inputOffset) {
    long id = inputs.getRecordId(inputOffset);
    return RecordId.isOrder(id) ? stream.payloads().getOutputCount(id) : 0;
  }
}
