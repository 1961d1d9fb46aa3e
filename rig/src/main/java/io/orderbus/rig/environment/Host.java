package io.orderbus.rig.environment;

import java.nio.file.Path;

/**
 * A network namespace with one address.
 *
 * @param index the last byte of the address, from 1
 * @param namespaceFile the mount point that keeps the namespace alive
 */
public record Host(String name, int index, Path namespaceFile) {
  public String getAddress() {
    return "10.77.1." + index;
  }
}
