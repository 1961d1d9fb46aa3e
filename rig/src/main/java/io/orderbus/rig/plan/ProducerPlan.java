package io.orderbus.rig.plan;

/**
 * One producer of one stream.
 *
 * @param index its position in {@link StreamPlan#producers()}
 * @param gatewayIndex its position among the stream's producers in its zone; a worker's producers
 *     with the same value share a client
 * @param maxOrderCount an estimate that its schedule is unlikely to exceed
 */
public record ProducerPlan(
    int index,
    int gatewayIndex,
    double ordersPerSecond,
    long maxOrderCount,
    long scheduleSeed,
    WorkerPlan worker) {

  public String getName() {
    return "gateway-" + index;
  }
}
