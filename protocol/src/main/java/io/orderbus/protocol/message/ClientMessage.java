package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.metadata.ClusterTerm;
import java.util.List;

/**
 * Appends and reads between a client and a broker. Any broker serves any stream: one that is not
 * the owner follows the owner, forwards appends to it, and acknowledges from its own committed
 * copy. Sessions and subscriptions end with their connection.
 */
public sealed interface ClientMessage extends Message {

  /**
   * Client to broker: starts a session for a producer epoch, replacing one on this connection. The
   * broker sends {@link Acks} for every committed batch above {@code ackedSequence}, in order and
   * without gaps, whichever broker or connection carried it. The session starts suspended. An epoch
   * may have sessions on several brokers at once, and may have ended already.
   *
   * @param generation of the stream's route. A broker starts no session for another generation.
   * @param ackedSequence the last sequence of a batch, or the last sequence before the epoch
   */
  @TypeId(10)
  record AttachProducer(
      int streamId, int generation, String producerName, long producerEpoch, long ackedSequence)
      implements ClientMessage {
    public AttachProducer {
      Limits.checkName("producer name", producerName);
    }
  }

  /** Client to broker: ends a session. The epoch stays open. */
  @TypeId(11)
  record DetachProducer(int streamId, long producerEpoch) implements ClientMessage {}

  /**
   * Broker to client: the broker reaches an owner that has a quorum. Earlier batches may have been
   * dropped, so the client retransmits every unacknowledged batch, unchanged and in order. This
   * message, on a connection that has not timed out, is the client's proof of a quorum.
   */
  @TypeId(12)
  record ProducerReady(int streamId, long producerEpoch) implements ClientMessage {}

  /**
   * Broker to client: transmit nothing until the next {@link ProducerReady}, which follows by
   * itself. Batches that were transmitted may still commit, and acknowledgements continue.
   */
  @TypeId(13)
  record ProducerSuspended(int streamId, long producerEpoch, SuspendReason reason)
      implements ClientMessage {}

  /**
   * Broker to client: the epoch has ended, and no sequence above {@code lastSequence} will ever
   * commit in it. Follows all acknowledgements of the session, and ends the session.
   *
   * @param superseded whether a newer epoch of the producer has been opened
   * @param evicted whether the epoch ended because the producer table was full. An idle client
   *     should open the next epoch only for a write, since that can evict other producers.
   */
  @TypeId(14)
  record ProducerEnded(
      int streamId, long producerEpoch, long lastSequence, boolean superseded, boolean evicted)
      implements ClientMessage {
    /** Ends an epoch that was not evicted. */
    public ProducerEnded(int streamId, long producerEpoch, long lastSequence, boolean superseded) {
      this(streamId, producerEpoch, lastSequence, superseded, false);
    }
  }

  /**
   * Client to broker, and follower to owner: concatenated batches, of any streams. The owner orders
   * a batch only if it has its epoch's next sequence, and drops duplicates and gaps silently. A
   * broker drops the batches of a session that is absent or suspended. A malformed batch closes the
   * connection, with the cause.
   */
  @TypeId(15)
  record Append(ByteBuf batches) implements ClientMessage {}

  /** Broker to client: concatenated acknowledgements of committed batches, of any streams. */
  @TypeId(16)
  record Acks(ByteBuf acks) implements ClientMessage {
    /** Receives one acknowledgement. */
    @FunctionalInterface
    public interface Handler {
      void handleAck(
          int streamId, long producerEpoch, long baseSequence, int recordCount, long baseOffset);
    }

    private static final int ACK_BYTES = 32;

    public Acks {
      if (acks.readableBytes() % ACK_BYTES != 0) {
        throw new IllegalArgumentException(
            "acks length=%d is not a multiple of %d".formatted(acks.readableBytes(), ACK_BYTES));
      }
    }

    /** Appends one acknowledgement to {@code output}. */
    public static void writeAck(
        ByteBuf output,
        int streamId,
        long producerEpoch,
        long baseSequence,
        int recordCount,
        long baseOffset) {
      output.writeInt(streamId).writeLong(producerEpoch).writeLong(baseSequence);
      output.writeInt(recordCount).writeLong(baseOffset);
    }

    /** Consumes the acknowledgements in order. */
    public void readAcks(Handler handler) {
      while (acks.isReadable()) {
        handler.handleAck(
            acks.readInt(), acks.readLong(), acks.readLong(), acks.readInt(), acks.readLong());
      }
    }
  }

  /**
   * Client to broker: delivers committed data entries in order, starting with the one that holds
   * {@code fromOffset}, and waits at the end of the stream. The broker sends an entry while the
   * credit is positive, and subtracts its length. The subscription starts as unavailable.
   *
   * @param subscriptionId unique within the connection
   * @param generation of the stream's route. A broker starts no subscription for another
   *     generation.
   * @param tags if not empty, the broker may replace data entries with selections of the records
   *     that have one of these tags. Selections also report the progress over omitted entries.
   * @param producerEvents whether to deliver the entries that open and close producers too, from
   *     the first with base offset {@code fromOffset}
   * @param fromIndex the index of the entry to start with, whose base offset is {@code fromOffset};
   *     or {@link LogPosition#UNKNOWN_INDEX}
   * @param detailedSelections whether selections must have sequences and the ends of batches
   * @param spread whether the reader is one of many, and so takes turns with those for new commits
   * @param tailReader whether the reader has been at the stream's end, and so catches up before
   *     others
   */
  @TypeId(17)
  record Subscribe(
      int subscriptionId,
      int streamId,
      int generation,
      long fromOffset,
      int creditBytes,
      List<Long> tags,
      boolean producerEvents,
      long fromIndex,
      @Since(4) boolean detailedSelections,
      @Since(4) boolean spread,
      @Since(4) boolean tailReader)
      implements ClientMessage {
    public Subscribe(
        int subscriptionId,
        int streamId,
        int generation,
        long fromOffset,
        int creditBytes,
        List<Long> tags,
        boolean producerEvents,
        long fromIndex) {
      this(
          subscriptionId,
          streamId,
          generation,
          fromOffset,
          creditBytes,
          tags,
          producerEvents,
          fromIndex,
          false,
          false,
          false);
    }

    public Subscribe {
      if (fromOffset < 0) {
        throw new IllegalArgumentException("fromOffset=%d is negative".formatted(fromOffset));
      }
      if (fromIndex < 1 && fromIndex != LogPosition.UNKNOWN_INDEX) {
        throw new IllegalArgumentException("fromIndex=%d is below 1".formatted(fromIndex));
      }
      if (tags.size() > Limits.MAX_FILTER_TAGS) {
        throw new IllegalArgumentException(
            "%d tags exceed the limit of %d".formatted(tags.size(), Limits.MAX_FILTER_TAGS));
      }
    }

    /** Subscribes to all records, without events. */
    public Subscribe(int subscriptionId, int streamId, long fromOffset, int creditBytes) {
      this(
          subscriptionId,
          streamId,
          0,
          fromOffset,
          creditBytes,
          List.of(),
          false,
          LogPosition.UNKNOWN_INDEX);
    }
  }

  /** Client to broker: adds to a subscription's credit. */
  @TypeId(18)
  record GrantCredit(int subscriptionId, int creditBytes) implements ClientMessage {}

  /** Client to broker: ends a subscription. */
  @TypeId(19)
  record Unsubscribe(int subscriptionId) implements ClientMessage {}

  /** Broker to client: the next entry of a subscription. */
  @TypeId(20)
  record Deliver(int subscriptionId, Entry entry) implements ClientMessage, EntryMessage {
    @Override
    public Deliver withEntry(Entry newEntry) {
      return new Deliver(subscriptionId, newEntry);
    }
  }

  /**
   * Broker to client: whether the broker receives the stream's new commits, and can fetch the
   * subscription's next entry. Until it says so, and while it cannot, it still delivers what it
   * has, and the client should try another broker. While the subscription is behind, the broker
   * repeats this message as the stream grows.
   *
   * @param endOffset the offset after the last record that the broker knows to be committed
   * @param endIndex the index after the last such entry
   * @param crowded whether the broker had many readers of the stream when this one subscribed. It
   *     should then subscribe as spread, on one of its route's reader brokers.
   * @param waitsForQuota whether the next entry waits for the client's replay quota
   */
  @TypeId(21)
  record SubscriptionStatus(
      int subscriptionId,
      SubscriptionState state,
      long endOffset,
      long endIndex,
      @Since(4) boolean crowded,
      @Since(6) boolean waitsForQuota)
      implements ClientMessage {
    public SubscriptionStatus(
        int subscriptionId, SubscriptionState state, long endOffset, long endIndex) {
      this(
          subscriptionId,
          state,
          endOffset,
          endIndex,
          /* crowded= */ false,
          /* waitsForQuota= */ false);
    }
  }

  /**
   * Client to broker, and follower to owner: restarts the session timeout of a producer epoch. A
   * broker drops it unless the connection has a session for the epoch.
   */
  @TypeId(28)
  record ProducerHeartbeat(int streamId, long producerEpoch) implements ClientMessage {}

  /**
   * Broker to client: the subscription's next entry has expired, so it delivers nothing more.
   *
   * @param retainedStart the first entry that has not
   */
  @TypeId(26)
  record SubscriptionExpired(int subscriptionId, LogPosition retainedStart)
      implements ClientMessage {}

  /**
   * Broker to client: what the epoch wrote after {@code ackedSequence} has expired, so it cannot be
   * acknowledged. Ends the session.
   */
  @TypeId(27)
  record ProducerExpired(int streamId, long producerEpoch, long ackedSequence)
      implements ClientMessage {}

  /**
   * Broker to client: the subscription's next entry is in {@code range}, so it delivers nothing
   * more.
   */
  @TypeId(29)
  record SubscriptionUnreadable(int subscriptionId, UnreadableRange range)
      implements ClientMessage {}

  /**
   * Broker to client, from wire version 3: a message is still arriving on a connection that has had
   * a producer session. It is repeated every 100 ms while more arrives.
   *
   * @param appendBytes the length of the batches in the connection's complete appends
   * @param partialBytes how much has arrived of that message
   */
  @TypeId(25)
  record AppendProgress(long appendBytes, int partialBytes) implements ClientMessage {}

  /**
   * Broker to client, from wire version 3: precedes {@link Acks}, at most every 50 ms, while the
   * broker's acknowledgements are late. It covers all producers of the late streams, and applies
   * for 1 s.
   *
   * @param bytesPerSecond the estimated share of each producer that needs more. One that appends
   *     less does not cause the delay.
   * @param producerCount the number of those that need more
   */
  @TypeId(24)
  record FairShare(long bytesPerSecond, int producerCount) implements ClientMessage {
    public static final long VALIDITY_NANOS = 1_000_000_000;

    public FairShare {
      if (producerCount < 1) {
        throw new IllegalArgumentException("producerCount=%d is below 1".formatted(producerCount));
      }
    }
  }

  /**
   * Broker to client: the append quota of the client's name. It precedes the answer to a
   * connection's first open or attach of a producer, follows each change, and is repeated while
   * under half of the burst is left. The client keeps a token bucket of 2 s of that rate for all
   * its producers, and refuses writes while it is empty. A record costs its length in a batch.
   *
   * @param quotaVersion the client ignores a lower one than it has seen
   * @param bytesPerSecond 0 if the quota was removed
   * @param availableBytes what all clients of that name have left, which can be negative. The
   *     client lowers its bucket to it.
   */
  @Since(4)
  @TypeId(210)
  record AppendQuota(long quotaVersion, long bytesPerSecond, long availableBytes)
      implements ClientMessage {}

  /**
   * Broker to client: a stream on which the connection has a session or a subscription has a new
   * owner or generation, or was deleted. Look it up again, until the route has at least {@code
   * metadataVersion}.
   */
  @Since(4)
  @TypeId(171)
  record RouteChanged(int streamId, long metadataVersion) implements ClientMessage {}

  /** The same for all routes, whose ranking depends on a broker that has changed. It can wait. */
  @Since(4)
  @TypeId(172)
  record BrokersChanged(long metadataVersion) implements ClientMessage {}

  /**
   * Broker to client, in a cluster that has changed its role: first on each connection, and after
   * each change, before any message that depends on it. Without it, the cluster is a primary in
   * term 0, and both ids are its incarnation. A new standby that has not reached its primary
   * announces version 0, and -1 for both ids.
   *
   * @param version orders the announcements of one cluster
   * @param lineage equal in a primary and its standby
   * @param historyId takes the place of the incarnation in a reader's position
   * @param peerAddresses brokers of the other cluster
   * @param brokerAddresses all brokers of this cluster, unless it is a primary. A client uses such
   *     a cluster only if each address that it lists is among them, or has answered for it.
   */
  @Since(4)
  @TypeId(248)
  record AnnounceTerm(
      long version,
      long number,
      boolean isPrimary,
      long lineage,
      long historyId,
      List<Address> peerAddresses,
      @Since(5) List<Address> brokerAddresses)
      implements ClientMessage {
    public static AnnounceTerm of(
        ClusterTerm term, List<Address> peerAddresses, List<Address> brokerAddresses) {
      return new AnnounceTerm(
          term.version(),
          term.number(),
          term.isPrimary(),
          term.lineage(),
          term.historyId(),
          peerAddresses,
          brokerAddresses);
    }

    /** Returns the announcement of a new standby that has not reached its primary. */
    public static AnnounceTerm ofEmptyStandby(
        List<Address> peerAddresses, List<Address> brokerAddresses) {
      return of(
          ClusterTerm.NONE.withRole(0, ClusterTerm.ClusterRole.STANDBY, 0),
          peerAddresses,
          brokerAddresses);
    }
  }

  /** Whether a broker can deliver a subscription. */
  enum SubscriptionState {
    UNAVAILABLE,
    /**
     * The broker receives new commits, and is fetching the subscription's first entry from the
     * object store.
     */
    FETCHING,
    AVAILABLE,
    /** The client may not read the stream. The subscription has ended, or never started. */
    PERMISSION_DENIED
  }
}
