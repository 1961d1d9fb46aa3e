package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.standby.Regions;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes a fenced old primary the standby during faults, and compares the two buckets afterwards.
 * Before that, the promoted cluster keeps, expires or deletes each stream.
 */
final class FailbackCheck {
  private static final byte[] NEW_RECORD =
      "after the promotion".getBytes(StandardCharsets.US_ASCII);
  private static final double DELETION_PROBABILITY = 0.3;
  private static final double EXPIRY_PROBABILITY = 0.25;
  private static final int MAX_BATCH_RECORD_COUNT = 100;

  private final Regions regions;
  private final Sampler sampler;
  private final SimulatedCluster fenced;
  private final SimulatedCluster promoted;
  private final OrderbusClient writer;

  /** The end offsets of the streams that the promoted cluster has not deleted. */
  private final Map<String, Long> endOffsetsByName = new TreeMap<>();

  FailbackCheck(Regions regions, Sampler sampler) {
    this.regions = regions;
    this.sampler = sampler;
    this.fenced = regions.primary;
    this.promoted = regions.standby;
    // Their history ends here.
    Stream.of(fenced, promoted)
        .flatMap(cluster -> cluster.getHosts().stream())
        .filter(host -> host.getRole() == Role.CLIENT)
        .forEach(Host::kill);
    fenced.runFor(Duration.ofSeconds(5));
    this.writer = promoted.startClient("a").getClient();
  }

  void verifyFailback(RegionFaults faults) {
    fenced.getStreams().forEach(this::changePromotedStream);
    // The old primary reads these changes.
    fenced.runFor(Duration.ofSeconds(1));
    Admin admin =
        fenced.startClient(sampler.drawElement(SimulatedCluster.ZONES)).getClient().getAdmin();
    verifyRefusal(admin);
    List<UnreplicatedRecords> exported = exportRecords();
    for (StreamHistory stream : fenced.getStreams()) {
      if (!endOffsetsByName.containsKey(stream.getStreamName())) {
        fenced.expectEnd(stream);
        promoted.expectEnd(stream);
      }
    }

    var _ = admin.failBackAsync(exported);
    faults.repeatFaults(Duration.ofSeconds(sampler.drawInt(2, 6)));
    fenced.runFor(Duration.ofSeconds(5));
    waitForResult(admin.failBackAsync(exported));

    endOffsetsByName.forEach(regions::verifyMirror);
    fenced.waitUntil(
        "the same streams in both clusters",
        Regions.TIMEOUT,
        () -> listStreamIds(fenced).equals(listStreamIds(promoted)));
  }

  /** Afterwards, the promoted cluster's start stays at its offset. */
  private void changePromotedStream(StreamHistory stream) {
    String name = stream.getStreamName();
    endOffsetsByName.put(name, getCutOffset(stream));
    waitForResult(writer.getAdmin().clearRetentionAsync(name));
    appendRecords(name, getCutOffset(stream) + 1);
    // The faults need a stream whose owner they can choose.
    if (!stream.equals(fenced.getStreams().getFirst())
        && sampler.drawBoolean(DELETION_PROBABILITY)) {
      endOffsetsByName.remove(name);
      waitForResult(writer.getAdmin().deleteStreamAsync(name));
      if (sampler.drawBoolean(0.5)) {
        waitForResult(writer.getAdmin().createStreamAsync(name));
      }
    } else if (sampler.drawBoolean(EXPIRY_PROBABILITY)) {
      expireAllRecords(stream);
    }
  }

  /** Requires a refusal while the old primary has expired more, and then removes its cause. */
  private void verifyRefusal(Admin admin) {
    for (StreamHistory stream : fenced.getStreams()) {
      String name = stream.getStreamName();
      LogPosition start = fenced.getMetadata(stream).getRetainedStart();
      if (endOffsetsByName.containsKey(name)
          && (start.offset() > getPromotedStart(stream).offset()
              || start.index() > getPromotedStart(stream).index())) {
        assertThatThrownBy(() -> waitForResult(admin.listUnreplicatedRecordsAsync()))
            .as("the failback, after only the old primary has expired up to %s", start)
            .hasMessageContaining("has expired");
        appendRecords(name, start.offset());
        expireAllRecords(stream);
        fenced.runFor(Duration.ofSeconds(1));
      }
    }
  }

  private void appendRecords(String name, long minEndOffset) {
    Producer producer = waitForResult(writer.openProducerAsync(name, "new"));
    for (long end = endOffsetsByName.get(name); end < minEndOffset; ) {
      int recordCount = (int) Math.min(minEndOffset - end, MAX_BATCH_RECORD_COUNT);
      var batch = new RecordBatch();
      for (int index = 0; index < recordCount; index++) {
        batch.addRecord(NEW_RECORD);
      }
      assertThat(waitForResult(producer.appendBatchAsync(batch)))
          .isEqualTo(new AppendResult.Committed(end));
      end += recordCount;
      endOffsetsByName.put(name, end);
    }
  }

  private void expireAllRecords(StreamHistory stream) {
    String name = stream.getStreamName();
    waitForResult(writer.getAdmin().setRetentionAsync(name, Duration.ofSeconds(1)));
    fenced.waitUntil(
        "the promoted cluster expires " + name,
        Regions.TIMEOUT,
        () -> getPromotedStart(stream).offset() == endOffsetsByName.get(name));
    if (sampler.drawBoolean(0.5)) {
      waitForResult(writer.getAdmin().setRetentionAsync(name, Duration.ofHours(1)));
    }
  }

  /** Requires that each record to export is readable, and is the one that was acknowledged. */
  private List<UnreplicatedRecords> exportRecords() {
    ClientHost client = fenced.startClient("a");
    List<UnreplicatedRecords> ranges =
        waitForResult(client.getClient().getAdmin().listUnreplicatedRecordsAsync());
    List<UnreplicatedRecords> expected = new ArrayList<>();
    for (StreamHistory stream : fenced.getStreams()) {
      long startOffset = computeExportStart(stream);
      expected.add(
          new UnreplicatedRecords(
              stream.getStreamName(), fenced.getMetadata(stream).streamId(), startOffset));
      RecordingReader reader = client.openReader(stream, startOffset);
      fenced.waitUntil(reader + " exports all", Regions.TIMEOUT, reader::isAtEnd);
    }
    assertThat(ranges).as("the exported ranges").containsExactlyInAnyOrderElementsOf(expected);
    client.kill();
    return ranges;
  }

  /** Returns the first record that the old primary was to keep, and the promoted cluster lacks. */
  private long computeExportStart(StreamHistory stream) {
    StreamMetadata old = fenced.getMetadata(stream);
    long startOffset = old.getRetainedStart().offset();
    if (!endOffsetsByName.containsKey(stream.getStreamName())) {
      return startOffset;
    }
    long oldMillis = old.getRetention().maxAgeMillis();
    boolean keepsLonger =
        oldMillis == Retention.FOREVER
            || oldMillis > promoted.getMetadata(stream).getRetention().maxAgeMillis();
    return keepsLonger && startOffset < getPromotedStart(stream).offset()
        ? startOffset
        : Math.max(startOffset, getCutOffset(stream));
  }

  private LogPosition getPromotedStart(StreamHistory stream) {
    return promoted.getMetadata(stream).getRetainedStart();
  }

  private long getCutOffset(StreamHistory stream) {
    return promoted.getMetadata(stream).getResumedOffsets().getFirst();
  }

  private static List<Integer> listStreamIds(SimulatedCluster cluster) {
    return cluster.getMetadata().getStreams().stream().map(StreamMetadata::streamId).toList();
  }

  private <T> T waitForResult(CompletableFuture<T> request) {
    return fenced.waitForResult("a request of the failback", Regions.TIMEOUT, request);
  }
}
