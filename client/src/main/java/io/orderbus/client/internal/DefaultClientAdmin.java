package io.orderbus.client.internal;

import io.orderbus.client.ClientAdmin;
import io.orderbus.client.Quota;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands.DisconnectClient;
import io.orderbus.protocol.message.ClientCommands.ListQuotas;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.QuotasListed;
import io.orderbus.protocol.metadata.ClientQuota;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** The {@link ClientAdmin}. Thread-safe. */
final class DefaultClientAdmin implements ClientAdmin {
  private final ClientContext context;
  private final OperationRunner operations;

  DefaultClientAdmin(ClientContext context) {
    this.context = context;
    this.operations = context.getOperations();
  }

  @Override
  public Listing listClients() {
    return operations.awaitResult(this::listClientsAsync);
  }

  @Override
  public CompletableFuture<Listing> listClientsAsync() {
    ClientListing listing = new ClientListing();
    return operations.submit(
        operation ->
            BrokerSurvey.start(
                context,
                operation,
                listing::readBroker,
                brokerIds ->
                    operation.complete(new Listing(listing.describeClients(), brokerIds))));
  }

  @Override
  public Disconnection disconnectClient(String clientName, String address) {
    return operations.awaitResult(() -> disconnectClientAsync(clientName, address));
  }

  @Override
  public CompletableFuture<Disconnection> disconnectClientAsync(String clientName, String address) {
    if (!clientName.isEmpty()) {
      Limits.checkName("client name", clientName);
    }
    AtomicInteger connectionCount = new AtomicInteger();
    return operations.submit(
        operation ->
            BrokerSurvey.start(
                context,
                operation,
                (survey, brokerId) ->
                    survey.callBroker(
                        brokerId,
                        new DisconnectClient(brokerId, clientName, address),
                        Result.ClientDisconnected.class,
                        result -> connectionCount.addAndGet(result.connectionCount())),
                brokerIds ->
                    operation.complete(new Disconnection(connectionCount.get(), brokerIds))));
  }

  @Override
  public List<Quota> listQuotas() {
    return operations.awaitResult(this::listQuotasAsync);
  }

  @Override
  public CompletableFuture<List<Quota>> listQuotasAsync() {
    return readQuotas(
        /* clientName= */ "",
        (operation, listed) ->
            operation.complete(listed.quotas().stream().map(DefaultClientAdmin::toQuota).toList()));
  }

  @Override
  public Quota setQuota(
      String clientName, OptionalLong appendBytesPerSecond, OptionalLong replayBytesPerSecond) {
    return operations.awaitResult(
        () -> setQuotaAsync(clientName, appendBytesPerSecond, replayBytesPerSecond));
  }

  @Override
  public CompletableFuture<Quota> setQuotaAsync(
      String clientName, OptionalLong appendBytesPerSecond, OptionalLong replayBytesPerSecond) {
    Limits.checkName("client name", clientName);
    appendBytesPerSecond.ifPresent(Limits::checkQuota);
    replayBytesPerSecond.ifPresent(Limits::checkQuota);
    return readQuotas(
        clientName,
        (operation, listed) -> {
          Quota current =
              listed.quotas().isEmpty()
                  ? new Quota(clientName, Quota.NONE, Quota.NONE)
                  : toQuota(listed.quotas().get(0));
          Quota changed =
              new Quota(
                  clientName,
                  appendBytesPerSecond.orElse(current.appendBytesPerSecond()),
                  replayBytesPerSecond.orElse(current.replayBytesPerSecond()));
          storeQuota(operation, listed.metadataVersion(), changed, changed);
        });
  }

  @Override
  public boolean removeQuota(String clientName) {
    return operations.awaitResult(() -> removeQuotaAsync(clientName));
  }

  @Override
  public CompletableFuture<Boolean> removeQuotaAsync(String clientName) {
    Limits.checkName("client name", clientName);
    return readQuotas(
        clientName,
        (operation, listed) -> {
          if (listed.quotas().isEmpty()) {
            operation.complete(false);
          } else {
            Quota none = new Quota(clientName, Quota.NONE, Quota.NONE);
            storeQuota(operation, listed.metadataVersion(), none, true);
          }
        });
  }

  private <T> CompletableFuture<T> readQuotas(
      String clientName, BiConsumer<Operation<T>, QuotasListed> action) {
    return operations.submit(
        operation ->
            operation.call(
                context.getBrokers()::getBrokers,
                new ListQuotas(clientName),
                QuotasListed.class,
                listed -> action.accept(operation, listed)));
  }

  private <T> void storeQuota(Operation<T> operation, long baseVersion, Quota quota, T result) {
    operation.call(
        context.getBrokers()::getBrokers,
        new SetQuota(
            baseVersion,
            quota.clientName(),
            quota.appendBytesPerSecond(),
            quota.replayBytesPerSecond()),
        Result.Done.class,
        done -> operation.complete(result));
  }

  private static Quota toQuota(ClientQuota quota) {
    return new Quota(
        quota.clientName(), quota.appendBytesPerSecond(), quota.replayBytesPerSecond());
  }
}
