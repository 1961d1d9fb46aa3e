package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.standby.Regions;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes a fenced old primary the standby during faults, and compares the two buckets afterwards.
 */
record FailbackCheck(Regions regions, Sampler sampler) {
  private static final byte[] NEW_RECORD =
      "after the promotion".getBytes(StandardCharsets.US_ASCII);

  void verifyFailback(RegionFaults faults) {
    SimulatedCluster fenced = regions.primary;
    // Their history ends here.
    Stream.of(fenced, regions.standby)
        .flatMap(cluster -> cluster.getHosts().stream())
        .filter(host -> host.getRole() == Role.CLIENT)
        .forEach(Host::kill);
    fenced.runFor(Duration.ofSeconds(5));
    OrderbusClient writer = regions.standby.startClient("a").getClient();
    for (StreamHistory stream : fenced.getStreams()) {
      Producer producer = waitForResult(writer.openProducerAsync(stream.getStreamName(), "new"));
      assertThat(waitForResult(producer.appendRecordAsync(NEW_RECORD)))
          .isEqualTo(new AppendResult.Committed(getCutOffset(stream)));
    }
    List<UnreplicatedRecords> exported = exportRecords();

    Admin admin =
        fenced.startClient(sampler.drawElement(SimulatedCluster.ZONES)).getClient().getAdmin();
    var _ = admin.failBackAsync(exported);
    faults.repeatFaults(Duration.ofSeconds(sampler.drawInt(2, 6)));
    fenced.runFor(Duration.ofSeconds(5));
    waitForResult(admin.failBackAsync(exported));

    for (StreamHistory stream : fenced.getStreams()) {
      regions.verifyMirror(stream.getStreamName(), getCutOffset(stream) + 1);
    }
  }

  /**
   * Requires that every record after each cut is readable, and is the one that was acknowledged.
   */
  private List<UnreplicatedRecords> exportRecords() {
    ClientHost client = regions.primary.startClient("a");
    List<UnreplicatedRecords> ranges =
        waitForResult(client.getClient().getAdmin().listUnreplicatedRecordsAsync());
    assertThat(ranges)
        .extracting(UnreplicatedRecords::startOffset)
        .isEqualTo(regions.primary.getStreams().stream().map(this::getCutOffset).toList());
    for (StreamHistory stream : regions.primary.getStreams()) {
      RecordingReader reader = client.openReader(stream, getCutOffset(stream));
      regions.primary.waitUntil(reader + " exports all", Regions.TIMEOUT, reader::isAtEnd);
    }
    client.kill();
    return ranges;
  }

  private long getCutOffset(StreamHistory stream) {
    return regions.standby.getMetadata(stream).getResumedOffsets().getFirst();
  }

  private <T> T waitForResult(CompletableFuture<T> request) {
    return regions.primary.waitForResult("a request of the failback", Regions.TIMEOUT, request);
  }
}
