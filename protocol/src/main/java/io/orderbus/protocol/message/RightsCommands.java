package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.ClientCommand;
import io.orderbus.protocol.message.Command.RightsChange;
import io.orderbus.protocol.metadata.RightsTable;

/** The {@link Command}s about the rights that the cluster stores. */
public final class RightsCommands {
  private RightsCommands() {}

  /**
   * Merges {@code rights}, whose version is ignored, into the cluster's. A broker refuses it if its
   * sender would lose the right to send it, or if its time is after both the cluster time and the
   * millisecond that follows the stored grants.
   */
  @Since(5)
  @TypeId(121)
  public record StoreRights(long baseVersion, RightsTable rights) implements RightsChange {}

  /**
   * Result: {@link Result.RightsRead}.
   *
   * @param knownFingerprint the result omits a table with this fingerprint, which is its version
   *     plus 31 times the sum of its nonce and 2^32 times its number of revocations
   * @param allowsStale if false, it is a linearizable read. Otherwise a broker answers another at
   *     once, and a client after it has asked a controller quorum or targets in two zones.
   * @param enforcedVersion the version with which a broker authorizes what it forwards on this
   *     connection from now on. The result omits an older table. A client sends -1.
   */
  @Since(5)
  @TypeId(122)
  public record ReadRights(
      long knownFingerprint,
      boolean allowsStale,
      @Since(value = 6, fallback = "-1") long enforcedVersion)
      implements ClientCommand {
    public static final long NO_VERSION = -1;
  }

  /**
   * Makes {@code brokerId}, to which any other broker forwards it, fetch the rights from the other
   * brokers if it lacks {@code version}. Result: {@link Result.Done} once it enforces them.
   */
  @Since(5)
  @TypeId(123)
  public record ConfirmRights(String brokerId, long version) implements ClientCommand {}
}
