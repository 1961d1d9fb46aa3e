package io.orderbus.simulation.archive;

import static io.orderbus.simulation.random.ControllerRollback.backUpControllers;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored cluster loses a stream's objects under its own prefix, and accepts older metadata. */
class LostContinuationTest {
  private static final String OPEN_BUG =
      "See journal/bugs/restored-stream-without-continuation.md.";

  private ArchiveCluster restored;
  private Map<String, byte[]> objectsBeforeLoss;

  @BeforeEach
  void acceptOlderMetadataAfterTheLoss() throws IOException {
    ArchiveCluster venue = new ArchiveCluster();
    venue.appendObjects(venue.openProducer("gateway"), 1);
    restored = venue.restoreAs("new", GapPolicy.FAIL);
    Runnable backup = backUpControllers(restored.cluster);
    restored.appendObjects(restored.openProducer("gateway"), 1);
    restored.cluster.runFor(ofSeconds(7));
    objectsBeforeLoss = new TreeMap<>(restored.getObjects());
    restored.startOnBackup(
        () -> {
          backup.run();
          restored
              .getObjects()
              .keySet()
              .removeIf(
                  key ->
                      key.startsWith(".watermarks/")
                          || (key.startsWith("new/") && ObjectKey.parse(key).isPresent()));
        });
    restored.cluster.runFor(ofSeconds(20));
  }

  @Test
  void resumesOnceTheObjectsArePutBack() {
    assertThat(restored.getMetadata().getOrigins()).hasSize(2);
    objectsBeforeLoss.forEach(restored.getObjects()::putIfAbsent);
    restored.cluster.runFor(ofSeconds(15));

    assertThat(restored.getMetadata().isTakeoverComplete()).isTrue();
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void resumesAfterTheRecordsOfTheEarlierCluster() {
    assertThat(restored.getMetadata().isTakeoverComplete()).isTrue();
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void verificationReportsTheMissingObject() {
    List<StreamReport> reports = restored.verifyBucket();

    assertThat(reports).flatMap(StreamReport::problems).isNotEmpty();
  }
}
