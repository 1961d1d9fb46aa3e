package io.orderbus.client.internal;

import io.orderbus.client.ProducerEvent;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.ProducerState;
import java.util.List;

/** Turns the entries that open and close producers into events. */
public final class ProducerEvents {
  private ProducerEvents() {}

  /**
   * Returns the events of {@code entry}: two for an open that fences an epoch.
   *
   * @throws MalformedDataException if its body is invalid
   */
  public static List<ProducerEvent> decodeEvents(Entry entry) {
    if (entry.getType() != EntryType.PRODUCER_OPENED
        && entry.getType() != EntryType.PRODUCER_CLOSED) {
      return List.of();
    }
    ProducerState state = ProducerState.CODEC.decode(entry.getBody());
    if (state.closeReason() != CloseReason.FENCED) {
      return List.of(createEvent(entry, toType(state.closeReason()), state, 0));
    }
    if (state.epochs().size() < 2) {
      throw new MalformedDataException(
          "entry index=%d lacks the epoch that it fences".formatted(entry.getIndex()));
    }
    return List.of(
        createEvent(entry, ProducerEvent.Type.FENCED, state, 1),
        createEvent(entry, ProducerEvent.Type.OPENED, state, 0));
  }

  private static ProducerEvent createEvent(
      Entry entry, ProducerEvent.Type type, ProducerState state, int epochIndex) {
    EpochSummary epoch = state.epochs().get(epochIndex);
    return new ProducerEvent(
        entry.getBaseOffset(),
        2 * entry.getIndex() + (type == ProducerEvent.Type.OPENED ? 1 : 0),
        entry.getTimestampMicros(),
        type,
        state.name(),
        epoch.producerEpoch(),
        epoch.lastSequence(),
        state.isInterrupted());
  }

  private static ProducerEvent.Type toType(CloseReason reason) {
    return switch (reason) {
      case NONE -> ProducerEvent.Type.OPENED;
      case CLOSED -> ProducerEvent.Type.CLOSED;
      case FENCED -> ProducerEvent.Type.FENCED;
      case SESSION_TIMEOUT -> ProducerEvent.Type.SESSION_TIMEOUT;
      case WRITE_TIMEOUT -> ProducerEvent.Type.WRITE_TIMEOUT;
      case OUTCOME_QUERY -> ProducerEvent.Type.OUTCOME_QUERY;
      case RESTORE -> ProducerEvent.Type.RESTORE;
      case EVICTED -> ProducerEvent.Type.EVICTED;
    };
  }
}
