package io.orderbus.rig.environment;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;

/**
 * A network namespace with one address.
 *
 * @param index the last byte of the address, from 1
 * @param namespaceFile the mount point that keeps the namespace alive
 */
public record Host(String name, int index, Path namespaceFile) {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  public String getAddress() {
    return "10.213.1." + index;
  }

  /** Returns whether a process on this host accepts TCP connections on {@code port}. */
  public boolean isListening(int port) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(getAddress(), port), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException notListening) {
      return false;
    }
  }
}
