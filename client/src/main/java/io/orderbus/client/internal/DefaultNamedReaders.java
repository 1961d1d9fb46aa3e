package io.orderbus.client.internal;

import io.orderbus.client.NamedReader;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.ReaderPosition;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ReaderCaller;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Checks the arguments of each call, and starts its requests on the event loop. */
final class DefaultNamedReaders implements NamedReaders {
  private final ClientContext context;
  private final OperationRunner operations;
  private final ReaderCaller caller;

  DefaultNamedReaders(ClientContext context) {
    this(context, ReaderCaller.NONE);
  }

  private DefaultNamedReaders(ClientContext context, ReaderCaller caller) {
    this.caller = caller;
    this.context = context;
    this.operations = context.getOperations();
  }

  @Override
  public List<NamedReader> listReaders(String streamName) {
    return operations.awaitResult(() -> listReadersAsync(streamName));
  }

  @Override
  public CompletableFuture<List<NamedReader>> listReadersAsync(String streamName) {
    return context.submitToStream(streamName, NamedReaderRequests::listReaders);
  }

  @Override
  public void setPosition(String streamName, String readerName, long offset) {
    operations.awaitResult(() -> setPositionAsync(streamName, readerName, offset));
  }

  @Override
  public CompletableFuture<Void> setPositionAsync(
      String streamName, String readerName, long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("offset=%d is negative".formatted(offset));
    }
    return submitChange(
        streamName,
        readerName,
        (operation, requests) ->
            requests.setPosition(requests.createPosition(offset), () -> operation.complete(null)));
  }

  @Override
  public void setPosition(String streamName, String readerName, ReaderPosition position) {
    operations.awaitResult(() -> setPositionAsync(streamName, readerName, position));
  }

  @Override
  public CompletableFuture<Void> setPositionAsync(
      String streamName, String readerName, ReaderPosition position) {
    return submitChange(
        streamName,
        readerName,
        (operation, requests) -> requests.setPosition(position, () -> operation.complete(null)));
  }

  @Override
  public Optional<Instant> compareAndSetPosition(
      String streamName,
      String readerName,
      Optional<NamedReader> expected,
      ReaderPosition position) {
    return operations.awaitResult(
        () -> compareAndSetPositionAsync(streamName, readerName, expected, position));
  }

  @Override
  public CompletableFuture<Optional<Instant>> compareAndSetPositionAsync(
      String streamName,
      String readerName,
      Optional<NamedReader> expected,
      ReaderPosition position) {
    return submitChange(
        streamName,
        readerName,
        (operation, requests) ->
            requests.compareAndSetPosition(expected, position, operation::complete));
  }

  @Override
  public boolean deleteReader(String streamName, String readerName) {
    return operations.awaitResult(() -> deleteReaderAsync(streamName, readerName));
  }

  @Override
  public CompletableFuture<Boolean> deleteReaderAsync(String streamName, String readerName) {
    return submitChange(
        streamName,
        readerName,
        (operation, requests) -> requests.deleteReader(operation::complete));
  }

  @Override
  public NamedReaders forKafkaClient(String clientName) {
    return new DefaultNamedReaders(
        context, new ReaderCaller("", false, Limits.checkName("client name", clientName)));
  }

  /** A claim names the route's generation, so a cached route may not do. */
  private <T> CompletableFuture<T> submitChange(
      String streamName, String readerName, BiConsumer<Operation<T>, NamedReaderRequests> action) {
    Limits.checkName("stream name", streamName);
    Limits.checkName("reader name", readerName);
    return operations.submit(
        operation ->
            context
                .getRoutes()
                .lookUpRoute(
                    streamName,
                    /* allowsStale= */ false,
                    operation,
                    route ->
                        action.accept(
                            operation,
                            new NamedReaderRequests(
                                context, operation, route, readerName, caller))));
  }
}
