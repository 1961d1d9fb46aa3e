package io.orderbus.client.internal;

import io.orderbus.client.ClientDescription;
import io.orderbus.protocol.message.ClientCommands.ListClients;
import io.orderbus.protocol.message.Result.ClientsListed;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the pages of each broker's clients, and sums them by name and address. */
final class ClientListing {
  private static final Comparator<ClientDescription> BUSIEST_FIRST =
      Comparator.comparingLong(ClientDescription::appendBytesPerSecond)
          .thenComparingLong(ClientDescription::readBytesPerSecond)
          .reversed()
          .thenComparing(ClientDescription::name)
          .thenComparing(ClientDescription::address);

  private record Key(String name, String host) {}

  /** Each client's statistics by broker id. */
  private final Map<Key, Map<String, ClientStatistics>> clients = new HashMap<>();

  void readBroker(BrokerSurvey survey, String brokerId) {
    readPage(survey, new ListClients(brokerId, /* firstName= */ "", /* firstHost= */ ""));
  }

  List<ClientDescription> describeClients() {
    return clients.entrySet().stream()
        .map(client -> describeClient(client.getKey(), client.getValue()))
        .sorted(BUSIEST_FIRST)
        .toList();
  }

  /** A page starts with the last client of the previous one. */
  private void readPage(BrokerSurvey survey, ListClients command) {
    survey.callBroker(
        command.brokerId(),
        command,
        ClientsListed.class,
        page -> {
          for (ClientStatistics client : page.clients()) {
            clients
                .computeIfAbsent(new Key(client.name(), client.host()), unused -> new TreeMap<>())
                .put(command.brokerId(), client);
          }
          if (page.clients().size() >= ListClients.PAGE_SIZE) {
            ClientStatistics last = page.clients().get(page.clients().size() - 1);
            readPage(survey, new ListClients(command.brokerId(), last.name(), last.host()));
          }
        });
  }

  private static ClientDescription describeClient(
      Key key, Map<String, ClientStatistics> partsByBrokerId) {
    Collection<ClientStatistics> parts = partsByBrokerId.values();
    Lag lag =
        parts.stream()
            .map(ClientStatistics::readerLag)
            .max(Comparator.comparingLong(Lag::recordCount))
            .orElseThrow();
    return new ClientDescription(
        key.name,
        key.host,
        parts.stream().mapToInt(ClientStatistics::wireVersion).min().orElseThrow(),
        List.copyOf(partsByBrokerId.keySet()),
        parts.stream().mapToInt(ClientStatistics::producerCount).sum(),
        parts.stream()
            .flatMap(part -> part.producerNames().stream())
            .distinct()
            .sorted()
            .limit(ClientStatistics.MAX_PRODUCER_NAMES)
            .toList(),
        parts.stream().mapToInt(ClientStatistics::readerCount).sum(),
        parts.stream().mapToLong(part -> part.appends().bytesPerSecond()).sum(),
        parts.stream().mapToLong(part -> part.reads().bytesPerSecond()).sum(),
        parts.stream().anyMatch(part -> part.appends().atQuota()),
        parts.stream().anyMatch(part -> part.reads().atQuota()),
        parts.stream().mapToLong(ClientStatistics::throttleCount).sum(),
        lag.recordCount(),
        Duration.of(lag.ageMicros(), ChronoUnit.MICROS));
  }
}
