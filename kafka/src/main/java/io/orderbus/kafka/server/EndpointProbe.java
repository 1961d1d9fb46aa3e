package io.orderbus.kafka.server;

import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.protocol.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks whether another endpoint responds, with an ApiVersions request on a lasting connection.
 */
final class EndpointProbe implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(EndpointProbe.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final int TIMEOUT_MILLIS = 3000;

  private final EndpointSet endpoints;
  private final EndpointSecurity security;
  private final int nodeId;

  EndpointProbe(EndpointSet endpoints, EndpointSecurity security, int nodeId) {
    this.endpoints = endpoints;
    this.security = security;
    this.nodeId = nodeId;
  }

  @Override
  public void run() {
    Address address = endpoints.getAddress(nodeId);
    try {
      while (true) {
        try (var socket = new Socket()) {
          socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
          socket.setSoTimeout(TIMEOUT_MILLIS);
          probeRepeatedly(new FramedSocket(security.secureSocket(socket, /* outbound= */ true)));
        } catch (IOException e) {
          if (endpoints.setResponding(nodeId, false)) {
            LOG.warn("The endpoint {} does not respond: {}", address, e.toString());
          }
        }
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void probeRepeatedly(FramedSocket frames) throws IOException, InterruptedException {
    var header = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "orderbus-endpoint", 0);
    ByteBuffer request =
        RequestUtils.serialize(
            header.data(),
            header.headerVersion(),
            new ApiVersionsRequestData(),
            header.apiVersion());
    while (true) {
      frames.writeFrame(request);
      frames.readFrame(_ -> {});
      if (endpoints.setResponding(nodeId, true)) {
        LOG.info("The endpoint {} responds again", endpoints.getAddress(nodeId));
      }
      Thread.sleep(INTERVAL);
    }
  }
}
