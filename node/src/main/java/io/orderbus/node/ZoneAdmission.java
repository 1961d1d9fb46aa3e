package io.orderbus.node;

import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Role;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a run of a broker or target may register with its zone. The controllers enforce
 * the rule, and a node applies it to itself to report why it is refused.
 */
public final class ZoneAdmission implements NodeProblems.Source {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneAdmission.class);

  private final ClusterMetadata metadata;
  private final NodeInfo self;
  private boolean refused;

  public ZoneAdmission(ClusterMetadata metadata, NodeInfo self) {
    this.metadata = metadata;
    this.self = self;
  }

  /** Returns why {@code run} cannot register. A registered node can always keep its zone. */
  public static Optional<String> findRefusal(ClusterMetadata metadata, NodeInfo run) {
    NodeInfo registered = metadata.findNode(run.nodeId()).map(NodeMetadata::info).orElse(null);
    if (registered != null && registered.zone().equals(run.zone())) {
      return Optional.empty();
    }
    if (registered != null && registered.role() == Role.STORAGE) {
      return Optional.of(
          "refused: it has zone=%s, and is registered in zone %s."
              .formatted(run.zone(), registered.zone()));
    }
    Set<String> zones =
        metadata.getZones().isEmpty() ? metadata.getNodeZones() : metadata.getZones();
    return zones.contains(run.zone()) || zones.size() < NodeConfig.CONTROLLER_COUNT
        ? Optional.empty()
        : Optional.of(
            "refused: it has zone=%s, and the cluster's zones are %s."
                .formatted(run.zone(), zones));
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    Optional<String> refusal = findRefusal(metadata, self);
    if (refusal.isPresent()) {
      if (!refused) {
        LOG.error("Node {} is {}", self.nodeId(), refusal.get());
      }
      sink.accept(
          ReportedProblem.ofNode(
              Kind.WRONG_ZONE,
              refusal.get(),
              "Correct its zone, and restart it. If a target has moved to another of the zones, run: orderbus node remove NODE"));
    }
    refused = refusal.isPresent();
  }
}
