package io.orderbus.controller;

import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pushes metadata changes to nodes. A congested connection gets them later, merged into one. So
 * does a connection for which the iteration has no budget left.
 *
 * <p>Every controller sends a small update, so that the fastest one wins. A large one, or one of
 * watermarks alone, is left to the controller of the node's zone, unless the node's heartbeats show
 * that it stays behind.
 */
final class MetadataPublisher {
  /** An iteration sends to no further connection after this many bytes. */
  static final int MAX_BYTES_PER_ITERATION = 2 << 20;

  /** Encoding a byte takes about as long as sending this many. */
  private static final int ENCODING_COST_FACTOR = 8;

  /** A larger update, such as the whole metadata, is encoded on another thread. */
  static final int MAX_STREAMS_ENCODED_ON_LOOP = 1024;

  /** An update is large if its streams times the subscribers exceed this. */
  private static final int MAX_DUPLICATED_STREAMS = 4096;

  /** How long the other zones' controllers wait before they send a large update. */
  private static final int BACKUP_DELAY_TICKS = 4;

  /** A target takes no part in a failover, so it gets the changes of this many ticks at once. */
  private static final int TARGET_DELAY_TICKS = 40;

  /** That delay applies only to more changed streams than this. */
  private static final int MAX_PROMPT_FAILOVER_STREAMS = 256;

  private enum UpdateKind {
    SMALL,
    /** Also one of watermarks alone. */
    LARGE,
    /** A large update with new owners. */
    FAILOVER
  }

  private record UpdateKey(long baseVersion, int wireVersion) {}

  private static final class Subscriber {
    Heartbeat heartbeat;
    long knownVersion;
    long heartbeatTick;
    long publicationTick;

    Subscriber(Heartbeat heartbeat) {
      this.heartbeat = heartbeat;
    }
  }

  private final String zone;
  private final ClusterState state;
  private final ClusterMetadata metadata;
  private final EventLoop eventLoop;
  private final IoThread encodingThread;
  private final Predicate<Heartbeat> hasUnknownVersion;
  private final DeferredTask publishTask;

  /** The connection that was served last is at the end. */
  private final SequencedMap<Connection, Subscriber> subscribers = new LinkedHashMap<>();

  /** Holds the encoded updates until every writable connection has been served. */
  private final Map<UpdateKey, Publication> publications = new HashMap<>();

  /** Valid within one call of {@link #publishChanges}. */
  private final Map<Long, UpdateKind> kindsByBaseVersion = new HashMap<>();

  /** The metadata versions at the last ticks, oldest first. */
  private final Queue<Long> recentVersions = new ArrayDeque<>(List.of(0L));

  private boolean encoding;
  private boolean waitingForNextIteration;
  private long spentBytes;
  private long tickCount;

  /**
   * Creates a publisher.
   *
   * @param hasUnknownVersion selects the nodes that get no update, since it would merge two
   *     histories
   */
  MetadataPublisher(
      String zone,
      ClusterState state,
      EventLoop eventLoop,
      IoThread encodingThread,
      Predicate<Heartbeat> hasUnknownVersion) {
    this.zone = zone;
    this.state = state;
    this.metadata = state.getMetadata();
    this.eventLoop = eventLoop;
    this.encodingThread = encodingThread;
    this.hasUnknownVersion = hasUnknownVersion;
    this.publishTask = new DeferredTask(eventLoop, this::publishChanges);
  }

  /** Subscribes {@code connection}, whose node has at least the version in {@code heartbeat}. */
  void handleHeartbeat(Connection connection, Heartbeat heartbeat) {
    Subscriber subscriber = subscribers.computeIfAbsent(connection, _ -> new Subscriber(heartbeat));
    subscriber.heartbeat = heartbeat;
    subscriber.heartbeatTick = tickCount;
    subscriber.knownVersion = Math.max(subscriber.knownVersion, heartbeat.metadataVersion());
  }

  void handleTick() {
    tickCount++;
    recentVersions.add(metadata.getVersion());
    if (recentVersions.size() > BACKUP_DELAY_TICKS + 1) {
      recentVersions.remove();
    }
  }

  void handleClose(Connection connection) {
    subscribers.remove(connection);
  }

  /** Sends {@code message} to each subscribed node whose connection is not congested. */
  void broadcastMessage(ControllerMessage message) {
    subscribers.keySet().stream()
        .filter(Connection::isWritable)
        .forEach(connection -> connection.send(message));
  }

  /** Publishes at the end of this iteration. */
  void requestPublication() {
    publishTask.request();
  }

  private void publishChanges() {
    if (waitingForNextIteration) {
      return;
    }
    spentBytes = 0;
    kindsByBaseVersion.clear();
    Set<UpdateKey> postponedKeys = new HashSet<>();
    for (Connection connection : List.copyOf(subscribers.keySet())) {
      Subscriber subscriber = Objects.requireNonNull(subscribers.get(connection));
      if (subscriber.knownVersion >= metadata.getVersion()
          || !connection.isWritable()
          || isPostponed(subscriber)
          || hasUnknownVersion.test(subscriber.heartbeat)) {
        continue;
      }
      if (spentBytes >= MAX_BYTES_PER_ITERATION) {
        continueInNextIteration();
        return;
      }
      UpdateKey key = selectUpdate(connection, subscriber);
      Publication publication = postponedKeys.contains(key) ? null : findPublication(key);
      if (publication == null) {
        postponedKeys.add(key);
        continue;
      }
      MetadataChanged message = publication.createMessage(subscriber.heartbeat.node());
      connection.send(message);
      spentBytes += message.countBytes();
      subscriber.knownVersion = message.version();
      subscriber.publicationTick = tickCount;
      subscribers.putLast(connection, subscriber);
    }
    if (publications.values().stream()
        .anyMatch(each -> each.message().version() < metadata.getVersion())) {
      continueInNextIteration();
    }
    publications.clear();
  }

  private boolean isPostponed(Subscriber subscriber) {
    NodeInfo node = subscriber.heartbeat.node();
    UpdateKind kind =
        kindsByBaseVersion.computeIfAbsent(subscriber.knownVersion, this::classifyUpdate);
    if (kind == UpdateKind.SMALL) {
      return false;
    }
    // A lost zone's connections stay open for a while, and its nodes would get each update twice.
    boolean isSilent = tickCount - subscriber.heartbeatTick > BACKUP_DELAY_TICKS;
    boolean isLeftToLocalController =
        !node.zone().equals(zone) && subscriber.knownVersion >= recentVersions.element();
    return isSilent
        || isLeftToLocalController
        || (kind == UpdateKind.FAILOVER
            && node.role() == Role.STORAGE
            && tickCount - subscriber.publicationTick < TARGET_DELAY_TICKS);
  }

  private UpdateKind classifyUpdate(long baseVersion) {
    // An operator's command waits until the targets have recorded it.
    if (state.getLastAssignmentVersion() > baseVersion
        && state.getLastCommandVersion() <= baseVersion
        && metadata.hasMoreChangedStreams(baseVersion, MAX_PROMPT_FAILOVER_STREAMS)) {
      return UpdateKind.FAILOVER;
    }
    return state.getWatermarkHistory().hasOnlyAdvances(baseVersion)
            || metadata.hasMoreChangedStreams(
                baseVersion, MAX_DUPLICATED_STREAMS / subscribers.size())
        ? UpdateKind.LARGE
        : UpdateKind.SMALL;
  }

  /** A node that is too old for the metadata gets only the feature level, and then exits. */
  private UpdateKey selectUpdate(Connection connection, Subscriber subscriber) {
    boolean isTooOld = connection.getWireVersion() < metadata.getFeatureLevel();
    return new UpdateKey(
        isTooOld ? metadata.getVersion() : subscriber.knownVersion, connection.getWireVersion());
  }

  /** Returns null until the other thread has encoded the update. */
  private @Nullable Publication findPublication(UpdateKey key) {
    Publication publication = publications.get(key);
    if (publication != null) {
      return publication;
    }
    if (!metadata.hasMoreChangedStreams(key.baseVersion, MAX_STREAMS_ENCODED_ON_LOOP)) {
      publication = Publication.prepareEncoding(state, key.baseVersion, key.wireVersion).get();
      spentBytes += (long) ENCODING_COST_FACTOR * publication.message().countBytes();
      publications.put(key, publication);
    } else if (!encoding) {
      encodeOnThread(key);
    }
    return publication;
  }

  private void encodeOnThread(UpdateKey key) {
    encoding = true;
    encodingThread.submit(
        Publication.prepareEncoding(state, key.baseVersion, key.wireVersion)::get,
        publication -> {
          encoding = false;
          publications.put(key, publication);
          publishTask.request();
        },
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }

  /** Lets the loop write its output and handle Raft's messages first. */
  private void continueInNextIteration() {
    waitingForNextIteration = true;
    eventLoop.execute(
        () -> {
          waitingForNextIteration = false;
          publishTask.request();
        });
  }
}
