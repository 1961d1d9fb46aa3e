package io.orderbus.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Administration. Thread-safe. Every method needs a quorum of controllers, and fails like the
 * requests of {@link OrderbusClient}.
 */
public interface Admin {
  /** Creates a stream, or fails with {@code STREAM_EXISTS}. It can be opened at once. */
  void createStream(String streamName);

  CompletableFuture<Void> createStreamAsync(String streamName);

  /** Returns all streams, ordered by name. */
  List<StreamDescription> listStreams();

  CompletableFuture<List<StreamDescription>> listStreamsAsync();

  /** Returns one stream, or fails with {@code STREAM_NOT_FOUND}. */
  StreamDescription describeStream(String streamName);

  CompletableFuture<StreamDescription> describeStreamAsync(String streamName);

  ClusterDescription describeCluster();

  CompletableFuture<ClusterDescription> describeClusterAsync();
}
