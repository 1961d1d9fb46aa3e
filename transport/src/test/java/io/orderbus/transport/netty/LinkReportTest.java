package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.transport.Connection;
import org.junit.jupiter.api.Test;

/** The keepalives between two brokers carry the reports of their meters. */
final class LinkReportTest extends LoopbackTestBase {
  private static final int MESSAGE_BYTES = 1 << 20;

  @Test
  void learnsRoundTripAndDeliveredBytes() throws InterruptedException {
    Connection connection = connectBroker();

    client.runOnLoop(() -> connection.send(createAppend(MESSAGE_BYTES)));

    await()
        .until(
            () ->
                client.runtime.invokeAndWait(
                    () ->
                        connection.getMeter().getTransferredBytes() > MESSAGE_BYTES
                            && connection.getMeter().getRoundTripNanos() > 0));
  }

  @Test
  void entersStandbyAtBothEnds() throws InterruptedException {
    Connection connection = connectBroker();
    Connection accepted = serverHandler.takeOpened();

    client.runOnLoop(() -> connection.setStandby(true));

    await().until(() -> server.runtime.invokeAndWait(accepted::isInStandby));
    assertThat(client.runtime.invokeAndWait(connection::isInStandby)).isTrue();
  }

  private Connection connectBroker() throws InterruptedException {
    client.connect(BROKER, LONG_TIMEOUT, server.listen(LONG_TIMEOUT, serverHandler), clientHandler);
    return clientHandler.takeOpened();
  }
}
