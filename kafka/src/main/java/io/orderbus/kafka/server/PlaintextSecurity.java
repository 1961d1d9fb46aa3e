package io.orderbus.kafka.server;

import io.orderbus.kafka.request.Caller;
import java.net.Socket;

/** No encryption, and every right for whoever connects. */
public final class PlaintextSecurity implements EndpointSecurity {
  @Override
  public String getClusterId() {
    return "orderbus";
  }

  @Override
  public Socket secureSocket(Socket socket, boolean outbound) {
    return socket;
  }

  @Override
  public Caller identifyPeer(Socket socket) {
    return Caller.ANONYMOUS;
  }
}
