package io.orderbus.kafka.group;

import io.orderbus.client.NamedReader;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamHistory;
import io.orderbus.kafka.group.GroupSession.KnownOffset;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.Concurrency;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.kafka.topic.LeaderEpochs;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.protocol.Limits;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Answers OffsetCommit and OffsetFetch. A group is a named reader of each topic. Thread-safe. */
public final class GroupOffsetHandler {
  private static final long NO_OFFSET = -1;
  private static final Errors RETRY_ERROR = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  /** Groups never expire, so they leave a tenth of a stream's names to other readers. */
  private static final int MAX_READER_COUNT_FOR_NEW_GROUP =
      Limits.MAX_NAMED_READERS_PER_STREAM * 9 / 10;

  /** By the hash of the topic. New groups are counted and created one at a time. */
  private final Object[] creationLocks = Stream.generate(Object::new).limit(64).toArray();

  private final OrderbusClient client;
  private final GroupCoordinator coordinator;

  public GroupOffsetHandler(OrderbusClient client, GroupCoordinator coordinator) {
    this.client = client;
    this.coordinator = coordinator;
  }

  /** Throws, which closes the connection, if the request may have been overtaken. */
  public OffsetCommitResponseData handleOffsetCommit(
      Caller caller, GroupSession session, OffsetCommitRequestData request) {
    return new OffsetCommitResponseData()
        .setTopics(
            Concurrency.mapConcurrently(
                request.topics(),
                topic ->
                    new OffsetCommitResponseTopic()
                        .setName(topic.name())
                        .setPartitions(
                            topic.partitions().stream()
                                .map(
                                    partition ->
                                        commitOffset(
                                            caller, session, request, topic.name(), partition))
                                .toList())));
  }

  public OffsetFetchResponseData handleOffsetFetch(
      Caller caller, GroupSession session, OffsetFetchRequestData request, short version) {
    var response = new OffsetFetchResponseData();
    boolean listsAllTopics = request.topics() == null;
    for (OffsetFetchResponseTopic topic :
        Concurrency.mapConcurrently(
            listsAllTopics ? listReadableTopics(caller) : request.topics(),
            topic ->
                new OffsetFetchResponseTopic()
                    .setName(topic.name())
                    .setPartitions(
                        topic.partitionIndexes().stream()
                            .map(
                                index -> fetchOffset(caller, session, request, topic.name(), index))
                            .toList()))) {
      // From version 2 on, clients retry only an error of the whole response.
      if (version >= 2
          && topic.partitions().stream()
              .anyMatch(partition -> partition.errorCode() == RETRY_ERROR.code())) {
        return new OffsetFetchResponseData().setErrorCode(RETRY_ERROR.code());
      }
      if (!listsAllTopics || topic.partitions().getFirst().committedOffset() != NO_OFFSET) {
        response.topics().add(topic);
      }
    }
    return response;
  }

  private OffsetCommitResponsePartition commitOffset(
      Caller caller,
      GroupSession session,
      OffsetCommitRequestData request,
      String topic,
      OffsetCommitRequestPartition partition) {
    var response =
        new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
    try {
      caller.checkAccess(Action.READ, topic, partition.partitionIndex());
      if (partition.committedMetadata() != null && !partition.committedMetadata().isEmpty()) {
        throw new RequestException(
            Errors.OFFSET_METADATA_TOO_LARGE, "a named reader stores no metadata");
      }
      coordinator.checkCommit(request);
      String groupId = request.groupId();
      long offset = partition.committedOffset();
      StreamHistory history = LeaderEpochs.checkSettled(client.getStreamHistory(topic));
      Optional<NamedReader> row = findRow(client.getNamedReaders().listReaders(topic), groupId);
      Optional<KnownOffset> known = session.findOffset(groupId, topic);
      checkHistory(request, topic, partition, history, known, row);
      known.ifPresent(found -> checkNotOvertaken(topic, history, found, row));
      Instant commitTime =
          storePosition(caller, groupId, topic, row, history.start().withOffset(offset));
      session.recordOffset(
          topic,
          new KnownOffset(
              groupId, LeaderEpochs.getEpoch(history), offset, Optional.of(commitTime)));
      return response;
    } catch (OrderbusException | RequestException e) {
      return response.setErrorCode(reportFailure(caller, e));
    }
  }

  /**
   * A commit can wait in a paused endpoint while the client commits again elsewhere, or an operator
   * moves the group. No error code would stop the commits behind it, so this ends the connection. A
   * client that still waits repeats the commit on a new one.
   */
  private void checkNotOvertaken(
      String topic, StreamHistory history, KnownOffset known, Optional<NamedReader> row) {
    int leaderEpoch = LeaderEpochs.getEpoch(history);
    // A loss can remove the row or restore an earlier one, but that one is then stale.
    boolean isUnchanged =
        known.leaderEpoch() == leaderEpoch
            ? row.map(NamedReader::commitTime).equals(known.commitTime())
                && row.stream().allMatch(found -> found.stale() || found.offset() == known.offset())
            : row.stream().allMatch(NamedReader::stale);
    if (isUnchanged) {
      return;
    }
    // If the listing has waited for a loss, the repeat needs this connection's earlier epoch.
    if (LeaderEpochs.getEpoch(LeaderEpochs.checkSettled(client.getStreamHistory(topic)))
        != leaderEpoch) {
      throw new OrderbusException(
          OrderbusException.Code.DATA_LOST,
          "the history of %s has changed during the commit".formatted(topic));
    }
    throw createOvertakenFailure(known.groupId(), topic);
  }

  /** A commit would hide from the next consumer that its records were lost. */
  private void checkHistory(
      OffsetCommitRequestData request,
      String topic,
      OffsetCommitRequestPartition partition,
      StreamHistory history,
      Optional<KnownOffset> known,
      Optional<NamedReader> row) {
    long maxOffset = Long.MAX_VALUE;
    if (partition.committedLeaderEpoch() >= 0) {
      maxOffset =
          LeaderEpochs.findTruncationOffset(history, partition.committedLeaderEpoch())
              .orElse(maxOffset);
    } else if (known.isPresent()
        ? hasOtherEpoch(known, history)
        : row.filter(NamedReader::stale).isPresent()) {
      // A member then joins again, and fetches its offsets.
      coordinator.startRecovery(request.groupId());
      throw new RequestException(
          request.memberId().isEmpty() ? Errors.OFFSET_OUT_OF_RANGE : Errors.ILLEGAL_GENERATION,
          "offset %d of %s has no leader epoch, and may be from before a loss or a deletion"
              .formatted(partition.committedOffset(), topic));
    }
    if (partition.committedOffset() < 0 || partition.committedOffset() > maxOffset) {
      throw new RequestException(
          Errors.OFFSET_OUT_OF_RANGE,
          "offset %d of %s is negative, or follows lost records"
              .formatted(partition.committedOffset(), topic));
    }
  }

  /** Returns the row's new commit time. */
  private Instant storePosition(
      Caller caller,
      String groupId,
      String topic,
      Optional<NamedReader> row,
      ReaderPosition position) {
    NamedReaders readers = client.getNamedReaders().forKafkaClient(caller.name());
    Supplier<Instant> store =
        () ->
            readers
                .compareAndSetPosition(topic, groupId, row, position)
                .orElseThrow(() -> createOvertakenFailure(groupId, topic));
    if (row.isPresent()) {
      return store.get();
    }
    synchronized (creationLocks[Math.floorMod(topic.hashCode(), creationLocks.length)]) {
      if (readers.listReaders(topic).size() >= MAX_READER_COUNT_FOR_NEW_GROUP) {
        throw new RequestException(
            Errors.POLICY_VIOLATION,
            "%s has %d named readers, and the rest is kept for others than groups; delete one with: orderbus reader delete"
                .formatted(topic, MAX_READER_COUNT_FOR_NEW_GROUP));
      }
      return store.get();
    }
  }

  private static IllegalStateException createOvertakenFailure(String groupId, String topic) {
    return new IllegalStateException(
        "the offset of group %s in %s has changed since this connection last saw it"
            .formatted(groupId, topic));
  }

  private static boolean hasOtherEpoch(Optional<KnownOffset> known, StreamHistory history) {
    return known.isPresent() && known.get().leaderEpoch() != LeaderEpochs.getEpoch(history);
  }

  private static Optional<NamedReader> findRow(List<NamedReader> rows, String groupId) {
    return rows.stream().filter(row -> row.name().equals(groupId)).findFirst();
  }

  private OffsetFetchResponsePartition fetchOffset(
      Caller caller,
      GroupSession session,
      OffsetFetchRequestData request,
      String topic,
      int partitionIndex) {
    String groupId = request.groupId();
    var response =
        new OffsetFetchResponsePartition()
            .setPartitionIndex(partitionIndex)
            .setCommittedOffset(NO_OFFSET);
    try {
      GroupCoordinator.checkGroupId(groupId);
      caller.checkAccess(Action.READ, topic, partitionIndex);
      // If the history changes before the listing, the older epoch makes the consumer validate.
      StreamHistory history = LeaderEpochs.checkSettled(client.getStreamHistory(topic));
      int leaderEpoch = LeaderEpochs.getEpoch(history);
      Optional<NamedReader> row = findRow(client.getNamedReaders().listReaders(topic), groupId);
      if (row.isPresent() && row.get().stale() && !coordinator.isRecovering(groupId)) {
        throw new RequestException(
            Errors.OFFSET_OUT_OF_RANGE,
            "the offset of group %s precedes a loss in %s; choose one with: orderbus reader set"
                .formatted(groupId, topic));
      }
      Optional<KnownOffset> known = session.findOffset(groupId, topic);
      long startOffset = history.start().offset();
      // A lost name looks like a new one, and auto.offset.reset=latest would skip its records.
      boolean mayHaveLostName =
          history.resumedOffsets().stream().anyMatch(offset -> offset >= startOffset)
              || hasOtherEpoch(known, history);
      long offset = row.map(found -> computeValidOffset(history, known, found)).orElse(NO_OFFSET);
      session.recordOffset(
          topic, new KnownOffset(groupId, leaderEpoch, offset, row.map(NamedReader::commitTime)));
      if (row.isPresent() || (mayHaveLostName && request.topics() != null)) {
        response
            .setCommittedOffset(row.isPresent() ? offset : startOffset)
            .setCommittedLeaderEpoch(leaderEpoch);
      }
      return response;
    } catch (OrderbusException | RequestException e) {
      boolean isMissing =
          e instanceof OrderbusException failure
              && failure.getCode() == OrderbusException.Code.STREAM_NOT_FOUND;
      return isMissing ? response : response.setErrorCode(reportFailure(caller, e));
    }
  }

  /** Returns the offset of {@code row}, or for a stale one an offset that skips no record. */
  private static long computeValidOffset(
      StreamHistory history, Optional<KnownOffset> known, NamedReader row) {
    if (!row.stale()) {
      return row.offset();
    }
    // The row does not state its generation. Without a known offset, it can precede every loss.
    long maxOffset =
        known
            .filter(found -> found.offset() != NO_OFFSET)
            .map(
                found ->
                    Math.min(
                        found.offset(),
                        LeaderEpochs.findTruncationOffset(history, found.leaderEpoch())
                            .orElse(Long.MAX_VALUE)))
            .orElseGet(() -> history.resumedOffsets().stream().min(Long::compare).orElse(0L));
    return Math.min(row.offset(), Math.max(maxOffset, history.start().offset()));
  }

  private List<OffsetFetchRequestTopic> listReadableTopics(Caller caller) {
    return client.getAdmin().listStreams().stream()
        .filter(stream -> caller.hasRight(Action.READ, stream.name()))
        .map(
            stream ->
                new OffsetFetchRequestTopic()
                    .setName(stream.name())
                    .setPartitionIndexes(List.of(0)))
        .toList();
  }

  private static short reportFailure(Caller caller, RuntimeException failure) {
    boolean isTransient =
        failure instanceof OrderbusException e
            && (e.getCode() == OrderbusException.Code.UNAVAILABLE
                // The history has changed during the commit, whose repeat is checked against it.
                || e.getCode() == OrderbusException.Code.DATA_LOST);
    return RequestException.convertFailure(
            failure, isTransient ? RETRY_ERROR : Errors.POLICY_VIOLATION)
        .reportError(caller);
  }
}
