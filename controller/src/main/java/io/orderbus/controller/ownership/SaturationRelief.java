package io.orderbus.controller.ownership;

/**
 * The moves that cannot wait for the end of a failure's delays: from a saturated owner to a
 * follower that is not saturated. The follower receives those streams already, so no other node's
 * load changes. Each move evens out the two loads, so no later one reverses it.
 */
final class SaturationRelief implements MoveSearch.Scope {
  private final AssignmentRound round;
  private final BrokerStability stability;
  private final StreamRates rates;

  SaturationRelief(AssignmentRound round, BrokerStability stability, StreamRates rates) {
    this.round = round;
    this.stability = stability;
    this.rates = rates;
  }

  @Override
  public boolean isDestination(NodeHealth broker) {
    return stability.hasRecovered(broker)
        && !stability.sharesZoneWithFailedPath(broker)
        && !broker.getPathStatus().loopSaturated();
  }

  @Override
  public boolean permitsTransfer(NodeHealth source, NodeHealth destination) {
    return source.getPathStatus().isOverloaded()
        && round.getLoads().getFollowerIds(source).contains(destination.getNodeId());
  }

  @Override
  public boolean permitsStream(StreamIndex.Entry entry) {
    return rates.hasTraffic(entry.stream.streamId());
  }
}
