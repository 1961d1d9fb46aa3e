package io.orderbus.rig.standby;

import io.orderbus.client.OrderbusClient;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.bus.ClientSettings;
import io.orderbus.rig.bus.OrderbusConnector;
import io.orderbus.rig.workload.Zone;
import java.util.Set;

/**
 * One of the two clusters, with clients that have only its addresses.
 *
 * @param machineNames its servers and its object store
 */
public record Region(Set<String> machineNames, OrderbusClient operator, BusClient client)
    implements AutoCloseable {
  public static Region connect(Set<String> machineNames, ClientSettings settings) {
    return new Region(
        machineNames,
        settings.createBuilder().build(),
        new OrderbusConnector().connect(settings, Zone.A));
  }

  @Override
  public void close() {
    operator.close();
    client.close();
  }
}
