package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Cuts the link, and promotes the standby during its faults. The old primary continues, so its
 * history has the true outcome of each write.
 */
final class PromotionCheck {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int QUERY_COUNT_PER_KIND = 8;

  private final Regions regions;
  private final Sampler sampler;
  private final Cancellable cut;
  private final List<RecordingReader> standbyReaders;

  PromotionCheck(Regions regions, Sampler sampler, List<RecordingReader> standbyReaders) {
    this.regions = regions;
    this.sampler = sampler;
    this.standbyReaders = standbyReaders;
    this.cut = regions.cutLink();
    standbyReaders.forEach(RecordingReader::expectFailure);
    requestPromotion(regions.standby.startClient(sampler.drawElement(SimulatedCluster.ZONES)));
  }

  /** Call it once the faults have ended, and the primary's history is complete. */
  void verifyPromotion() {
    regions.waitForPromotedStreams();
    ClientHost client = regions.standby.startClient(SimulatedCluster.ZONES.getFirst());
    for (StreamHistory stream : regions.primary.getStreams()) {
      StreamMetadata metadata = regions.standby.getMetadata(stream);
      assertThat(metadata.getResumedOffsets()).hasSize(1);
      long cutOffset = metadata.getResumedOffsets().getFirst();
      assertThat(standbyReaders)
          .filteredOn(reader -> reader.getStream() == stream)
          .allSatisfy(reader -> assertThat(reader.getNextOffset()).isLessThanOrEqualTo(cutOffset));
      RecordingReader reader = client.openReader(stream, 0);
      regions.primary.waitUntil(
          reader + " reaches the cut", Regions.TIMEOUT, () -> reader.getNextOffset() >= cutOffset);
      assertThat(waitForResult(client.getClient().getEndOffsetAsync(stream.getStreamName())).join())
          .isEqualTo(cutOffset);
      selectWrites(stream, cutOffset)
          .forEach(write -> verifyOutcome(client, stream, write, cutOffset));
    }
  }

  /** Lets the clusters meet during further faults. */
  void verifyFence(RegionFaults faults) {
    cut.cancel();
    faults.repeatFaults(Duration.ofSeconds(sampler.drawInt(1, 3)));
    regions.waitForRole(regions.primary, ClusterRole.FENCED);
    assertThat(regions.primary.getMetadata().getStreams()).allMatch(StreamMetadata::isMirror);
    assertThat(regions.standby.getMetadata().getTerm().role()).isEqualTo(ClusterRole.PROMOTED);
  }

  private void requestPromotion(ClientHost client) {
    var _ =
        client
            .getClient()
            .getAdmin()
            .promoteStandbyAsync()
            .exceptionally(
                _ -> {
                  client.getEventLoop().schedule(RETRY_DELAY_NANOS, () -> requestPromotion(client));
                  return null;
                });
  }

  /** Returns the committed writes on both sides of the cut, and some others. */
  private List<Write> selectWrites(StreamHistory stream, long cutOffset) {
    List<Write> transmitted =
        stream.getWrites().stream()
            .filter(write -> write.getWriteId() != null && write.hasOutcome())
            .toList();
    return Stream.concat(
            transmitted.stream()
                .filter(Write::isCommitted)
                .sorted(Comparator.comparingLong(write -> Math.abs(write.getOffset() - cutOffset)))
                .limit(QUERY_COUNT_PER_KIND),
            Stream.generate(() -> sampler.drawElement(transmitted))
                .limit(Math.min(transmitted.size(), QUERY_COUNT_PER_KIND)))
        .toList();
  }

  private void verifyOutcome(ClientHost client, StreamHistory stream, Write write, long cutOffset) {
    CompletableFuture<AppendResult.Outcome> query =
        waitForResult(client.getClient().getAppendOutcomeAsync(write.getWriteId()));
    Object answer =
        query.isCompletedExceptionally()
            ? ((OrderbusException) query.exceptionNow()).getCode()
            : query.resultNow();
    LogPosition start = regions.standby.getMetadata(stream).getRetainedStart();
    boolean isCopied = write.isCommitted() && write.getOffset() < cutOffset;
    boolean isRetained = isCopied && write.getOffset() >= start.offset();
    if (answer == Code.EXPIRED && !start.equals(LogPosition.FIRST) && !isRetained) {
      return;
    }
    assertThat(answer)
        .as("the outcome of %s with the cut at offset=%d", write, cutOffset)
        .isEqualTo(isCopied ? new AppendResult.Committed(write.getOffset()) : Code.DATA_LOST);
  }

  private <T> CompletableFuture<T> waitForResult(CompletableFuture<T> request) {
    regions.primary.waitUntil(
        "a request to the promoted cluster", Regions.TIMEOUT, request::isDone);
    return request;
  }
}
