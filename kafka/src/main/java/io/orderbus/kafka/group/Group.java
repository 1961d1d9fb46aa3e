package io.orderbus.kafka.group;

import io.orderbus.kafka.request.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One consumer group's membership, by Kafka's classic protocol. Every member joins, one of them
 * computes the assignment, and every member fetches its part. Not thread-safe.
 */
final class Group {
  static final int MAX_MEMBER_COUNT = 1000;

  private enum State {
    /** Waits until every member has joined again, or the rebalance times out. */
    JOINING,
    /** Waits for the leader's assignment. */
    SYNCING,
    STABLE
  }

  private static final class Member {
    JoinGroupRequestData request;
    Set<String> topics = Set.of();
    long lastContactMillis;
    byte[] assignment = new byte[0];
    @Nullable CompletableFuture<JoinGroupResponseData> pendingJoin;
    @Nullable CompletableFuture<SyncGroupResponseData> pendingSync;

    Member(JoinGroupRequestData request) {
      this.request = request;
    }

    boolean isWaiting() {
      return pendingJoin != null || pendingSync != null;
    }

    void failRequests(Errors error, long nowMillis) {
      if (pendingJoin != null) {
        pendingJoin.complete(
            new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(request.memberId()));
        pendingJoin = null;
      }
      finishSync(new SyncGroupResponseData().setErrorCode(error.code()), nowMillis);
    }

    void finishSync(SyncGroupResponseData response, long nowMillis) {
      if (pendingSync != null) {
        pendingSync.complete(response);
        pendingSync = null;
        lastContactMillis = nowMillis;
      }
    }
  }

  /** The first is the leader. */
  private final LinkedHashMap<String, Member> members = new LinkedHashMap<>();

  /** Whether a member had to join again because the history of a topic changed while it ran. */
  private boolean isRecovering;

  private State state = State.STABLE;
  private int generation;
  private long phaseStartMillis;

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Returns the topics to which the members subscribe. */
  Stream<String> streamTopics() {
    return members.values().stream().flatMap(member -> member.topics.stream());
  }

  CompletableFuture<JoinGroupResponseData> joinMember(
      JoinGroupRequestData request, Set<String> topics, long nowMillis) {
    boolean isNew = request.memberId().isEmpty();
    Member member = isNew ? new Member(request) : getMember(request.memberId());
    if (isNew && members.size() == MAX_MEMBER_COUNT) {
      throw new RequestException(
          Errors.GROUP_MAX_SIZE_REACHED,
          "a group has at most %d members".formatted(MAX_MEMBER_COUNT));
    }
    if (findCommonProtocol(request, member).isEmpty()) {
      throw new RequestException(
          Errors.INCONSISTENT_GROUP_PROTOCOL,
          "the members of %s share no assignor".formatted(request.groupId()));
    }
    if (isNew) {
      members.put(UUID.randomUUID().toString(), member);
    }
    startRebalance(nowMillis);
    member.failRequests(Errors.REBALANCE_IN_PROGRESS, nowMillis);
    var response = new CompletableFuture<JoinGroupResponseData>();
    member.request = request;
    member.topics = topics;
    member.pendingJoin = response;
    finishJoinIfComplete(nowMillis);
    return response;
  }

  CompletableFuture<SyncGroupResponseData> syncMember(
      SyncGroupRequestData request, long nowMillis) {
    Member member = recordContact(request.memberId(), request.generationId(), nowMillis);
    checkNotIn(State.JOINING);
    member.failRequests(Errors.REBALANCE_IN_PROGRESS, nowMillis);
    var response = new CompletableFuture<SyncGroupResponseData>();
    member.pendingSync = response;
    if (state == State.SYNCING && request.memberId().equals(members.firstEntry().getKey())) {
      state = State.STABLE;
      for (SyncGroupRequestAssignment assignment : request.assignments()) {
        Member assignee = members.get(assignment.memberId());
        if (assignee != null) {
          assignee.assignment = assignment.assignment();
        }
      }
    }
    if (state == State.STABLE) {
      members
          .values()
          .forEach(
              each ->
                  each.finishSync(
                      new SyncGroupResponseData().setAssignment(each.assignment), nowMillis));
    }
    return response;
  }

  void handleHeartbeat(String memberId, int memberGeneration, long nowMillis) {
    recordContact(memberId, memberGeneration, nowMillis);
    checkNotIn(State.JOINING);
  }

  /**
   * A member may commit until it has joined the next generation. Others may while the group is
   * empty.
   */
  void checkCommit(String memberId, int memberGeneration, long nowMillis) {
    if (memberGeneration >= 0 || !members.isEmpty()) {
      recordContact(memberId, memberGeneration, nowMillis);
      checkNotIn(State.SYNCING);
    }
  }

  void startRecovery() {
    isRecovering = true;
  }

  boolean isRecovering() {
    return isRecovering;
  }

  void removeMember(String memberId, long nowMillis) {
    getMember(memberId).failRequests(Errors.UNKNOWN_MEMBER_ID, nowMillis);
    members.remove(memberId);
    startRebalance(nowMillis);
    finishJoinIfComplete(nowMillis);
  }

  /** Removes the members that are silent, or that have delayed a rebalance for too long. */
  void removeExpiredMembers(long nowMillis) {
    long rebalanceTimeoutMillis =
        members.values().stream()
            .mapToLong(
                member ->
                    member.request.rebalanceTimeoutMs() < 0
                        ? member.request.sessionTimeoutMs()
                        : member.request.rebalanceTimeoutMs())
            .max()
            .orElse(0);
    boolean isOverdue =
        state != State.STABLE && nowMillis - phaseStartMillis > rebalanceTimeoutMillis;
    members.entrySet().stream()
        .filter(entry -> !entry.getValue().isWaiting())
        .filter(
            entry ->
                isOverdue
                    || nowMillis - entry.getValue().lastContactMillis
                        > entry.getValue().request.sessionTimeoutMs())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(memberId -> removeMember(memberId, nowMillis));
  }

  /** Fails every waiting request, because another endpoint now coordinates the group. */
  void abandonMembers(long nowMillis) {
    members.values().forEach(member -> member.failRequests(Errors.NOT_COORDINATOR, nowMillis));
    members.clear();
  }

  private void startRebalance(long nowMillis) {
    if (state != State.JOINING) {
      state = State.JOINING;
      phaseStartMillis = nowMillis;
      members
          .values()
          .forEach(member -> member.failRequests(Errors.REBALANCE_IN_PROGRESS, nowMillis));
    }
  }

  private void finishJoinIfComplete(long nowMillis) {
    if (members.isEmpty()
        || members.values().stream().anyMatch(member -> member.pendingJoin == null)) {
      return;
    }
    state = State.SYNCING;
    phaseStartMillis = nowMillis;
    generation++;
    String leaderId = members.firstEntry().getKey();
    Member leader = members.firstEntry().getValue();
    String protocol = findCommonProtocol(leader.request, leader).orElseThrow();
    List<JoinGroupResponseMember> subscriptions = new ArrayList<>();
    members.forEach(
        (memberId, member) ->
            subscriptions.add(
                new JoinGroupResponseMember()
                    .setMemberId(memberId)
                    .setMetadata(member.request.protocols().find(protocol).metadata())));
    members.forEach(
        (memberId, member) -> {
          Objects.requireNonNull(member.pendingJoin)
              .complete(
                  new JoinGroupResponseData()
                      .setGenerationId(generation)
                      .setProtocolName(protocol)
                      .setLeader(leaderId)
                      .setMemberId(memberId)
                      .setMembers(memberId.equals(leaderId) ? subscriptions : List.of()));
          member.pendingJoin = null;
          member.assignment = new byte[0];
          member.lastContactMillis = nowMillis;
        });
  }

  /**
   * Returns the first protocol of {@code request} that all members other than its sender support.
   */
  private Optional<String> findCommonProtocol(JoinGroupRequestData request, Member sender) {
    return request.protocols().stream()
        .map(JoinGroupRequestProtocol::name)
        .filter(
            name ->
                members.values().stream()
                    .allMatch(
                        member ->
                            member.equals(sender) || member.request.protocols().find(name) != null))
        .findFirst();
  }

  private Member recordContact(String memberId, int memberGeneration, long nowMillis) {
    Member member = getMember(memberId);
    if (memberGeneration != generation) {
      throw new RequestException(
          Errors.ILLEGAL_GENERATION,
          "the member has generation %d, and its group %d".formatted(memberGeneration, generation));
    }
    member.lastContactMillis = nowMillis;
    return member;
  }

  private Member getMember(String memberId) {
    Member member = members.get(memberId);
    if (member == null) {
      throw new RequestException(
          Errors.UNKNOWN_MEMBER_ID, "the sender is not a member of the group");
    }
    return member;
  }

  private void checkNotIn(State forbiddenState) {
    if (state == forbiddenState) {
      throw new RequestException(Errors.REBALANCE_IN_PROGRESS, "the group is rebalancing");
    }
  }
}
