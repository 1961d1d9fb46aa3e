package io.orderbus.server;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.transport.tls.FileWatcher;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads the controllers' addresses again from a running node's configuration file, so that a
 * controller can move to another machine without a restart of any other node.
 *
 * @param controllerIds the ids with which the node started
 */
record ControllerAddressLoader(Set<String> controllerIds, Supplier<NodeConfig> configReader)
    implements FileWatcher.Loader<Map<String, Address>> {
  @Override
  public Map<String, Address> load() throws IOException {
    Map<String, Address> addressesById = configReader.get().controllers();
    if (!addressesById.keySet().equals(controllerIds)) {
      throw new IOException(
          "controllers=%s: the ids must stay %s".formatted(addressesById, controllerIds));
    }
    return addressesById;
  }
}
