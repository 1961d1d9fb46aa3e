package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.internal.snapshot.ClientServices;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Result;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives the snapshot package the client's operations, routes and producers. Thread-safe. */
final class SnapshotServices implements ClientServices {
  private final OperationRunner operations;
  private final RouteTable routes;

  SnapshotServices(OperationRunner operations, RouteTable routes) {
    this.operations = operations;
    this.routes = routes;
  }

  @Override
  public ProducerIdentity identifyProducer(Producer producer) {
    if (producer instanceof ProducerHandle handle && handle.isOpenedBy(operations)) {
      return handle.getIdentity();
    }
    throw new IllegalArgumentException("the producer was not opened by this client");
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> action) {
    return operations.submit(operation -> forwardResult(action.get(), operation));
  }

  @Override
  public <T> CompletableFuture<T> submitToStream(
      String streamName, Function<StreamBrokers, CompletableFuture<T>> action) {
    Limits.checkName("stream name", streamName);
    return operations.submit(
        operation ->
            routes.lookUpRoute(
                streamName,
                /* allowsStale= */ false,
                operation,
                route -> forwardResult(action.apply(toBrokers(route)), operation)));
  }

  @Override
  public <T> T awaitResult(Supplier<CompletableFuture<T>> starter) {
    // An interrupted thread must still start the abort of its upload.
    operations.checkBlockingAllowed();
    return operations.awaitFuture(starter.get());
  }

  @Override
  public OrderbusException toException(Result result) {
    return Operation.toException(result);
  }

  private static StreamBrokers toBrokers(Route route) {
    return new StreamBrokers(
        route.getStreamId(), route.getBrokers().stream().map(BrokerLink::getAddress).toList());
  }

  private static <T> void forwardResult(CompletableFuture<T> future, Operation<T> operation) {
    future.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            operation.complete(value);
          } else {
            operation.fail(
                failure instanceof CompletionException
                    ? Objects.requireNonNull(failure.getCause())
                    : failure);
          }
        });
  }
}
