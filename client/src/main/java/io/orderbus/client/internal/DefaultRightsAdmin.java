package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.RightsAdmin;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.RightsRead;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The {@link RightsAdmin}. Thread-safe. */
final class DefaultRightsAdmin implements RightsAdmin {
  private static final ReadRights FULL_READ =
      new ReadRights(/* knownFingerprint= */ 0, /* allowsStale= */ false, ReadRights.NO_VERSION);

  private final ClientContext context;
  private final OperationRunner operations;

  // All that the polls have returned, merged. Only the event loop uses these.
  private RightsTable polledTable = RightsTable.NONE;
  private long polledFingerprint;
  private Rights polledRights = toRights(RightsTable.NONE);

  DefaultRightsAdmin(ClientContext context) {
    this.context = context;
    this.operations = context.getOperations();
  }

  @Override
  public Rights getRights() {
    return operations.awaitResult(this::getRightsAsync);
  }

  @Override
  public CompletableFuture<Rights> getRightsAsync() {
    return operations.submit(
        operation -> readRights(operation, read -> operation.complete(toRights(read.rights()))));
  }

  @Override
  public CompletableFuture<Rights> pollRightsAsync() {
    return operations.submit(
        operation ->
            operation.call(
                this::listBrokers,
                new ReadRights(polledFingerprint, /* allowsStale= */ true, ReadRights.NO_VERSION),
                result -> completePoll(operation, result)));
  }

  @Override
  public Confirmation replaceRights(List<Grants> clients) {
    return operations.awaitResult(() -> replaceRightsAsync(clients));
  }

  @Override
  public CompletableFuture<Confirmation> replaceRightsAsync(List<Grants> clients) {
    List<ClientGrants> grants = clients.stream().map(DefaultRightsAdmin::toClientGrants).toList();
    new RightsTable(new RightsTable.Grants(0, 0, grants), List.of(), 0).checkLimits();
    return changeRights(
        read -> {
          long timeMillis =
              Math.max(read.rights().grants().changeTimeMillis() + 1, read.timeMillis());
          long nonce = context.getEventLoop().getRandom().nextLong();
          return new RightsTable(new RightsTable.Grants(timeMillis, nonce, grants), List.of(), 0);
        });
  }

  @Override
  public Confirmation revokeCertificates(List<Certificate> certificates) {
    return operations.awaitResult(() -> revokeCertificatesAsync(certificates));
  }

  @Override
  public CompletableFuture<Confirmation> revokeCertificatesAsync(List<Certificate> certificates) {
    List<Revocation> revocations =
        certificates.stream()
            .map(each -> new Revocation(each.clientName(), each.serialNumber()))
            .toList();
    var change = new RightsTable(RightsTable.Grants.NONE, revocations, 0);
    change.checkLimits();
    return changeRights(read -> change);
  }

  @Override
  public Confirmation forgetPeerCluster(String id) {
    return operations.awaitResult(() -> forgetPeerClusterAsync(id));
  }

  @Override
  public CompletableFuture<Confirmation> forgetPeerClusterAsync(String id) {
    return operations.submitToCluster(
        operation ->
            readRights(
                operation,
                read ->
                    read.rights().peers().stream()
                        .filter(peer -> Incarnation.format(peer.incarnation()).equals(id))
                        .map(
                            peer ->
                                new RightsTable.PeerCluster(
                                    peer.incarnation(), peer.revision() + 1, List.of()))
                        .findAny()
                        .ifPresentOrElse(
                            peer -> storeChange(operation, read, RightsTable.ofPeer(peer)),
                            () ->
                                operation.fail(
                                    Code.PRECONDITION_FAILED,
                                    "the cluster has no peer with id=" + id))));
  }

  private void completePoll(Operation<Rights> operation, Result result) {
    if (result instanceof RightsRead read) {
      if (read.rights().version() > 0) {
        polledFingerprint = read.rights().computeFingerprint();
        polledTable = polledTable.merge(read.rights(), read.rights().version());
        polledRights = toRights(polledTable);
      }
      operation.complete(polledRights);
    } else {
      operation.fail(result);
    }
  }

  /** Merges the table that {@code createChange} returns for the current one. */
  private CompletableFuture<Confirmation> changeRights(
      Function<RightsRead, RightsTable> createChange) {
    return operations.submitToCluster(
        operation ->
            readRights(
                operation,
                read -> {
                  if (read.featureLevel() < RightsTable.FEATURE_LEVEL) {
                    operation.fail(
                        Result.Failure.createLevelTooLow(
                            "stored rights", RightsTable.FEATURE_LEVEL));
                    return;
                  }
                  storeChange(operation, read, createChange.apply(read));
                }));
  }

  private void storeChange(Operation<Confirmation> operation, RightsRead read, RightsTable change) {
    operation.call(
        this::listBrokers,
        new StoreRights(read.metadataVersion(), change),
        Result.Done.class,
        done -> confirmChange(operation, change));
  }

  private void confirmChange(Operation<Confirmation> operation, RightsTable change) {
    readRights(
        operation,
        read -> {
          if (change.grants().isStored() && read.rights().grants().isAfter(change.grants())) {
            operation.fail(
                Code.PRECONDITION_FAILED, "another command has replaced the rights meanwhile");
          } else {
            new RightsConfirmation(context, operation, read).pollNodes();
          }
        });
  }

  private void readRights(Operation<?> operation, Consumer<RightsRead> callback) {
    operation.call(this::listBrokers, FULL_READ, RightsRead.class, callback);
  }

  /** Omits the brokers of a release without stored rights, unless there is no other. */
  private List<BrokerLink> listBrokers() {
    List<BrokerLink> brokers = context.getBrokers().getBrokers();
    List<BrokerLink> capable =
        brokers.stream().filter(broker -> !broker.lacksCommand(FULL_READ)).toList();
    return capable.isEmpty() ? brokers : capable;
  }

  private static ClientGrants toClientGrants(Grants client) {
    return new ClientGrants(
        client.clientName(),
        List.copyOf(client.append()),
        List.copyOf(client.read()),
        List.copyOf(client.administer()),
        client.monitor());
  }

  private static Rights toRights(RightsTable table) {
    return new Rights(
        Optional.of(table.grants())
            .filter(RightsTable.Grants::isStored)
            .map(grants -> Instant.ofEpochMilli(grants.changeTimeMillis())),
        table.grants().clients().stream()
            .map(
                each ->
                    new Grants(
                        each.clientName(),
                        each.append(),
                        each.read(),
                        each.administer(),
                        each.monitor()))
            .toList(),
        table.revocations().stream()
            .map(each -> new Certificate(each.clientName(), each.serialNumber()))
            .toList());
  }
}
