package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One stream with 240 readers that each have their own client. */
final class SpreadReadersTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int READERS_PER_ZONE = 80;
  private static final int PROMPT_READER_COUNT = 16;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withNodesPerZone(2, 2));
  private final StreamHistory stream = cluster.createStream("orders");
  private final Map<String, Set<String>> clientsByBroker = new HashMap<>();
  private final Map<String, Long> deliveryNanosByClient = new HashMap<>();
  private List<RecordingReader> readers = List.of();
  private RecordingProducer producer;
  private int endOffset;

  @BeforeEach
  void startReaders() {
    cluster.runFor(ofSeconds(2));
    producer = cluster.startClient("a").openProducer(stream, "gateway");
    readers =
        IntStream.range(0, ZONES.size() * READERS_PER_ZONE)
            .mapToObj(index -> cluster.startClient(ZONES.get(index % 3)).openReader(stream, 0))
            .toList();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (message instanceof ClientMessage.Deliver) {
                clientsByBroker.computeIfAbsent(source, _ -> new HashSet<>()).add(destination);
                deliveryNanosByClient.put(destination, cluster.getTimeNanos());
              }
            });
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void spreadsReadersOverTheBrokersExceptTheOwner() {
    deliverRecord();

    ServerHost owner = cluster.getOwner(stream);
    assertThat(countReaders(owner)).isLessThanOrEqualTo(PROMPT_READER_COUNT);
    assertThat(cluster.getServers(Role.BROKER))
        .filteredOn(broker -> !broker.equals(owner))
        .allSatisfy(broker -> assertThat(countReaders(broker)).isBetween(20, READERS_PER_ZONE));
    cluster.verifyHistories();
  }

  @Test
  void servesSpreadReadersInTurn() {
    deliverRecord();

    Map<Long, Integer> countsByNanos = new HashMap<>();
    deliveryNanosByClient.values().forEach(nanos -> countsByNanos.merge(nanos, 1, Integer::sum));
    assertThat(countsByNanos.values()).allMatch(count -> count <= 16 + PROMPT_READER_COUNT);
  }

  @Test
  void keepsMatcherOnTheOwner() {
    ServerHost owner = cluster.getOwner(stream);
    for (int index = 0; index < PROMPT_READER_COUNT; index++) {
      cluster.startClient(owner.getZone()).openReader(stream, 0);
      cluster.runFor(ofMillis(50));
    }
    ClientHost matcher = cluster.startClient(owner.getZone());
    matcher.openReader(stream, 0);
    cluster.runFor(ofSeconds(1));
    deliverRecord();
    assertThat(clientsByBroker.get(owner.getName())).doesNotContain(matcher.getName());

    RecordingProducer outputs = matcher.openProducer(stream, "matcher");
    cluster.waitUntil("the open", ofSeconds(1), outputs::isOpen);
    outputs.getProducer().enableHalting();
    cluster.runFor(ofSeconds(3));
    deliverRecord();

    assertThat(clientsByBroker.get(owner.getName())).contains(matcher.getName());
  }

  @Test
  void readersLeaveTheNewOwner() {
    cluster.getOwner(stream).kill();
    cluster.runFor(ofSeconds(5));
    producer.startLoad(ofMillis(100), 1, 100);
    cluster.runFor(ofSeconds(1));
    clientsByBroker.clear();
    cluster.runFor(ofSeconds(1));

    assertThat(clientsByBroker.values().stream().mapToInt(Set::size).sum())
        .isEqualTo(readers.size());
    assertThat(countReaders(cluster.getOwner(stream))).isLessThanOrEqualTo(PROMPT_READER_COUNT);
    cluster.verifyHistories();
  }

  private void deliverRecord() {
    clientsByBroker.clear();
    producer.append(1, 100);
    endOffset++;
    cluster.waitUntil(
        "all deliveries",
        ofMillis(50),
        () -> readers.stream().allMatch(reader -> reader.getNextOffset() == endOffset));
  }

  private int countReaders(ServerHost broker) {
    return clientsByBroker.getOrDefault(broker.getName(), Set.of()).size();
  }
}
