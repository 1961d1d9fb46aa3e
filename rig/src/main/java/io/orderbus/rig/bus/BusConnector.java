package io.orderbus.rig.bus;

import io.orderbus.rig.workload.Zone;
import java.util.ServiceLoader;

/** Creates the clients of one system. Implementations are found by {@link ServiceLoader}. */
public interface BusConnector {
  /** Throws {@link IllegalArgumentException} unless the class path has such a connector. */
  static BusConnector findConnector(String systemName) {
    return ServiceLoader.load(BusConnector.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(connector -> connector.getSystemName().equals(systemName))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("unknown system \"" + systemName + "\""));
  }

  /** Returns the value of {@code --system}. */
  String getSystemName();

  /** Creates a client in {@code zone}, which connects in the background. */
  BusClient connect(String bootstrap, Zone zone);
}
