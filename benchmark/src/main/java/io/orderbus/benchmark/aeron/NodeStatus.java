package io.orderbus.benchmark.aeron;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;

/**
 * What a node that is not in an election answers on its status port.
 *
 * @param commitCounterId the counter that limits a replay to the committed log
 */
record NodeStatus(boolean isLeader, int commitCounterId) {
  private static final int TIMEOUT_MILLIS = 300;

  /** Returns nothing if the node is down or in an election. */
  static Optional<NodeStatus> tryQuery(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address, AeronSettings.STATUS_PORT), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return Optional.of(new NodeStatus(input.readBoolean(), input.readInt()));
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  void writeTo(Socket socket) throws IOException {
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeBoolean(isLeader);
    output.writeInt(commitCounterId);
  }
}
