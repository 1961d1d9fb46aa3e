package io.orderbus.rig.history;

import static io.orderbus.rig.history.SyntheticRun.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.history.Intervals.Interval;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Fault.Action;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultTimelineTest {
  private static final Set<String> ZONE_A = Set.of("server-a", "clients-a");

  @TempDir Path directory;
  private SyntheticRun run;

  @BeforeEach
  void createRun() {
    run = new SyntheticRun(directory, "{duration: 60s, streams: [{rate: 1}]}");
  }

  @Test
  void isolatesOnlyTheCutZoneUntilFiveSecondsAfterTheLastHeal() {
    run.cutZone(Zone.A, 1_000, 2_000);
    run.cutZone(Zone.A, 4_000, 5_000);

    assertThat(getIsolation(Zone.A)).containsExactly(createInterval(1_000, 10_000));
    assertThat(getIsolation(Zone.B)).isEmpty();
  }

  @Test
  void isolatesAZoneOnlyWhileCutsToBothOtherZonesOverlap() {
    run.addFault(Action.CUT, 1_000, 3_000, ZONE_A, Set.of("server-b", "clients-b"));
    run.addFault(Action.CUT, 2_000, 9_000, Set.of("server-c", "clients-c"), ZONE_A);

    assertThat(getIsolation(Zone.A)).containsExactly(createInterval(2_000, 8_000));
    assertThat(getIsolation(Zone.C)).isEmpty();
  }

  @Test
  void isolatesNobodyByACutBetweenServersOrByPacketLoss() {
    run.addFault(Action.CUT, 1_000, 2_000, Set.of("server-a"), Set.of("server-b", "server-c"));
    run.addFault(Action.PACKET_LOSS, 1_000, 2_000, ZONE_A, Set.of("server-b", "server-c"));

    assertThat(getIsolation(Zone.A)).isEmpty();
  }

  @Test
  void isolatesAClientThatIsCutFromEveryServer() {
    run.addFault(
        Action.CUT, 1_000, 2_000, Set.of("clients-a"), Set.of("server-a", "server-b", "server-c"));

    assertThat(getIsolation(Zone.A)).containsExactly(createInterval(1_000, 7_000));
  }

  @Test
  void suspendsAKilledWorkerUntilItRunsAgain() {
    run.addFault(Action.KILL, 1_000, 2_000, Set.of("clients-a"), Set.of());
    RunHistory history = run.getHistory();
    history.files().recordWorkerStart(getWorker(Zone.A), 2_700 * MILLISECOND);

    assertThat(history.computeAvailability(getWorker(Zone.A)).suspended().toList())
        .containsExactly(createInterval(1_000, 2_700));
  }

  private WorkerPlan getWorker(Zone zone) {
    return run.getHistory().plan().workers().get(zone.ordinal());
  }

  private List<Interval> getIsolation(Zone zone) {
    return run.getHistory().computeAvailability(getWorker(zone)).isolated().toList();
  }

  private static Interval createInterval(long fromMillis, long toMillis) {
    return new Interval(fromMillis * MILLISECOND, toMillis * MILLISECOND);
  }
}
