package io.orderbus.rig.demo;

import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import java.util.List;

/**
 * What one gateway sent, and was told.
 *
 * @param requests in send order; no two are equal
 * @param outcomes for each request its acknowledged offset, {@link #REJECTED} or {@link
 *     #UNRESOLVED}
 * @param reports the execution reports that the gateway received, in order
 */
record GatewayHistory(
    int gatewayId, List<Request> requests, List<Long> outcomes, List<ExecutionReport> reports) {
  static final long REJECTED = -1;
  static final long UNRESOLVED = -2;
}
