package io.orderbus.client.internal.snapshot;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** What snapshots need from the rest of the client. Thread-safe. */
public interface ClientServices {
  /** A stream's id, and its brokers, best first. */
  record StreamBrokers(int streamId, List<Address> addresses) {}

  /** The names of a producer instance, and the last epoch that it has opened. */
  record ProducerIdentity(String streamName, String producerName, long producerEpoch) {}

  /** Throws {@link IllegalArgumentException} unless this client has opened {@code producer}. */
  ProducerIdentity identifyProducer(Producer producer);

  /**
   * Runs {@code action} on the event loop. The future fails with an {@link OrderbusException}, also
   * when the client closes.
   */
  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> action);

  /** The same, after a lookup of {@code streamName}. */
  <T> CompletableFuture<T> submitToStream(
      String streamName, Function<StreamBrokers, CompletableFuture<T>> action);

  /**
   * Starts an operation and returns its result, or throws its exception. Not for the event loop.
   */
  <T> T awaitResult(Supplier<CompletableFuture<T>> starter);

  /** Returns the exception for a failure, or for a result of an unexpected type. */
  OrderbusException toException(Result result);
}
