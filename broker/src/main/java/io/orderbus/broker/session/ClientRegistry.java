package io.orderbus.broker.session;

import io.orderbus.protocol.message.ClientCommands.ChargeQuotas;
import io.orderbus.protocol.message.ClientCommands.ListClients;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.transport.ClientMemoryBudget;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** A broker's clients by name and host, with their quotas. */
public final class ClientRegistry {
  private static final long RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The estimated heap of all sessions and subscriptions: a quarter of the default heap. */
  private static final long MAX_SESSION_HEAP_BYTES = 1L << 30;

  private record RankedClient(long rank, ConnectedClient client) {}

  private final EventLoop eventLoop;
  private final LongSupplier clusterTimeMicros;
  private final QuotaAccounts accounts;
  private final NavigableMap<ClientKey, ConnectedClient> clients = new TreeMap<>(ClientKey.ORDER);
  private final ClientMemoryBudget sessionHeap = new ClientMemoryBudget(MAX_SESSION_HEAP_BYTES);
  private long rateSampleNanos;

  /** {@code broadcaster} sends a command to all other brokers. */
  public ClientRegistry(
      EventLoop eventLoop, LongSupplier clusterTimeMicros, Consumer<ChargeQuotas> broadcaster) {
    this.eventLoop = eventLoop;
    this.clusterTimeMicros = clusterTimeMicros;
    this.accounts = new QuotaAccounts(eventLoop, broadcaster, this::announceAccount);
    this.rateSampleNanos = eventLoop.getTimeNanos();
  }

  /**
   * Serves {@code connection}. {@code streams} returns the stream of an id that is in the metadata.
   * Subscriptions get entries only while {@code mayDeliver}.
   */
  public ClientConnection addConnection(
      Connection connection,
      IntFunction<Optional<ServedStream>> streams,
      BooleanSupplier mayDeliver) {
    ConnectedClient client =
        clients.computeIfAbsent(
            new ClientKey(connection.getPeer().nodeId(), connection.getPeerHost()),
            key -> new ConnectedClient(key, accounts.findAccount(key.name())));
    ClientConnection added =
        new ClientConnection(connection, client, eventLoop, streams, mayDeliver, sessionHeap);
    client.getConnections().add(added);
    return added;
  }

  /** Ends all sessions and subscriptions of {@code connection}, after it has closed. */
  public void removeConnection(ClientConnection connection) {
    connection.handleClose();
    ConnectedClient client = connection.getClient();
    client.getConnections().remove(connection);
    if (client.getConnections().isEmpty()) {
      clients.remove(client.getKey());
    }
  }

  public void putQuota(ClientQuota quota) {
    announceAccount(
        accounts.putQuota(quota, /* hasClients= */ !getClients(quota.clientName()).isEmpty()));
  }

  public void applyRemoteCharges(ChargeQuotas report) {
    accounts.applyRemoteCharges(report);
  }

  public void handleTick() {
    long elapsedNanos = eventLoop.getTimeNanos() - rateSampleNanos;
    if (elapsedNanos >= RATE_INTERVAL_NANOS) {
      rateSampleNanos += elapsedNanos;
      clients.values().forEach(client -> client.updateRates(elapsedNanos));
    }
  }

  /** Returns one page of the clients. */
  public List<ClientStatistics> listClients(ListClients command) {
    long nowMicros = clusterTimeMicros.getAsLong();
    return clients
        .tailMap(new ClientKey(command.firstName(), command.firstHost()))
        .values()
        .stream()
        .limit(ListClients.PAGE_SIZE)
        .map(client -> client.collectStatistics(nowMicros))
        .toList();
  }

  /** Returns those at their quota first, and then those with the most traffic. */
  public List<ClientStatistics> listBusiestClients(int maxCount) {
    long nowMicros = clusterTimeMicros.getAsLong();
    return clients.values().stream()
        .map(client -> new RankedClient(client.computeRank(), client))
        .sorted(Comparator.comparingLong(RankedClient::rank).reversed())
        .limit(maxCount)
        .map(ranked -> ranked.client.collectStatistics(nowMicros))
        .toList();
  }

  /**
   * Returns the connections of {@code clientName} from {@code host}, or from all if that is empty.
   */
  public List<Connection> listConnections(String clientName, String host) {
    return getClients(clientName).stream()
        .filter(client -> host.isEmpty() || client.getKey().host().equals(host))
        .flatMap(client -> client.getConnections().stream())
        .map(ClientConnection::getConnection)
        .toList();
  }

  private void announceAccount(QuotaAccount account) {
    getClients(account.getClientName()).forEach(client -> client.announceAccount(account));
  }

  private Collection<ConnectedClient> getClients(String clientName) {
    return clients
        .subMap(new ClientKey(clientName, ""), new ClientKey(clientName + '\0', ""))
        .values();
  }
}
