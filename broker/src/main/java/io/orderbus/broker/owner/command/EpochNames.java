package io.orderbus.broker.owner.command;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The producers' names in the rows that searches have recently decoded, by epoch. A replay asks for
 * most epochs of a checkpoint, and each decoding of it would occupy the owner's loop.
 */
final class EpochNames {
  /** Twice the epochs that a checkpoint can list. */
  private static final int MAX_EPOCH_COUNT = 8 * Limits.MAX_PRODUCERS_PER_STREAM;

  /** A stream without a replay holds no names. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop eventLoop;
  private Map<Long, String> namesByEpoch = new HashMap<>();
  private Cancellable expiryTimer = Cancellable.NONE;

  EpochNames(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  Optional<String> findName(long producerEpoch) {
    return Optional.ofNullable(namesByEpoch.get(producerEpoch));
  }

  /** Afterwards, {@link #findName} finds every epoch of {@code rows}. */
  void addRows(List<ProducerState> rows) {
    if (namesByEpoch.isEmpty() || namesByEpoch.size() > MAX_EPOCH_COUNT) {
      clear();
      expiryTimer = eventLoop.schedule(EXPIRY_NANOS, this::clear);
    }
    for (ProducerState row : rows) {
      row.epochs().forEach(epoch -> namesByEpoch.put(epoch.producerEpoch(), row.name()));
    }
  }

  void clear() {
    expiryTimer.cancel();
    namesByEpoch = new HashMap<>();
  }
}
