package io.orderbus.benchmark.kafka;

import io.orderbus.benchmark.PeerSystem;
import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.ClusterState.StreamState;
import io.orderbus.rig.system.SystemUnderTest.ClusterAdmin;
import io.orderbus.rig.workload.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/** Creates topics and finds their leaders. Not thread-safe. */
final class KafkaAdmin implements ClusterAdmin {
  private final Admin admin;
  private final List<String> topics = new ArrayList<>();

  KafkaAdmin(String bootstrap) {
    admin =
        Admin.create(
            Map.of(
                "bootstrap.servers", bootstrap,
                "request.timeout.ms", 1000,
                "default.api.timeout.ms", 1000));
  }

  /** The leader of stream i starts in zone i mod 3, beside its matcher. */
  @Override
  public boolean tryCreateStream(String streamName) {
    List<Integer> replicas =
        Arrays.stream(Zone.values()).map(zone -> zone.plus(topics.size()).ordinal()).toList();
    try {
      waitFor(admin.createTopics(List.of(new NewTopic(streamName, Map.of(0, replicas)))).all());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throwUnlessRetriable(e);
        return false;
      }
    }
    if (!topics.contains(streamName)) {
      topics.add(streamName);
    }
    return true;
  }

  @Override
  public Optional<ClusterState> tryGetState() {
    try {
      boolean isHealthy = waitFor(admin.describeCluster().nodes()).size() == Zone.values().length;
      Map<String, StreamState> streams = new HashMap<>();
      for (TopicDescription topic :
          waitFor(admin.describeTopics(topics).allTopicNames()).values()) {
        TopicPartitionInfo partition = topic.partitions().getFirst();
        List<String> replicas =
            partition.isr().stream().map(node -> PeerSystem.getNodeName(node.id())).toList();
        isHealthy &= replicas.size() == Zone.values().length;
        if (partition.leader() != null && partition.leader().id() >= 0) {
          String leader = PeerSystem.getNodeName(partition.leader().id());
          streams.put(topic.name(), new StreamState(leader, replicas));
        }
      }
      return Optional.of(new ClusterState(null, streams, isHealthy));
    } catch (CompletionException e) {
      throwUnlessRetriable(e);
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static <T> T waitFor(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private static void throwUnlessRetriable(CompletionException exception) {
    if (!(exception.getCause() instanceof RetriableException)) {
      throw exception;
    }
  }
}
