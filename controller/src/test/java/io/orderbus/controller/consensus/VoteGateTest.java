package io.orderbus.controller.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.consensus.ConsensusMessage.LogStatus;
import io.orderbus.controller.consensus.ConsensusMessage.PreVoteResult;
import io.orderbus.controller.consensus.ConsensusMessage.RequestPreVote;
import io.orderbus.controller.consensus.ConsensusMessage.RequestVote;
import io.orderbus.controller.consensus.ConsensusMessage.VoteResult;
import io.orderbus.controller.consensus.LogRecord.CleanStop;
import io.orderbus.controller.consensus.LogRecord.Vote;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final LogId BEST_LOG = new LogId(4, 10);
  private static final LogId LONGER_OLDER_LOG = new LogId(3, 20);

  private final VoteGate gate = new VoteGate(List.of("b", "c"), List.of());

  @BeforeEach
  void openGate() {
    gate.handleStatus("b", new LogStatus(4, BEST_LOG));
    gate.handleStatus("b", new LogStatus(4, BEST_LOG));
    assertThat(gate.isOpen()).isFalse();
    gate.handleStatus("c", new LogStatus(7, LONGER_OLDER_LOG));
    gate.handlePeerRunCount("b", 100);
    assertThat(gate.isOpen()).isFalse();
    gate.handlePeerRunCount("c", 200);
    assertThat(gate.isOpen()).isTrue();
  }

  @Test
  void startsWithVoteSpentInHighestTerm() {
    assertThat(gate.getInitialVote(new Vote(0, ""), "a")).isEqualTo(new Vote(7, "a"));
    assertThat(gate.getInitialVote(new Vote(9, ""), "a")).isEqualTo(new Vote(9, "a"));
  }

  @Test
  void refusesCandidatesBehindBestLog() {
    assertThat(gate.permitsReceiving(new RequestVote(8, LONGER_OLDER_LOG, true), LogId.NONE))
        .isFalse();
    assertThat(gate.permitsSending(new RequestPreVote(8, new LogId(4, 9)))).isFalse();
    assertThat(gate.permitsReceiving(new RequestVote(8, BEST_LOG, true), LogId.NONE)).isTrue();
  }

  @Test
  void ignoresVotesUntilOwnLogHasCaughtUp() {
    assertThat(gate.permitsReceiving(new PreVoteResult(8, true), LogId.NONE)).isFalse();
    assertThat(gate.permitsReceiving(new VoteResult(8, true), LogId.NONE)).isFalse();
    assertThat(gate.permitsReceiving(new VoteResult(8, true), BEST_LOG)).isTrue();
  }

  @Test
  void recordsNoCleanStopUntilOwnLogHasCaughtUp() {
    assertThat(gate.createCleanStop(LONGER_OLDER_LOG, OptionalLong.of(300))).isEmpty();
    assertThat(gate.createCleanStop(BEST_LOG, OptionalLong.of(300)))
        .contains(new CleanStop(List.of(100L, 200L, 300L)));
  }

  @Test
  void opensWhenTwoWitnessesHaveCountedNoRunSinceCleanStop() {
    VoteGate restarted = new VoteGate(List.of("b", "c"), List.of(100L, 200L, 300L));
    restarted.handleRunCount(301);
    restarted.handleRunCount(301);
    restarted.handlePeerRunCount("c", 202);
    assertThat(restarted.isOpen()).isFalse();
    restarted.handlePeerRunCount("b", 101);
    assertThat(restarted.isOpen()).isTrue();
  }

  @Test
  void keepsLowestReportOfEachPeer() {
    gate.handleStatus("b", new LogStatus(4, new LogId(4, 50)));
    assertThat(gate.permitsSending(new RequestPreVote(8, BEST_LOG))).isTrue();
    gate.handleStatus("b", new LogStatus(4, new LogId(4, 9)));
    assertThat(gate.permitsSending(new RequestPreVote(8, new LogId(4, 9)))).isTrue();
  }
}
