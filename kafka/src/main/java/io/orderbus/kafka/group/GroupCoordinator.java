package io.orderbus.kafka.group;

import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;

/** Answers the requests about the membership of this endpoint's groups. Thread-safe. */
public final class GroupCoordinator {
  private static final int MAX_GROUP_COUNT = 10_000;
  private static final int MIN_SESSION_TIMEOUT_MILLIS = 1000;
  private static final int MAX_SESSION_TIMEOUT_MILLIS = 30 * 60 * 1000;
  private static final byte GROUP_KEY_TYPE = 0;

  private final EndpointSet endpoints;
  private final Map<String, Group> groups = new HashMap<>();

  public GroupCoordinator(EndpointSet endpoints) {
    this.endpoints = endpoints;
  }

  public FindCoordinatorResponseData handleFindCoordinator(
      Caller caller, FindCoordinatorRequestData request) {
    if (request.keyType() != GROUP_KEY_TYPE) {
      var refusal =
          new RequestException(
              Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
              "transactions and share groups are not supported");
      return new FindCoordinatorResponseData()
          .setErrorCode(refusal.reportError(caller))
          .setErrorMessage(refusal.getMessage());
    }
    int nodeId = endpoints.selectNodeId(request.key());
    Address address = endpoints.getAddress(nodeId);
    return new FindCoordinatorResponseData()
        .setNodeId(nodeId)
        .setHost(address.host())
        .setPort(address.port());
  }

  public synchronized CompletableFuture<JoinGroupResponseData> handleJoinGroup(
      Caller caller, JoinGroupRequestData request) {
    try {
      Group group = getGroup(request.groupId());
      Set<String> topics = parseSubscriptions(request);
      // The group's leader assigns the topics of all members.
      if (!caller.policy().hasAnyRight(caller.name())
          || !group.streamTopics().allMatch(topic -> caller.hasRight(Action.READ, topic))) {
        throw new RequestException(
            Errors.GROUP_AUTHORIZATION_FAILED,
            "a member of %s needs the right to read all of its topics"
                .formatted(request.groupId()));
      }
      if (request.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MILLIS
          || request.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MILLIS) {
        throw new RequestException(
            Errors.INVALID_SESSION_TIMEOUT,
            "session.timeout.ms=%d is not from 1 s to 30 minutes"
                .formatted(request.sessionTimeoutMs()));
      }
      if (group.isEmpty() && groups.size() >= MAX_GROUP_COUNT) {
        throw new RequestException(
            Errors.GROUP_MAX_SIZE_REACHED,
            "an endpoint has at most %d groups".formatted(MAX_GROUP_COUNT));
      }
      topics.removeIf(topic -> !caller.hasRight(Action.READ, topic));
      CompletableFuture<JoinGroupResponseData> response =
          group.joinMember(request, topics, getTimeMillis());
      groups.put(request.groupId(), group);
      return response;
    } catch (RequestException e) {
      return CompletableFuture.completedFuture(
          new JoinGroupResponseData().setErrorCode(e.reportError(caller)));
    }
  }

  public synchronized CompletableFuture<SyncGroupResponseData> handleSyncGroup(
      SyncGroupRequestData request) {
    try {
      return getGroup(request.groupId()).syncMember(request, getTimeMillis());
    } catch (RequestException e) {
      return CompletableFuture.completedFuture(
          new SyncGroupResponseData().setErrorCode(e.getError().code()));
    }
  }

  public HeartbeatResponseData handleHeartbeat(HeartbeatRequestData request) {
    Errors error =
        runOnGroup(
            request.groupId(),
            group ->
                group.handleHeartbeat(request.memberId(), request.generationId(), getTimeMillis()));
    return new HeartbeatResponseData().setErrorCode(error.code());
  }

  public LeaveGroupResponseData handleLeaveGroup(LeaveGroupRequestData request) {
    Errors error =
        runOnGroup(
            request.groupId(), group -> group.removeMember(request.memberId(), getTimeMillis()));
    return new LeaveGroupResponseData().setErrorCode(error.code());
  }

  /** Ends the expired sessions, and drops the groups that have moved. Call it periodically. */
  public synchronized void removeExpiredMembers() {
    long nowMillis = getTimeMillis();
    groups.forEach(
        (groupId, group) -> {
          if (isCoordinatorOf(groupId)) {
            group.removeExpiredMembers(nowMillis);
          } else {
            group.abandonMembers(nowMillis);
          }
        });
    groups.values().removeIf(Group::isEmpty);
  }

  /** Throws a {@link RequestException} unless the sender may commit the group's offsets now. */
  synchronized void checkCommit(OffsetCommitRequestData request) {
    getGroup(request.groupId())
        .checkCommit(request.memberId(), request.generationIdOrMemberEpoch(), getTimeMillis());
  }

  /** Lets the group fetch offsets from before a loss, for as long as it has members. */
  synchronized void startRecovery(String groupId) {
    getGroup(groupId).startRecovery();
  }

  synchronized boolean isRecovering(String groupId) {
    Group group = groups.get(groupId);
    return group != null && group.isRecovering();
  }

  /** Throws a {@link RequestException} unless {@code groupId} can name a reader. */
  static void checkGroupId(String groupId) {
    try {
      Limits.checkName("group.id", groupId);
    } catch (IllegalArgumentException e) {
      throw new RequestException(Errors.INVALID_GROUP_ID, CommandException.formatMessage(e));
    }
  }

  private synchronized Errors runOnGroup(String groupId, Consumer<Group> action) {
    try {
      action.accept(getGroup(groupId));
      return Errors.NONE;
    } catch (RequestException e) {
      return e.getError();
    }
  }

  /** Returns an empty group, and does not store it, if there is none. */
  private Group getGroup(String groupId) {
    checkGroupId(groupId);
    if (!isCoordinatorOf(groupId)) {
      throw new RequestException(Errors.NOT_COORDINATOR, "another endpoint coordinates " + groupId);
    }
    return Objects.requireNonNullElseGet(groups.get(groupId), Group::new);
  }

  private boolean isCoordinatorOf(String groupId) {
    return endpoints.selectNodeId(groupId) == endpoints.getOwnNodeId();
  }

  private static Set<String> parseSubscriptions(JoinGroupRequestData request) {
    if (!request.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
      throw new RequestException(
          Errors.INCONSISTENT_GROUP_PROTOCOL, "only groups of consumers are supported");
    }
    Set<String> topics = new HashSet<>();
    for (JoinGroupRequestProtocol protocol : request.protocols()) {
      try {
        // Some clients state a later version than they send. Each begins with version 0's fields.
        ByteBuffer subscription = ByteBuffer.wrap(protocol.metadata());
        ConsumerProtocol.deserializeVersion(subscription);
        topics.addAll(
            ConsumerProtocol.deserializeConsumerProtocolSubscription(subscription, (short) 0)
                .topics());
      } catch (SchemaException e) {
        throw new RequestException(
            Errors.INCONSISTENT_GROUP_PROTOCOL,
            "the subscription of protocol %s is malformed: %s"
                .formatted(protocol.name(), CommandException.formatMessage(e)));
      }
    }
    return topics;
  }

  private static long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
