package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The export of a failback has every record that the failback discards. */
final class FailbackExportTest {
  private final ArchiveCluster east = new ArchiveCluster();
  private final Regions regions = new Regions(east.cluster);
  private final ArchiveCluster west = new ArchiveCluster(regions.standby);
  private final Producer producer = east.openProducer("gateway");
  private Cancellable cut;

  @BeforeEach
  void promoteStandby() {
    east.appendObjects(producer, 1);
    regions.verifyMirror(STREAM, 10);
    cut = regions.cutLink();
    regions.promoteStandby();
  }

  @Test
  void listsAStreamThatWasCreatedBetweenTwoPromotions() {
    healLink(east);
    Admin admin = east.client.getAdmin();
    east.waitForResult(admin.failBackAsync(listUnreplicatedRecords(east)));
    regions.verifyMirror(STREAM, 10);
    cut = regions.cutLink();
    west.createStream("quotes");

    regions.promoteCluster(east.cluster);
    east.createStream("trades");
    east.waitForResult(admin.deleteStreamAsync("trades"));
    healLink(west);

    assertThat(listUnreplicatedRecords(west))
        .extracting(UnreplicatedRecords::streamName)
        .containsExactly(STREAM, "quotes");
  }

  /** A partition keeps the fence from the owner and the targets. */
  @Test
  void listsNothingWhileADeposedOwnerCanCommit() {
    Host owner = east.cluster.getServer(east.waitForOwnerId());
    Predicate<Host> ownerAndClient = List.of(owner, east.clientHost)::contains;
    Cancellable partition =
        east.cluster
            .getNetworkFaults()
            .isolateHosts(ownerAndClient.or(east.cluster.getServers(Role.STORAGE)::contains));
    healLink(east);

    ClientHost operator = east.cluster.startClient("a");
    var listing = operator.getClient().getAdmin().listUnreplicatedRecordsAsync();
    east.cluster.runFor(Duration.ofSeconds(2));

    assertThat(east.waitForResult(producer.appendRecordAsync(new byte[1])))
        .isInstanceOf(AppendResult.Committed.class);
    assertThat(listing).isNotCompleted();
    partition.cancel();
    assertThat(east.waitForResult(listing)).containsExactly(new UnreplicatedRecords(STREAM, 1, 10));
    assertThat(east.readRecords(10)).hasSize(1);
  }

  private void healLink(ArchiveCluster oldPrimary) {
    cut.cancel();
    regions.waitForRole(oldPrimary.cluster, ClusterRole.FENCED);
    east.cluster.runFor(Duration.ofSeconds(1));
  }

  private static List<UnreplicatedRecords> listUnreplicatedRecords(ArchiveCluster fenced) {
    return fenced.waitForResult(fenced.client.getAdmin().listUnreplicatedRecordsAsync());
  }
}
