package io.orderbus.simulation.archive;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.AppendResult;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Creates, moves and deletes paced streams during outages of the object store and restarts of
 * brokers. Two checkpoint intervals after the faults, a restore must have every acknowledged
 * record, also from the bucket of a standby.
 */
final class RandomBundleTest {
  private static final int STEP_COUNT = 40;

  private final Map<String, Long> endOffsetsByName = new TreeMap<>();
  private final List<String> streamNames = new ArrayList<>();
  private SplittableRandom random;
  private QuietCluster quiet;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("bundle.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresEveryAcknowledgedRecord(long seed) {
    random = new SplittableRandom(seed);
    quiet = new QuietCluster(seed, ofSeconds(random.nextInt(2, 60)));
    List<SimulatedCluster> clusters = new ArrayList<>(List.of(quiet.cluster));
    if (random.nextBoolean()) {
      clusters.add(new Regions(quiet.cluster).standby);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep("stream-" + step, selectElement(clusters));
      quiet.cluster.runFor(ofMillis(random.nextInt(500)));
    }
    clusters.forEach(cluster -> cluster.getObjectStore().setFault(Fault.FAIL, 0));
    quiet.cluster.runFor(QuietCluster.CHECKPOINT_INTERVAL.multipliedBy(2));

    assertThat(endOffsetsByName).isNotEmpty();
    for (SimulatedCluster cluster : clusters) {
      ArchiveCluster restored = new ArchiveCluster(cluster).restoreAs("new", GapPolicy.FAIL);
      endOffsetsByName.forEach(
          (name, endOffset) ->
              assertThat(restored.waitForResult(restored.client.getEndOffsetAsync(name)))
                  .as("the end of %s from the bucket of %s", name, cluster.getClusterId())
                  .isGreaterThanOrEqualTo(endOffset));
    }
  }

  private void runStep(String newName, SimulatedCluster cluster) {
    ServerHost broker = selectElement(cluster.getServers(Role.BROKER));
    switch (streamNames.size() < 2 ? 0 : random.nextInt(10)) {
      case 0, 1 -> {
        quiet.createStream(newName);
        streamNames.add(newName);
        appendRecord(newName);
      }
      case 2, 3 -> cluster.getObjectStore().setFault(Fault.FAIL, random.nextInt(3) / 2.0);
      case 4 ->
          quiet.moveStream(
              selectElement(streamNames),
              selectElement(quiet.cluster.getServers(Role.BROKER)).getName());
      case 5 -> {
        broker.kill();
        broker.start();
        cluster.runFor(ofSeconds(2));
      }
      case 6 -> {
        String name = streamNames.remove(random.nextInt(streamNames.size()));
        endOffsetsByName.remove(name);
        quiet.venue.waitForResult(quiet.venue.client.getAdmin().deleteStreamAsync(name));
      }
      default -> streamNames.forEach(this::appendRecord);
    }
  }

  private void appendRecord(String streamName) {
    if (quiet.appendRecord(streamName) instanceof AppendResult.Committed(long offset)) {
      endOffsetsByName.put(streamName, offset + 1);
    }
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
