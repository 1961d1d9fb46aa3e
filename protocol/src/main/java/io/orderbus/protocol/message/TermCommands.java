package io.orderbus.protocol.message;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.TermCommand;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.Origin;
import java.util.List;

/** The {@link Command}s that change which of two clusters is the primary. */
public final class TermCommands {
  private TermCommands() {}

  /**
   * Makes a cluster that takes no appends a primary. Its streams take appends once each has ended
   * its generation. A broker refuses it while the primary answers.
   */
  @Since(4)
  @TypeId(244)
  public record PromoteStandby(long baseVersion) implements TermCommand {}

  /** From a broker with the key {@code primary}: makes an unused cluster a standby. */
  @Since(4)
  @TypeId(248)
  public record JoinPrimary(long primaryIncarnation, ClusterTerm primaryTerm)
      implements TermCommand {}

  /**
   * From a broker of either cluster: states a committed term of the other one. The receiver yields
   * to it, follows it, or resumes after a cancelled switchover.
   *
   * @param peerAddresses the other cluster's brokers
   */
  @Since(4)
  @TypeId(249)
  public record ReportPeerTerm(
      long peerIncarnation, ClusterTerm peerTerm, List<Address> peerAddresses)
      implements TermCommand {}

  /**
   * From a standby's broker to its primary: ends the appends of the term {@code termNumber}, and
   * offers the next term to that standby.
   */
  @Since(4)
  @TypeId(250)
  public record StartHandover(
      long termNumber, long standbyIncarnation, List<Address> standbyAddresses)
      implements TermCommand {}

  /**
   * From a standby's broker: accepts the primary's {@code offer}, or else cancels it. The first
   * such command decides. An acceptance requires that each stream has confirmed the handover.
   *
   * @param streamCount the number of the primary's streams
   */
  @Since(4)
  @TypeId(251)
  public record EndHandover(ClusterTerm offer, int streamCount, boolean isAccepted)
      implements TermCommand {}

  /**
   * From a fenced cluster's broker: orders the {@code cuts}, and makes the cluster a standby with
   * the peer's {@code historyId} once they are complete. Requires the term {@code termNumber}.
   */
  @Since(4)
  @TypeId(254)
  public record AdvanceFailback(long termNumber, long historyId, List<Cut> cuts)
      implements TermCommand {
    /** A stream's new origins. Without any, the peer lacks the stream, so it is deleted. */
    public record Cut(int streamId, List<Origin> origins) {}
  }
}
