package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

/** A stream of five objects of 10 records, of which some cannot be read. */
class UnreadableHistoryTest {
  enum Damage {
    MISSING,
    CORRUPT,
    ARCHIVED
  }

  private static final String PROBLEM_KIND = "history_unreadable";
  private static final int OBJECT_COUNT = 5;

  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Producer producer = venue.openProducer("gateway");
  private final Operator operator = new Operator(cluster, "a");

  /** For each object, a time between its fifth and its sixth record. */
  private final List<Instant> middleTimes = new ArrayList<>();

  private final Map<String, byte[]> backup = new HashMap<>();

  UnreadableHistoryTest() {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      venue.appendRecords(producer, 5);
      middleTimes.add(Instant.EPOCH.plusNanos(cluster.getTimeNanos()));
      venue.appendRecords(producer, 5);
      long endOffset = 10L * (index + 1);
      cluster.waitUntil(
          "offload",
          ArchiveCluster.TIMEOUT,
          () -> venue.getMetadata().offloadedOffset() == endOffset);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING, 0",
    "MISSING, 20",
    "MISSING, 40",
    "CORRUPT, 0",
    "CORRUPT, 20",
    "CORRUPT, 40",
    "ARCHIVED, 0",
    "ARCHIVED, 40"
  })
  void failsAReaderWithTheOffsetsAfterTheRecordsBeforeThem(Damage damage, long offset) {
    damageObject(damage, offset);
    restartBrokers();
    StreamReader reader = venue.openReader(0);

    verifyUnreadable(
        () -> venue.readRecords(reader),
        formatOffsets(offset),
        damage.name().toLowerCase(Locale.ROOT));

    assertThat(reader.getNextOffset()).isEqualTo(offset);
    assertThat(venue.readRecords(offset + 10)).isEqualTo(listRecords("old", offset + 10, 50));
    assertThat(operator.waitForProblem(PROBLEM_KIND).description()).contains(formatOffsets(offset));

    repairObjects();
    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 50));
    operator.waitUntilHealthy();
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING, 0",
    "MISSING, 20",
    "MISSING, 40",
    "CORRUPT, 0",
    "CORRUPT, 20",
    "CORRUPT, 40",
    "ARCHIVED, 0",
    "ARCHIVED, 40"
  })
  void reportsAnObjectThatNobodyReadsUntilItReturns(Damage damage, long offset) {
    damageObject(damage, offset);
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(operator.waitForProblem(PROBLEM_KIND).description()).contains(formatOffsets(offset));

    repairObjects();
    operator.waitUntilHealthy();
  }

  @Test
  void reportsWhatRemainsOfARangeAfterAPartialRepair() {
    LongStream.of(10, 20, 30).forEach(offset -> damageObject(Damage.MISSING, offset));
    verifyUnreadable(() -> venue.readRecords(0), "offsets 10 to 39");

    String middleKey = backup.keySet().stream().sorted().toList().get(1);
    venue.getObjects().put(middleKey, backup.get(middleKey));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(operator.waitForProblem(PROBLEM_KIND).description())
        .contains(formatOffsets(10), formatOffsets(30))
        .doesNotContain("10 to 39");
  }

  @Test
  void replacesTheMarkerOfARangeWhoseStartIsRepaired() {
    LongStream.of(10, 20).forEach(offset -> damageObject(Damage.MISSING, offset));
    verifyUnreadable(() -> venue.readRecords(0), "offsets 10 to 29");

    String firstKey = backup.keySet().stream().sorted().toList().getFirst();
    venue.getObjects().put(firstKey, backup.get(firstKey));
    cluster.runFor(Duration.ofMinutes(1));

    // A key ends with the start offset, the end index and the depth.
    assertThat(listMarkerKeys()).isNotEmpty().allMatch(key -> key.matches(".*_2[0-9]_[0-9]+_KEYS"));
  }

  @Test
  void reportsCorruptionInALongHistoryAgainAfterARestart() {
    venue.appendObjects(producer, 40);
    damageObject(Damage.CORRUPT, 10);
    restartBrokers();
    verifyUnreadable(() -> venue.readRecords(10), formatOffsets(10));
    cluster.runFor(ofSeconds(1));

    for (int count = 0; count < 3; count++) {
      restartBrokers();
      cluster.runFor(ofSeconds(10));
      assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
          .anyMatch(problem -> problem.description().contains(formatOffsets(10)));
    }

    repairObjects();
    operator.waitUntilHealthy();
    cluster.runFor(ofSeconds(15));
    assertThat(listMarkerKeys()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRUPT", "ARCHIVED"})
  void reportsAllOffsetsOfAnObjectThatIsFirstReadInItsMiddle(Damage damage) {
    venue.appendObjects(producer, 40);
    damageObject(damage, 10);
    restartBrokers();

    verifyUnreadable(() -> venue.readRecords(17), formatOffsets(10));

    assertThat(operator.waitForProblem(PROBLEM_KIND).description()).contains(formatOffsets(10));
  }

  /** A read inside the object finds only a suffix of the range, as the content scan can. */
  @ParameterizedTest
  @CsvSource({"17, 10", "10, 17"})
  void reportsTheEarliestKnownOffsetAfterARestart(long firstOffset, long secondOffset) {
    venue.appendObjects(producer, 40);
    damageObject(Damage.CORRUPT, 10);
    restartBrokers();
    verifyUnreadable(() -> venue.readRecords(firstOffset), " to 19");
    verifyUnreadable(() -> venue.readRecords(secondOffset), " to 19");
    cluster.runFor(ofSeconds(7));

    restartBrokers();
    verifyUnreadable(() -> venue.readRecords(17), " to 19");
    cluster.runFor(ofSeconds(10));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .anyMatch(problem -> problem.description().contains(formatOffsets(10)));

    repairObjects();
    operator.waitUntilHealthy();
    cluster.runFor(ofSeconds(15));
    assertThat(listMarkerKeys()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void deletesTheMarkerOfARangeThatIsGone(boolean deletesStream) {
    damageObject(Damage.MISSING, 10);
    operator.waitForProblem(PROBLEM_KIND);
    cluster.runFor(ofSeconds(1));
    assertThat(listMarkerKeys()).hasSize(1);

    if (deletesStream) {
      operator.execute(admin -> admin.deleteStreamAsync(STREAM));
    } else {
      venue.expireAllRecords();
    }
    cluster.runFor(ofSeconds(20));

    assertThat(listMarkerKeys()).isEmpty();
  }

  @Test
  void clearsTheProblemWhenTheRangeExpires() {
    damageObject(Damage.MISSING, 10);
    verifyUnreadable(() -> venue.readRecords(0), formatOffsets(10));
    operator.waitForProblem(PROBLEM_KIND);

    venue.expireAllRecords();

    operator.waitUntilHealthy();
  }

  @Test
  void failsOnlyTheSeeksWhoseAnswerIsUnreadable() {
    damageObject(Damage.MISSING, 10);
    damageObject(Damage.CORRUPT, 30);
    restartBrokers();

    for (int index = 0; index < OBJECT_COUNT; index++) {
      var reader =
          venue.client.openReaderAsync(STREAM, ReaderOptions.fromTime(middleTimes.get(index)));
      if (index % 2 == 0) {
        assertThat(venue.waitForResult(reader).getNextOffset()).isEqualTo(10L * index + 5);
      } else {
        verifyUnreadable(() -> venue.waitForResult(reader), formatOffsets(10L * index));
      }
    }
  }

  @Test
  void failsOnlyTheOutcomeQueriesWhoseWriteIsUnreadable() {
    // The other producer's records make the search start before the write's offset.
    venue.appendObjects(venue.openProducer("other"), 2);
    venue.appendObjects(producer, 1);
    damageObject(Damage.MISSING, 10);
    restartBrokers();

    verifyUnreadable(() -> getOutcome(11), "was committed", formatOffsets(10));
    assertThat(getOutcome(10)).isEqualTo(new AppendResult.Committed(9));
    assertThat(getOutcome(21)).isEqualTo(new AppendResult.Committed(20));
  }

  @Test
  void reportsOnlyExpiryThroughABrokerThatHasMissedIt() {
    ServerHost staleBroker = cluster.getServer("broker-b1");
    operator.execute(admin -> admin.moveStreamAsync(STREAM, "broker-a1"));
    cluster.runFor(ofSeconds(2));
    var faults = cluster.getNetworkFaults();
    faults.cutBothWays(venue.clientHost::equals, host -> !host.equals(staleBroker));
    staleBroker.getObjectStoreClient().setPartitioned(true);
    StreamReader reader = venue.openReader(0);
    Cancellable cut =
        faults.cutBothWays(staleBroker::equals, host -> host.getRole() == Role.CONTROLLER);
    operator.execute(admin -> admin.setRetentionAsync(STREAM, ofSeconds(1)));
    cluster.waitUntil("the deletions", ArchiveCluster.TIMEOUT, () -> venue.listKeys().size() == 1);

    List<String> errors =
        captureErrors(
            () -> {
              staleBroker.getObjectStoreClient().setPartitioned(false);
              cluster.runFor(ofSeconds(10));
              cut.cancel();
              assertThat(venue.getExpiryMessage(() -> venue.readRecords(reader)))
                  .startsWith("offset 0 has expired");
              assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
                  .noneMatch(problem -> problem.kind().equals(PROBLEM_KIND));
            });

    assertThat(errors).isEmpty();
  }

  /** Returns the errors that brokers log on this thread while {@code action} runs. */
  private static List<String> captureErrors(Runnable action) {
    List<String> errors = new ArrayList<>();
    Thread testThread = Thread.currentThread();
    var appender =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            if (Thread.currentThread().equals(testThread)) {
              errors.add(event.getFormattedMessage());
            }
          }
        };
    appender.start();
    var logger = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.orderbus.broker");
    logger.addAppender(appender);
    logger.setLevel(Level.ERROR);
    try {
      action.run();
    } finally {
      logger.setLevel(null);
      logger.detachAppender(appender);
    }
    return errors;
  }

  private void damageObject(Damage damage, long startOffset) {
    String key =
        venue.listKeys().stream()
            .filter(
                candidate ->
                    candidate.start().offset() == startOffset
                        && candidate.end().offset() > startOffset)
            .findFirst()
            .orElseThrow()
            .toString();
    byte[] content = venue.getObjects().get(key);
    backup.put(key, content.clone());
    switch (damage) {
      case MISSING -> venue.getObjects().remove(key);
      case CORRUPT -> content[content.length - 1] ^= 1;
      case ARCHIVED -> cluster.getObjectStore().getArchivedKeys().add(key);
    }
  }

  private List<String> listMarkerKeys() {
    return List.copyOf(venue.getObjects().subMap(".unreadable/", ".unreadable/~").keySet());
  }

  private void repairObjects() {
    venue.getObjects().putAll(backup);
    cluster.getObjectStore().getArchivedKeys().clear();
  }

  private static String formatOffsets(long startOffset) {
    return "offsets %d to %d".formatted(startOffset, startOffset + 9);
  }

  private static void verifyUnreadable(Runnable request, String... expectedTexts) {
    OrderbusException failure = catchThrowableOfType(OrderbusException.class, request::run);
    assertThat(failure).hasMessageContainingAll(expectedTexts);
    assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.UNREADABLE);
  }

  private AppendResult.Outcome getOutcome(long sequence) {
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    return venue.waitForResult(
        venue.client.getAppendOutcomeAsync(
            new WriteId(STREAM, producer.getStreamId(), "gateway", producerEpoch, sequence)));
  }

  private void restartBrokers() {
    cluster.getServers(Role.BROKER).forEach(Host::kill);
    cluster.getServers(Role.BROKER).forEach(Host::start);
  }
}
