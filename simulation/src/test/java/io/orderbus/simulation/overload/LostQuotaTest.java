package io.orderbus.simulation.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.random.ControllerRollback;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A running client knows a quota that the accepted older metadata lacks. */
final class LostQuotaTest {
  private static final String NAME = "gateway";
  private static final long LOST_QUOTA = 10_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, OverloadCluster.CONFIG);
  private final ClientHost host = cluster.startClient("a").restartWithName(NAME);

  @BeforeEach
  void loseQuota() throws IOException {
    Runnable backup = ControllerRollback.backUpControllers(cluster);
    setQuota(LOST_QUOTA);
    openProducer("orders").close();
    cluster.runFor(ofSeconds(2));
    cluster.getServers().forEach(ServerHost::powerOff);
    backup.run();
    ControllerRollback.acceptOlderMetadata(cluster);
    cluster.getServers().forEach(ServerHost::start);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.getMetadata().getQuotas().findQuota(NAME)).isEmpty();
  }

  @Test
  void obeysAQuotaThatIsSetAfterwards() {
    setQuota(100 * LOST_QUOTA);

    assertThat(countRefusals()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A broker states no quota for a name that has none",
      withExceptions = AssertionError.class)
  void forgetsTheLostQuota() {
    assertThat(countRefusals()).isZero();
  }

  private long countRefusals() {
    RecordingProducer producer = openProducer("trades");
    cluster.runFor(ofSeconds(1));
    OverloadCluster.setRate(producer, 10 * LOST_QUOTA);
    cluster.runFor(ofSeconds(2));
    return WriteStatistics.of(List.of(producer)).backpressureCount();
  }

  private RecordingProducer openProducer(String streamName) {
    RecordingProducer producer = host.openProducer(cluster.createStream(streamName), NAME);
    cluster.waitUntil("the producer opens", ofSeconds(10), producer::isOpen);
    return producer;
  }

  private void setQuota(long bytesPerSecond) {
    cluster.waitForResult(
        "the quota",
        ofSeconds(10),
        host.getClient()
            .getClientAdmin()
            .setQuotaAsync(NAME, OptionalLong.of(bytesPerSecond), OptionalLong.empty()));
  }
}
