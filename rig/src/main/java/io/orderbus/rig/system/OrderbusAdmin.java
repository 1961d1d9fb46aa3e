package io.orderbus.rig.system;

import io.orderbus.client.ClusterDescription;
import io.orderbus.client.NodeDescription;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.StreamDescription;
import io.orderbus.rig.bus.ClientSettings;
import io.orderbus.rig.system.ClusterState.StreamState;
import io.orderbus.rig.workload.Zone;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads and changes an orderbus cluster through the public admin API. */
public final class OrderbusAdmin implements SystemUnderTest.ClusterAdmin {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final OrderbusClient client;
  private final int expectedNodeCount;

  /** {@code expectedNodeCount} counts the brokers and the storage targets. */
  public OrderbusAdmin(ClientSettings settings, int expectedNodeCount) {
    this.expectedNodeCount = expectedNodeCount;
    client = settings.createBuilder().requestTimeout(REQUEST_TIMEOUT).build();
  }

  @Override
  public boolean tryCreateStream(String streamName) {
    return tryCreateStreams(List.of(streamName));
  }

  @Override
  public boolean tryCreateStreams(List<String> streamNames) {
    return streamNames.stream().map(client.getAdmin()::createStreamAsync).toList().stream()
        .allMatch(OrderbusAdmin::waitForCreation);
  }

  private static boolean waitForCreation(CompletableFuture<Void> creation) {
    try {
      creation.join();
      return true;
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof OrderbusException cause)) {
        throw e;
      }
      return switch (cause.getCode()) {
        case STREAM_EXISTS -> true;
        case UNAVAILABLE -> false;
        default -> throw cause;
      };
    }
  }

  @Override
  public Optional<ClusterState> tryGetState() {
    return tryDescribeCluster().map(this::convertDescription);
  }

  /** Returns the controllers' description, or nothing while the cluster does not answer. */
  public Optional<ClusterDescription> tryDescribeCluster() {
    try {
      return Optional.of(client.getAdmin().describeCluster());
    } catch (OrderbusException e) {
      if (e.getCode() == Code.UNAVAILABLE) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private ClusterState convertDescription(ClusterDescription cluster) {
    long upNodeCount =
        cluster.nodes().stream().filter(node -> node.status() == NodeDescription.Status.UP).count();
    boolean isHealthy = upNodeCount >= expectedNodeCount;
    Map<String, StreamState> streams = new HashMap<>();
    for (StreamDescription stream : cluster.streams()) {
      isHealthy &= stream.takeoverComplete() && stream.ensemble().size() == Zone.values().length;
      if (!stream.ownerId().isEmpty()) {
        streams.put(stream.name(), new StreamState(stream.ownerId(), stream.ensemble()));
      }
    }
    return new ClusterState(cluster.leaderControllerId(), streams, isHealthy);
  }
}
