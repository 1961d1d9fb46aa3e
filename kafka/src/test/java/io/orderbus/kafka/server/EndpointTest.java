package io.orderbus.kafka.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.cli.local.Ports;
import io.orderbus.client.OrderbusClient;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.protocol.Address;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class EndpointTest {
  /** While it answers its peers' probes, none of them takes its topics and groups. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsWithItsClient() throws IOException {
    int basePort = Ports.findFreeRange(2);
    var address = Address.parse("127.0.0.1:" + basePort);
    OrderbusClient client =
        OrderbusClient.builder().bootstrap("127.0.0.1:" + (basePort + 1)).build();
    var endpoint =
        new Endpoint(client, new PlaintextSecurity(), new EndpointSet(address, List.of(address)));
    client.close();

    assertThatThrownBy(() -> endpoint.serve(address)).hasMessageContaining("client has stopped");
  }
}
