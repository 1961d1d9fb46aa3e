package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.ClientCommand;
import io.orderbus.protocol.message.Command.QuotaChange;
import java.util.List;

/** The {@link Command}s about clients and their quotas. */
public final class ClientCommands {
  private ClientCommands() {}

  /** Replaces both rates of a client's quota. A rate of 0 sets no limit. */
  @Since(4)
  @TypeId(210)
  public record SetQuota(
      long baseVersion, String clientName, long appendBytesPerSecond, long replayBytesPerSecond)
      implements QuotaChange {}

  /**
   * A linearizable read. Result: {@link Result.QuotasListed}.
   *
   * @param clientName unless empty, selects only that client's quota
   */
  @Since(4)
  @TypeId(211)
  public record ListQuotas(String clientName) implements ClientCommand {}

  /**
   * Lists the clients of {@code brokerId}, to which any other broker forwards it. Result: {@link
   * Result.ClientsListed}, ordered by name and host, from {@code firstName} and {@code firstHost}
   * on.
   */
  @Since(4)
  @TypeId(212)
  public record ListClients(String brokerId, String firstName, String firstHost)
      implements ClientCommand {
    /** The most clients in one result. A full one needs a further request. */
    public static final int PAGE_SIZE = 256;
  }

  /**
   * Closes a client's connections to {@code brokerId}, to which any other broker forwards it,
   * except the one that carries this command. Result: {@link Result.ClientDisconnected}.
   *
   * @param host unless empty, selects only the connections from that address
   */
  @Since(4)
  @TypeId(213)
  public record DisconnectClient(String brokerId, String clientName, String host)
      implements ClientCommand {}

  /**
   * Broker to every other broker: what its clients have used of their quotas since its last report.
   * It is never repeated. Result: {@link Result.Done}.
   */
  @Since(4)
  @TypeId(214)
  public record ChargeQuotas(List<QuotaCharge> charges) implements ClientCommand {}

  /** The bytes that one client name has used at one broker. */
  public record QuotaCharge(String clientName, long appendBytes, long replayBytes) {}
}
