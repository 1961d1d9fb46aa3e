package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.node.SharedRead;
import io.orderbus.protocol.message.ClientCommands.ListQuotas;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.ObserveCluster;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.ClusterObserved;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers a client's {@link DescribeCluster} from this broker's copy of the metadata, after a
 * linearizable read that concurrent clients share. So the controllers send only what has changed.
 */
final class ClusterReads {
  private final ClusterMetadata metadata;

  /** The metadata alone misses the failures that the leader cannot commit. */
  private final SharedRead<Result> observations;

  ClusterReads(BrokerContext broker) {
    this.metadata = broker.metadata();
    this.observations =
        new SharedRead<>(
            callback ->
                broker.controllers().call(new ObserveCluster(metadata.getVersion()), callback),
            Result.Failure.class::isInstance);
  }

  /** Returns about how many streams and nodes the answer to {@code command} has. */
  int countItems(DescribeCluster command) {
    if (!command.streamName().isEmpty() || command.baseVersion() >= metadata.getVersion()) {
      return 0;
    }
    return command.maxStreamCount() > 0
        ? metadata.getNodes().size()
            + Math.min(command.maxStreamCount(), metadata.getStreams().size())
        : countAllItems();
  }

  int countAllItems() {
    return metadata.getNodes().size()
        + metadata.getStreams().size()
        + metadata.getDeletedStreams().size();
  }

  void describeCluster(DescribeCluster command, Consumer<Result> callback) {
    observations.readValue(
        result ->
            callback.accept(
                result instanceof ClusterObserved(ClusterDescribed read, List<String> downNodeIds)
                    ? new ClusterObserved(
                            new ClusterDescribed(
                                read.leaderControllerId(), selectMetadata(command)),
                            downNodeIds)
                        .toDescription()
                    : result));
  }

  void listQuotas(ListQuotas command, Consumer<Result> callback) {
    readLinearizably(() -> selectQuotas(command), callback);
  }

  /** Passes on the result of {@code read} once the metadata is current, or else the failure. */
  void readLinearizably(Supplier<Result> read, Consumer<Result> callback) {
    observations.readValue(
        result -> callback.accept(result instanceof ClusterObserved ? read.get() : result));
  }

  private Result selectQuotas(ListQuotas command) {
    Stream<ClientQuota> quotas =
        command.clientName().isEmpty()
            ? metadata.getQuotas().listChanges(/* baseVersion= */ 0).stream()
            : metadata.getQuotas().findQuota(command.clientName()).stream();
    return new Result.QuotasListed(
        metadata.getVersion(), quotas.filter(quota -> !quota.isRemoved()).toList());
  }

  private MetadataUpdate selectMetadata(DescribeCluster command) {
    if (!command.streamName().isEmpty()) {
      Optional<StreamMetadata> stream = metadata.findStream(command.streamName());
      return createPart(
          stream.flatMap(found -> metadata.findNode(found.ownerId())).stream().toList(),
          stream.stream().toList());
    }
    return command.maxStreamCount() > 0
        ? createPart(
            List.copyOf(metadata.getNodes()),
            metadata.listStreamsAfter(command.afterStreamId(), command.maxStreamCount()))
        : metadata.createUpdate(command.baseVersion());
  }

  private MetadataUpdate createPart(List<NodeMetadata> nodes, List<StreamMetadata> streams) {
    return new MetadataUpdate(0, metadata.getVersion(), nodes, streams, metadata.getFeatureLevel());
  }
}
