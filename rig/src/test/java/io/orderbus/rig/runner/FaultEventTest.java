package io.orderbus.rig.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.workload.Workload;
import org.junit.jupiter.api.Test;

class FaultEventTest {
  @Test
  void resolvesSelectorsBeforeAnyFaultOfTheSameInstantAndHealsByTheEnd() {
    Workload workload =
        TestFaults.parseWorkload(
            "{at: 10s, duration: 5s, action: kill, target: {role: owner}}",
            "{at: 15s, action: cut, target: {role: owner, as_of: 10s}, peer: {zone: a}}",
            "{at: 50s, duration: 99s, action: pause, target: {role: broker}}");
    assertThat(FaultEvent.createSchedule(workload.faults(), workload.durationNanos()))
        .map(event -> event.timeNanos() / 1_000_000_000 + " " + event.step() + event.faultIndex())
        .containsExactly(
            "10 RESOLVE_TARGET0",
            "10 RESOLVE_TARGET1",
            "10 BEGIN0",
            "15 RESOLVE_PEER1",
            "15 BEGIN1",
            "15 HEAL0",
            "50 RESOLVE_TARGET2",
            "50 BEGIN2",
            "60 HEAL1",
            "60 HEAL2");
  }
}
