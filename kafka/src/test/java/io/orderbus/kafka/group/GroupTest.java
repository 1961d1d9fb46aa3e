package io.orderbus.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.kafka.request.RequestException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class GroupTest {
  private static final int SESSION_TIMEOUT_MILLIS = 1000;
  private static final int REBALANCE_TIMEOUT_MILLIS = 5000;

  private final Group group = new Group();

  @Test
  void secondMemberWaitsForTheFirstAndGetsItsAssignment() {
    String first = createStableMember();
    var joining = joinGroup("", 0, "roundrobin");
    assertThat(joining).isNotDone();
    assertError(() -> group.handleHeartbeat(first, 1, 0), Errors.REBALANCE_IN_PROGRESS);
    group.checkCommit(first, 1, 0);

    JoinGroupResponseData leader = joinGroup(first, 0, "range", "roundrobin").join();
    String second = joining.join().memberId();
    assertThat(leader.protocolName()).isEqualTo("roundrobin");
    assertThat(leader.members())
        .extracting(JoinGroupResponseMember::memberId)
        .containsExactly(first, second);
    assertThat(joining.join().members()).isEmpty();
    assertError(() -> group.checkCommit(first, 1, 0), Errors.ILLEGAL_GENERATION);
    assertError(() -> group.checkCommit(first, 2, 0), Errors.REBALANCE_IN_PROGRESS);

    var syncing = group.syncMember(createSync(second, 2), 0);
    assertThat(syncing).isNotDone();
    var assignment =
        new SyncGroupRequestAssignment().setMemberId(second).setAssignment(new byte[] {7});
    assertThat(
            group
                .syncMember(createSync(first, 2).setAssignments(List.of(assignment)), 0)
                .join()
                .assignment())
        .isEmpty();
    assertThat(syncing.join().assignment()).containsExactly(7);
  }

  @Test
  void removesSilentMemberAndRefusesItsCommit() {
    String silent = createStableMember();
    var joining = joinGroup("", 0, "range");
    group.removeExpiredMembers(SESSION_TIMEOUT_MILLIS);
    assertThat(joining).isNotDone();

    group.removeExpiredMembers(SESSION_TIMEOUT_MILLIS + 1);
    assertThat(joining.getNow(null).leader()).isNotEqualTo(silent);
    assertError(
        () -> group.checkCommit(silent, 1, SESSION_TIMEOUT_MILLIS + 1), Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void removesLeaderThatSendsHeartbeatsButNoAssignment() {
    String leader = createStableMember();
    var joining = joinGroup("", 0, "range");
    joinGroup(leader, 0, "range");
    var syncing = group.syncMember(createSync(joining.join().memberId(), 2), 0);
    group.handleHeartbeat(leader, 2, REBALANCE_TIMEOUT_MILLIS);
    group.removeExpiredMembers(REBALANCE_TIMEOUT_MILLIS);
    assertThat(syncing).isNotDone();

    group.removeExpiredMembers(REBALANCE_TIMEOUT_MILLIS + 1);
    assertThat(syncing.getNow(null).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    assertThat(joinGroup(joining.join().memberId(), REBALANCE_TIMEOUT_MILLIS + 2, "range"))
        .isDone();
  }

  @Test
  void refusesMemberWithoutCommonAssignor() {
    String member = createStableMember();
    assertError(() -> joinGroup("", 0, "sticky"), Errors.INCONSISTENT_GROUP_PROTOCOL);
    group.handleHeartbeat(member, 1, 0);
  }

  @Test
  void acceptsCommitWithoutMembershipOnlyWhileEmpty() {
    String member = createStableMember();
    assertError(() -> group.checkCommit("", -1, 0), Errors.UNKNOWN_MEMBER_ID);
    group.removeMember(member, 0);
    group.checkCommit("", -1, 0);
  }

  @Test
  void abandonedGroupAnswersItsWaitingMembers() {
    createStableMember();
    var joining = joinGroup("", 0, "range");
    group.abandonMembers(0);
    assertThat(joining.getNow(null).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    assertThat(group.isEmpty()).isTrue();
  }

  private String createStableMember() {
    String memberId = joinGroup("", 0, "range", "roundrobin").join().memberId();
    assertThat(group.syncMember(createSync(memberId, 1), 0)).isDone();
    return memberId;
  }

  private CompletableFuture<JoinGroupResponseData> joinGroup(
      String memberId, long nowMillis, String... protocols) {
    var request =
        new JoinGroupRequestData()
            .setMemberId(memberId)
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS);
    Stream.of(protocols)
        .forEach(name -> request.protocols().add(new JoinGroupRequestProtocol().setName(name)));
    return group.joinMember(request, Set.of(), nowMillis);
  }

  private static SyncGroupRequestData createSync(String memberId, int generation) {
    return new SyncGroupRequestData().setMemberId(memberId).setGenerationId(generation);
  }

  private static void assertError(Runnable action, Errors expected) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.getError()).isEqualTo(expected));
  }
}
