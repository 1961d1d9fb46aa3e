package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static io.orderbus.simulation.access.RightsCluster.GATEWAY;
import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.RightsAdmin.Certificate;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StandbyRightsTest {
  private final RightsCluster primary = RightsCluster.start(_ -> {});
  private final Regions regions = new Regions(primary.cluster());
  private final RightsCluster standby = new RightsCluster(regions.standby);

  @BeforeEach
  void waitForMirror() {
    regions.waitForMirror(STREAM);
  }

  @Test
  void promotionDoesNotRestoreARemovedGateway() {
    primary.applyRights(ADMIN);
    regions.cutLink();

    promoteStandby();

    standby.verifyGatewayIsDenied();
  }

  @Test
  void changeAtTheStandbyReachesThePrimary() {
    primary.applyRights(ADMIN, GATEWAY);

    standby.applyRights(ADMIN);

    primary.verifyGatewayIsDenied();
  }

  @Test
  void keepsTheLaterRightsAndAllRevocationsOfTwoPrimaries() {
    var first = new Certificate("gateway", "a1");
    var second = new Certificate("gateway", "b2");
    Cancellable cut = regions.cutLink();
    primary.applyRights(ADMIN, GATEWAY);
    revokeCertificate(primary, first);
    promoteStandby();
    standby.applyRights(ADMIN);
    revokeCertificate(standby, second);

    cut.cancel();
    primary.cluster().runFor(Duration.ofSeconds(15));

    assertThat(standby.getRights().clients()).containsExactly(ADMIN);
    assertThat(standby.getRights().revoked()).containsExactly(first, second);
    assertThat(primary.getRights()).isEqualTo(standby.getRights());
  }

  @Test
  void newStandbyNeverServesARemovedGateway() {
    primary.applyRights(ADMIN);

    var other = new Regions(primary.cluster(), "other-");
    other.waitForMirror(STREAM);

    RightsCluster added = new RightsCluster(other.standby);
    assertThatThrownBy(
            () ->
                added.waitForResult(
                    added.startClient("gateway").getClient().openReaderAsync(STREAM, 0)))
        .hasMessageContaining("has no right");
  }

  private void promoteStandby() {
    primary.cluster().runFor(Duration.ofSeconds(3));
    standby.waitForResult(standby.startAdmin().getAdmin().promoteStandbyAsync());
    regions.waitForPromotedStreams();
  }

  private static void revokeCertificate(RightsCluster rights, Certificate certificate) {
    rights.waitForResult(
        rights.startAdmin().getRightsAdmin().revokeCertificatesAsync(List.of(certificate)));
  }
}
