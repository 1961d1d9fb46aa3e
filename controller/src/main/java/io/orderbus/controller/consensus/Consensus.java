package io.orderbus.controller.consensus;

import io.orderbus.controller.state.Change;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Replicates lists of changes to the state machines of all controllers, in one order. */
public interface Consensus {
  /** The controller that a {@link Consensus} works for. */
  interface Host {
    /** Sends {@code message} to another controller, or drops it. */
    void sendMessage(String controllerId, ConsensusMessage message);

    /** The state machine or the leader may have changed. Must not call back synchronously. */
    void handleProgress();
  }

  long getAppliedIndex();

  /** Returns the index of the last entry in this controller's log, committed or not. */
  long getLastIndex();

  /** Runs {@code task} once the log so far is synced, which may be within this call. */
  void runWhenSynced(Runnable task);

  void handleMessage(String senderId, ConsensusMessage message);

  /** Handles the count that another controller has given to this run. */
  void handlePeerRunCount(String peerId, long count);

  /** Handles the count that a broker or target has given to this run. */
  void handleNodeRunCount(long count);

  /**
   * Ends this run's part in Raft, records that, and then runs {@code onStopped}.
   *
   * @param zoneWitnessCount this run's count at one broker or target
   */
  void stop(OptionalLong zoneWitnessCount, Runnable onStopped);

  /** Returns the peers whose answers this controller awaits before it takes part in Raft. */
  List<String> getAwaitedIds();

  /** Returns whether this controller has neither an entry nor a snapshot. */
  boolean isLogEmpty();

  /** Continues as if {@code controllerId} had reported that it has lost its disk. */
  void assumeEmptyLog(String controllerId);

  /** Returns the controller that is believed to be the leader, which can be this one. */
  Optional<String> findLeaderId();

  /** Returns whether this controller is the leader and has applied all entries of earlier terms. */
  boolean isLeader();

  /**
   * Appends one entry to the leader's log. {@code callback} later gets true if the entry is
   * applied, or false if this controller has given up on it; in that case it may still commit.
   */
  void replicate(List<Change> changes, Consumer<Boolean> callback);

  /**
   * Passes true to {@code callback} once the state machine has every entry that was committed
   * before this call, or false if this controller cannot prove that it is the leader.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /** Tries to make {@code controllerId} the leader. Ignored while a transfer is running. */
  void transferLeadership(String controllerId);
}
