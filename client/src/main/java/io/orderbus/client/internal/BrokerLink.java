package io.orderbus.client.internal;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Link.Dialing;
import io.orderbus.transport.MessageBatcher;
import io.orderbus.transport.Network;
import io.orderbus.transport.PermitQueue;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's connection to a broker for one {@link TrafficClass}. It sends the batches that all
 * producers add during an iteration of the event loop as one {@link ClientMessage.Append}.
 */
final class BrokerLink {
  /** Bounds the size of a frame while producers send a backlog. */
  private static final int FULL_APPEND_BYTES = 256 << 10;

  /** After a partition heals, the brokers of the client's zone recover within about this time. */
  private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private static final long FLAPPING_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * After a zone's loss, thousands of requests can wait for takeovers. Their retries must not take
   * the broker's time from those.
   */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int RETRY_BURST_COUNT = 500;

  /**
   * The delay of a retry beyond that rate. It is fixed, so each request still reaches all brokers.
   */
  private static final long THROTTLED_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A broker outside a stream's group copies the stream for a session. In an isolated zone, all
   * those sessions fail, and the broker would start its copies at the heal.
   */
  private static final long FAILED_FOREIGN_SESSION_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_WAITING_FOREIGN_SESSION_COUNT = 64;

  private final EventLoop eventLoop;
  private final PermitQueue retries;
  private final PermitQueue spareSessions;
  private final PermitQueue foreignSessions;
  private final CallWindow calls;
  private final Network network;
  private final SessionTable sessions;
  private final TrafficClass trafficClass;

  /** The broker's links, which share this map. It is empty after {@link #close}. */
  private final Map<TrafficClass, BrokerLink> linksByClass;

  private final Link link;
  private final PeerCheck peerCheck;
  private final DeliveryMonitor deliveries;
  private final LinkActivity activity;
  private final MessageBatcher appends;
  private final BatchWriter batchWriter = new BatchWriter();
  private final Set<DeferredTask> blockedTasks = new LinkedHashSet<>();
  private UploadMonitor uploads = new UploadMonitor();
  private long shareBytesPerSecond;
  private long shareNanos;
  private boolean everConnected;
  private long reconnectNanos;
  private boolean flapping;
  private boolean wasImpaired;
  private OptionalLong randomWeight = OptionalLong.empty();

  /** Creates the link for {@link TrafficClass#WRITES}, which dials on demand. */
  BrokerLink(EventLoop eventLoop, Network network, Address address, SessionTable sessions) {
    this(
        eventLoop,
        network,
        address,
        sessions,
        TrafficClass.WRITES,
        new EnumMap<>(TrafficClass.class));
  }

  private BrokerLink(
      EventLoop eventLoop,
      Network network,
      Address address,
      SessionTable sessions,
      TrafficClass trafficClass,
      Map<TrafficClass, BrokerLink> linksByClass) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.trafficClass = trafficClass;
    this.linksByClass = linksByClass;
    this.sessions = sessions;
    this.retries =
        new PermitQueue(RETRY_INTERVAL_NANOS, RETRY_BURST_COUNT, eventLoop.getTimeNanos());
    this.spareSessions =
        new PermitQueue(RETRY_INTERVAL_NANOS, RETRY_BURST_COUNT, eventLoop.getTimeNanos());
    this.foreignSessions =
        new PermitQueue(
            FAILED_FOREIGN_SESSION_INTERVAL_NANOS,
            MAX_WAITING_FOREIGN_SESSION_COUNT,
            eventLoop.getTimeNanos());
    this.reconnectNanos = eventLoop.getTimeNanos() - FLAPPING_WINDOW_NANOS;
    var listener = new LinkListener();
    this.link =
        new Link(eventLoop, network, address, /* expectedPeer= */ null, listener, Dialing.NEVER);
    this.activity =
        new LinkActivity(eventLoop, link, sessions::reportActivity, listener::handleWritable);
    this.calls = new CallWindow(link);
    this.peerCheck = new PeerCheck(eventLoop, network, link);
    this.deliveries = new DeliveryMonitor(eventLoop, link);
    this.appends =
        new MessageBatcher(
            eventLoop, FULL_APPEND_BYTES, batches -> sendNow(new ClientMessage.Append(batches)));
    linksByClass.put(trafficClass, this);
  }

  /** Returns the least delay before a request is repeated that has failed on this link. */
  long reserveRetry() {
    return retries.tryAcquirePermit(eventLoop.getTimeNanos()) ? 0 : THROTTLED_RETRY_DELAY_NANOS;
  }

  /** Returns whether a session that is not urgent may start now. They have the retries' rate. */
  boolean tryReserveSpareSession() {
    return spareSessions.tryAcquirePermit(eventLoop.getTimeNanos());
  }

  /** Returns whether a session may start now for a stream of another group. */
  boolean tryReserveForeignSession() {
    return foreignSessions.tryAcquirePermit(eventLoop.getTimeNanos());
  }

  /** Admits another such session, after one has become available. */
  void releaseForeignSession() {
    foreignSessions.returnPermit();
  }

  /** Returns a random number that never changes for this link. */
  long getRandomWeight() {
    if (randomWeight.isEmpty()) {
      randomWeight = OptionalLong.of(eventLoop.getRandom().nextLong());
    }
    return randomWeight.orElseThrow();
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  /** Returns this broker's link for {@code linkClass}. */
  BrokerLink getLink(TrafficClass linkClass) {
    if (linksByClass.isEmpty()) {
      return this;
    }
    BrokerLink existing = linksByClass.get(linkClass);
    if (existing != null) {
      return existing;
    }
    var created =
        new BrokerLink(eventLoop, network, getAddress(), sessions, linkClass, linksByClass);
    created.peerCheck.setExpectedNodeId(peerCheck.getExpectedNodeId());
    return created;
  }

  /** Sets the broker that all links to this address should reach. */
  void setExpectedNodeId(String nodeId) {
    linksByClass.values().forEach(each -> each.peerCheck.setExpectedNodeId(nodeId));
  }

  boolean hasSameBroker(@Nullable BrokerLink other) {
    return other != null && getAddress().equals(other.getAddress());
  }

  Address getAddress() {
    return link.getAddress();
  }

  /** See {@link LinkActivity#connect}. */
  void connect() {
    activity.connect();
  }

  /** See {@link LinkActivity#activate}. Sending a message does this too. */
  void activate() {
    activity.activate();
  }

  /** Returns whether any link to this broker is out of standby. */
  boolean hasActiveLink() {
    for (BrokerLink each : linksByClass.values()) {
      if (each.activity.isActive()) {
        return true;
      }
    }
    return false;
  }

  /** Handles a tick of the client for all links to this broker. */
  void handleTick(long nowNanos) {
    for (BrokerLink each : linksByClass.values()) {
      each.activity.handleTick(nowNanos);
      boolean isImpaired = each.isSilent() || each.deliveries.isDelayed();
      if (isImpaired && !each.wasImpaired) {
        sessions.resumeAllTicks();
      }
      each.wasImpaired = isImpaired;
    }
  }

  boolean isConnected() {
    return link.isConnected();
  }

  /** See {@link Link#mayBeReachable}. */
  boolean mayBeReachable(BrokerLink reference) {
    return link.mayBeReachable(reference.link);
  }

  DeliveryMonitor getDeliveryMonitor() {
    return deliveries;
  }

  /** Returns the monitor of the current connection. */
  UploadMonitor getUploadMonitor() {
    return uploads;
  }

  /** Returns the share that the broker has reported, or 0 once it has expired. */
  long getShareBytesPerSecond(long nowNanos) {
    return nowNanos - shareNanos < ClientMessage.FairShare.VALIDITY_NANOS ? shareBytesPerSecond : 0;
  }

  boolean isSilent() {
    return link.isSilent();
  }

  /** Returns whether the first connection is about to open. */
  boolean isStarting(long nowNanos) {
    return !everConnected && activity.hasJustStartedDialing(nowNanos);
  }

  boolean hasJustReconnected(long nowNanos) {
    return nowNanos - reconnectNanos < RECOVERY_NANOS;
  }

  /** Returns whether the link has reconnected twice within a minute, the last time included. */
  boolean isFlapping() {
    return flapping;
  }

  boolean hasFailedAuthentication() {
    return !link.isConnected()
        && getDisconnectReason().startsWith(Connection.AUTHENTICATION_FAILED);
  }

  String getDisconnectReason() {
    return link.getDisconnectReason();
  }

  boolean isWritable() {
    return activity.isConfirmed() && link.isWritable();
  }

  /** Requests {@code task} when the link is writable again. Tasks run in the order of the calls. */
  void requestWhenWritable(DeferredTask task) {
    blockedTasks.add(task);
    activate();
  }

  /** Starts a batch of {@code length} bytes in this iteration's append. The caller finishes it. */
  BatchWriter beginBatch(int streamId, long producerEpoch, long baseSequence, int length) {
    uploads.recordSend(length);
    batchWriter.begin(appends.startItem(), streamId, producerEpoch, baseSequence);
    return batchWriter;
  }

  /** Sends {@code message} after the batches added so far. */
  void send(ClientMessage message) {
    appends.flush();
    sendNow(message);
  }

  /** Sends a rare {@code message}, after which an unused link returns to standby at once. */
  void sendWhileIdle(ClientMessage message) {
    activity.activateUntilConfirmed();
    link.send(message);
  }

  boolean lacksCommand(Command command) {
    return link.lacksCommand(command);
  }

  Cancellable call(Command command, long timeoutNanos, Consumer<Result> callback) {
    return link.call(command, timeoutNanos, callback);
  }

  /** The same, but it waits for the {@link CallWindow}. */
  Cancellable callInTurn(Command command, long timeoutNanos, Consumer<Result> callback) {
    return calls.call(command, timeoutNanos, callback);
  }

  /** Closes all links to this broker. */
  void close() {
    for (BrokerLink closing : linksByClass.values()) {
      closing.appends.flush();
      closing.peerCheck.stop();
      closing.link.close();
      closing.appends.close();
    }
    linksByClass.clear();
  }

  private void sendNow(ClientMessage message) {
    activate();
    link.send(message);
  }

  private final class LinkListener implements Link.Listener {
    @Override
    public void handleConnect() {
      if (everConnected) {
        long nowNanos = eventLoop.getTimeNanos();
        flapping = nowNanos - reconnectNanos < FLAPPING_WINDOW_NANOS;
        reconnectNanos = nowNanos;
      }
      everConnected = true;
      if (trafficClass != TrafficClass.WRITES) {
        // One connection carries many readers, whose credit already bounds its input.
        link.prioritizeInput();
      }
      activity.handleConnect();
      uploads = new UploadMonitor();
      peerCheck.restart();
      sessions.handleLinkChange(BrokerLink.this);
    }

    @Override
    public void handleMessage(Message message) {
      if (message instanceof ClientMessage.AppendProgress progress) {
        uploads.handleProgress(progress, eventLoop.getTimeNanos());
        return;
      }
      if (message instanceof ClientMessage.FairShare share) {
        shareBytesPerSecond = share.bytesPerSecond();
        shareNanos = eventLoop.getTimeNanos();
        return;
      }
      if (message instanceof ClientMessage.AppendQuota notice) {
        sessions.getQuota().handleNotice(notice, eventLoop.getTimeNanos());
        return;
      }
      if (message instanceof ClientMessage.Deliver) {
        deliveries.handleDelivery();
      }
      sessions.handleMessage(BrokerLink.this, message);
    }

    @Override
    public void handleWritable() {
      blockedTasks.forEach(DeferredTask::request);
      blockedTasks.clear();
    }

    @Override
    public void handleDisconnect(String reason) {
      // In standby, the link would miss the further failures that show a flapping broker.
      activity.extendActivity(FLAPPING_WINDOW_NANOS);
      peerCheck.restart();
      appends.discardItems();
      blockedTasks.clear();
      sessions.handleLinkChange(BrokerLink.this);
    }
  }
}
