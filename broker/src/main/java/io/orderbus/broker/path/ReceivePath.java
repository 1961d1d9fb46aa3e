package io.orderbus.broker.path;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.protocol.message.Command.ProbeLink;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Link;
import io.orderbus.transport.LinkMeter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The connections on which the followers in other zones forward their appends. The path works if
 * the link from one zone does, since the fault of the other can be at its follower's end.
 */
final class ReceivePath implements Path {
  private final BrokerContext broker;
  private final Supplier<List<Link>> getRemoteLinks;
  private final SyncTimeouts timeouts;
  private final Map<Connection, String> zonesByFollower = new LinkedHashMap<>();

  /** When each congested zone was last late. */
  private final Map<String, Long> lateNanosByZone = new TreeMap<>();

  private boolean late;

  /** The highest rate of the links that were last late. */
  private long bytesPerSecond;

  ReceivePath(BrokerContext broker, Supplier<List<Link>> getRemoteLinks) {
    this.broker = broker;
    this.getRemoteLinks = getRemoteLinks;
    this.timeouts = SyncTimeouts.of(broker.config());
  }

  void addFollower(Connection follower) {
    String zone = getZone(follower.getPeer().nodeId());
    if (!zone.equals(broker.self().zone())) {
      zonesByFollower.put(follower, zone);
    }
  }

  void removeFollower(Connection follower) {
    zonesByFollower.remove(follower);
  }

  /** Returns the rate in the opposite direction, at which the followers get entries. */
  double getSendBytesPerSecond() {
    return zonesByFollower.keySet().stream()
        .mapToDouble(follower -> follower.getMeter().getSendBytesPerSecond())
        .sum();
  }

  Set<String> getCongestedZones() {
    return lateNanosByZone.keySet();
  }

  void handleTick() {
    late = false;
    zonesByFollower.forEach(
        (follower, zone) -> {
          LinkMeter meter = follower.getMeter();
          if (!follower.isInStandby()
              && meter.getReceiveDelayNanos() >= timeouts.congestedNanos()) {
            bytesPerSecond =
                Math.max(late ? bytesPerSecond : 0, (long) meter.getReceiveBytesPerSecond());
            late = true;
            lateNanosByZone.put(zone, broker.clock().getTimeNanos());
          }
        });
    lateNanosByZone
        .values()
        .removeIf(lateNanos -> broker.clock().hasElapsed(timeouts.slowNanos(), lateNanos));
  }

  @Override
  public boolean isLate() {
    return late;
  }

  @Override
  public boolean isCongested() {
    return !lateNanosByZone.isEmpty();
  }

  @Override
  public long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** One broker of each zone sends the padding. A congested link needs none to show its limit. */
  @Override
  public List<Probe> listProbes() {
    Map<String, Link> linksByZone = new TreeMap<>();
    getRemoteLinks.get().forEach(link -> linksByZone.put(getZone(link.getPeer().nodeId()), link));
    linksByZone.keySet().removeAll(lateNanosByZone.keySet());
    return linksByZone.values().stream().map(this::createProbe).toList();
  }

  @Override
  public int getRequiredLinkCount() {
    return 1;
  }

  private Probe createProbe(Link source) {
    return (probeBytesPerSecond, callback) ->
        source.call(
            new ProbeLink(probeBytesPerSecond),
            timeouts.failedNanos(),
            result -> callback.accept(result instanceof Result.Done));
  }

  /** A broker that the metadata lacks counts as local. */
  private String getZone(String nodeId) {
    return broker
        .metadata()
        .findNode(nodeId)
        .map(node -> node.info().zone())
        .orElse(broker.self().zone());
  }
}
