package io.orderbus.broker.role;

import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.Command.ListBatches;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.Result;
import java.util.function.Consumer;

/** A broker's part in one epoch of one stream. A new epoch gets a new instance. */
public interface StreamRole {
  /** Receives the events of a role that concern the stream's clients. */
  interface Listener {
    void handleAvailabilityChange(Availability availability);

    int getReaderCount();

    /** The owner dropped a batch of {@code producerEpoch} that was forwarded to it. */
    void handleAppendRefused(long producerEpoch);
  }

  /**
   * Orders or forwards the current, verified batch of {@code batch}. Returns false if it was
   * dropped for lack of capacity.
   */
  boolean append(BatchReader batch);

  /** Restarts the session timeout of {@code producerEpoch}, or forwards the heartbeat. */
  void handleProducerHeartbeat(long producerEpoch);

  /** Executes or forwards {@code command}. Calls {@code callback} at most once. */
  void execute(StreamCommand command, Consumer<Result> callback);

  /**
   * Asks the owner for batches that this broker has skipped. Returns false if there is no other
   * broker to ask. Otherwise {@code callback} runs once, in a later task.
   */
  default boolean tryListBatches(ListBatches request, Consumer<Result> callback) {
    return false;
  }

  /** Handles a target's notice about any segment of the stream. */
  void handleSynced(Target target, long segmentId, long syncedIndex);

  /** Repeats what {@code target} has forgotten or missed with its previous connection. */
  void handleTargetConnect(Target target);

  /** Re-evaluates timers, metadata and target health. {@link StreamTimer} says when it runs. */
  void update();

  /** Returns whether the log is too far behind the owner's to serve tail reads. */
  default boolean isLagging() {
    return false;
  }

  /** Stops all activity, and discards the log's uncommitted entries. */
  void close();
}
