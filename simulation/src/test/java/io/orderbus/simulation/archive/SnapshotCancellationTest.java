package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotCancellationTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SnapshotCluster snapshots = new SnapshotCluster(venue);
  private final Producer producer = venue.openProducer(MATCHER);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledOperationKeepsTheSnapshot(boolean deletes) {
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 0, new byte[1]);
    AtomicBoolean hasRoute = new AtomicBoolean();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Response(_, Result.StreamRoute _)) {
                hasRoute.set(true);
              }
            });
    CompletableFuture<?> operation =
        deletes
            ? snapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER)
            : snapshots.getStore().storeSnapshotAsync(producer, 0, ByteBuffer.allocate(2));
    venue.cluster.waitUntil("the route is found", ofSeconds(1), hasRoute::get);

    assertThat(operation.cancel(false)).isTrue();
    venue.cluster.runFor(ofSeconds(5));

    assertThat(snapshots.listSnapshots()).containsExactly(stored);
  }
}
