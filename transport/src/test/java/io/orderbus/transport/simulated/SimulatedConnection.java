package io.orderbus.transport.simulated;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.KeepaliveTimer;
import io.orderbus.transport.LinkMeter;
import io.orderbus.transport.Network;
import io.orderbus.transport.ReadLimits;
import io.orderbus.transport.simulated.SimulatedNetwork.Endpoint;
import io.orderbus.transport.simulated.SimulatedNetwork.Listener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiPredicate;

/** One end of a connection. Messages go through the production codec. */
final class SimulatedConnection implements Connection {
  private enum State {
    OPENING,
    OPEN,
    CLOSED
  }

  private record Packet(long arrivalTimeNanos, Runnable onArrival) {}

  private static final long TICK_NANOS = Network.KEEPALIVE_INTERVAL_NANOS / 2;
  private static final long RETRANSMISSION_INTERVAL_NANOS = 100_000_000;

  private final SimulatedNetwork network;
  private final Endpoint local;
  private final String remoteHost;
  private final ConnectionHandler handler;
  private final Queue<Packet> packetsInFlight = new ArrayDeque<>();
  private final Queue<Runnable> unreadInput = new ArrayDeque<>();
  private final KeepaliveTimer tickTimer;
  private final OlderClientCheck olderClientCheck = new OlderClientCheck();
  private final LinkMeter meter = new LinkMeter(TICK_NANOS);
  private SimulatedConnection remote;
  private Codec<Message> codec = Message.CODEC;
  private State state = State.OPENING;
  private long queuedBytes;
  private int partialMessageBytes;
  private long receivedBytes;
  private long lastWriteIteration = -1;

  /** Changes only with {@code queuedBytes}, so a new watermark loses no writable event. */
  private boolean aboveWatermark;

  /** When the last byte that was sent has left this host. */
  private long transferEndNanos;

  private long ticksSinceRead;
  private boolean sentSinceTick;
  private boolean outbound;
  private boolean inputPrioritized;
  private boolean bandwidthLimited;
  private boolean standbyRequested;
  private boolean inOtherRegion;

  /** Whether a frame can never arrive, so that only a reset can follow it. */
  private boolean blocked;

  private SimulatedConnection(
      SimulatedNetwork network, Endpoint local, String remoteHost, ConnectionHandler handler) {
    this.network = network;
    this.local = local;
    this.remoteHost = remoteHost;
    this.handler = handler;
    this.tickTimer = new KeepaliveTimer(getEventLoop(), TICK_NANOS, this::handleTick);
    network.addConnection(this);
  }

  static Connection connect(
      SimulatedNetwork network, Endpoint local, Address address, ConnectionHandler handler) {
    SimulatedConnection connection =
        new SimulatedConnection(network, local, network.resolveHost(address), handler);
    connection.outbound = true;
    connection.transmitPacket(() -> connection.dialListener(network.findListener(address)));
    return connection;
  }

  @Override
  public Identity getPeer() {
    return remote.local.identity();
  }

  @Override
  public String getPeerSerialNumber() {
    return SimulatedNetwork.SERIAL_NUMBER;
  }

  @Override
  public String getPeerHost() {
    return remoteHost;
  }

  @Override
  public int getWireVersion() {
    return Math.min(codec.getVersion(), network.getWireVersion(remoteHost));
  }

  @Override
  public boolean supports(Class<?> variant) {
    olderClientCheck.recordQuery(variant);
    return Connection.super.supports(variant);
  }

  @Override
  public void send(Message message) {
    if (state != State.OPEN) {
      return;
    }
    if (getPeer().role() == Role.CLIENT) {
      olderClientCheck.checkSentMessage(message);
    }
    network.notifyObservers(local.host(), remoteHost, message);
    ByteBuf frame = Unpooled.buffer();
    codec.encode(message, frame);
    int length = frame.readableBytes();
    network.recordTraffic(local.host(), remoteHost, message, length);
    getEventLoop().chargeMessage(length);
    blocked |= network.exceedsMtu(local.host(), remoteHost, length);
    addQueuedBytes(length);
    if (length > local.identity().getMaxFrameBytes() || queuedBytes > MAX_QUEUED_BYTES) {
      reset("the frame or the send queue exceeds its limit", /* timedOut= */ false);
      return;
    }
    transferEndNanos =
        Math.max(transferEndNanos, getEventLoop().getTimeNanos())
            + network.computeTransferNanos(length);
    if (outbound) {
      transferEndNanos += network.computeListenPortNanos(local.host(), remoteHost, length);
    }
    long limitedNanos = network.reserveBandwidthNanos(this, length);
    bandwidthLimited |= limitedNanos > 0;
    // The parts of a slow frame keep the connection alive.
    long totalNanos = limitedNanos;
    for (; limitedNanos > TICK_NANOS; limitedNanos -= TICK_NANOS) {
      transferEndNanos += TICK_NANOS;
      int arrivedBytes =
          (int) ((double) length * (totalNanos - limitedNanos + TICK_NANOS) / totalNanos);
      sendToPeer(() -> remote.recordArrival(arrivedBytes));
    }
    transferEndNanos += limitedNanos;
    sendToPeer(
        () -> {
          local.sentBytes().addAndGet(length);
          releaseBytes(length);
          remote.handleFrame(frame);
        });
  }

  @Override
  public boolean isWritable() {
    return state == State.OPEN && !aboveWatermark;
  }

  @Override
  public boolean isOverflowing() {
    return state != State.OPEN
        || queuedBytes > (long) OVERFLOW_FACTOR * network.getHighWatermarkBytes();
  }

  @Override
  public void markRemote() {
    inOtherRegion = true;
  }

  @Override
  public void prioritizeInput() {
    inputPrioritized = true;
  }

  @Override
  public LinkMeter getMeter() {
    return meter;
  }

  @Override
  public int getPartialMessageBytes() {
    return partialMessageBytes;
  }

  @Override
  public boolean isSilent() {
    return state == State.OPEN
        && local.idleTimeout().isHalfExceededBy((ticksSinceRead - 1) * TICK_NANOS);
  }

  @Override
  public boolean isSilentFor(long durationNanos) {
    return state == State.OPEN && (ticksSinceRead - 1) * TICK_NANOS >= durationNanos;
  }

  @Override
  public boolean isInStandby() {
    return tickTimer.isStandby();
  }

  @Override
  public void setStandby(boolean standby) {
    standbyRequested = standby;
    if (state == State.OPEN && !standby && tickTimer.isStandby()) {
      sendToPeer(() -> {});
    }
  }

  @Override
  public void close(String reason) {
    if (state != State.CLOSED) {
      reportClose(reason, /* timedOut= */ false);
      if (remote != null) {
        sendToPeer(() -> remote.reportClose(reason, /* timedOut= */ false));
      }
    }
  }

  boolean matchesRoute(BiPredicate<String, String> routes) {
    return routes.test(local.host(), remoteHost);
  }

  boolean isTransferring() {
    return state == State.OPEN && transferEndNanos > network.getSimulator().getTimeNanos();
  }

  SimulatedEventLoop getEventLoop() {
    return local.eventLoop();
  }

  /** Closes with a reset, which follows the packets in flight and is not retransmitted. */
  void reset(String reason, boolean timedOut) {
    if (state != State.CLOSED) {
      reportClose(reason, timedOut);
      if (remote != null) {
        sendToPeer(() -> remote.reportClose("connection reset", /* timedOut= */ false));
      }
    }
  }

  /** Runs when the connection request arrives at the other host. */
  private void dialListener(Listener listener) {
    if (state == State.CLOSED || network.isCut(remoteHost, local.host())) {
      return;
    }
    if (listener == null) {
      getEventLoop().execute(() -> reportClose("connection refused", /* timedOut= */ false));
    } else {
      listener.endpoint().eventLoop().execute(() -> acceptConnection(listener));
    }
  }

  private void acceptConnection(Listener listener) {
    String localClusterId = local.identity().clusterId();
    if (!localClusterId.isEmpty()
        && !localClusterId.equals(listener.endpoint().identity().clusterId())) {
      getEventLoop().execute(() -> close("the peer belongs to another cluster"));
    } else if (state != State.CLOSED) {
      remote =
          new SimulatedConnection(network, listener.endpoint(), local.host(), listener.handler());
      remote.remote = this;
      remote.sendToPeer(this::handleHandshake);
      remote.handleHandshake();
    }
  }

  private void handleHandshake() {
    if (state == State.OPENING) {
      state = State.OPEN;
      codec = Message.CODEC.forVersion(local.wireVersions().negotiate(remote.local.wireVersions()));
      handler.handleOpen(this);
    }
  }

  /** Records that the first {@code frameBytes} of the current frame have arrived. */
  private void recordArrival(int frameBytes) {
    meter.recordInput(frameBytes - partialMessageBytes);
    partialMessageBytes = frameBytes;
  }

  private void handleFrame(ByteBuf frame) {
    recordArrival(frame.readableBytes());
    partialMessageBytes = 0;
    if (state != State.OPEN) {
      return;
    }
    receivedBytes += frame.readableBytes();
    getEventLoop().chargeMessage(frame.readableBytes());
    try {
      Message message = codec.decode(frame);
      olderClientCheck.recordReceivedMessage(message);
      handler.handleMessage(this, message);
    } catch (MalformedDataException e) {
      close(e.getMessage());
    }
    // Exposes a handler that keeps a buffer beyond its callback.
    frame.setZero(0, frame.writerIndex()).release();
  }

  private void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
    aboveWatermark = queuedBytes > network.getHighWatermarkBytes();
  }

  private void releaseBytes(int length) {
    boolean wasWritable = isWritable();
    addQueuedBytes(-length);
    if (!wasWritable && isWritable()) {
      getEventLoop()
          .execute(
              () -> {
                if (isWritable()) {
                  handler.handleWritable(this);
                }
              });
    }
  }

  private void handleTick() {
    long silenceNanos = ticksSinceRead++ * TICK_NANOS;
    boolean open = state == State.OPEN;
    if (local
        .idleTimeout()
        .isExceededBy(silenceNanos, open, local.identity(), open ? getPeer() : null)) {
      reset("nothing received for %d ms".formatted(silenceNanos / 1_000_000), /* timedOut= */ true);
    } else if (open && LinkMeter.isMeasured(local.identity().role(), getPeer().role())) {
      boolean standby = standbyRequested && !sentSinceTick;
      LinkMeter.Report report = meter.createReport(getEventLoop().getTimeNanos(), standby);
      sendToPeer(
          standby, () -> remote.meter.handleReport(report, remote.getEventLoop().getTimeNanos()));
    } else if (open && !sentSinceTick) {
      sendToPeer(standbyRequested, () -> {});
    }
    sentSinceTick = false;
  }

  private void recordRead() {
    if (state == State.OPEN && !inOtherRegion) {
      local.idleTimeout().recordSilence(getPeer(), ticksSinceRead * TICK_NANOS);
    }
    ticksSinceRead = 0;
  }

  private void reportClose(String reason, boolean timedOut) {
    if (state != State.CLOSED) {
      if (bandwidthLimited && isTransferring()) {
        // The queued frames are discarded, or they would keep arriving slowly after the limit ends.
        packetsInFlight.clear();
        transferEndNanos = network.getSimulator().getTimeNanos();
      }
      state = State.CLOSED;
      tickTimer.cancel();
      network.removeConnection(this);
      getEventLoop().execute(() -> handler.handleClose(this, reason, timedOut));
    }
  }

  /** Runs {@code task} on the other end's loop, after all that was sent earlier. */
  private void sendToPeer(Runnable task) {
    sendToPeer(/* standby= */ false, task);
  }

  private void sendToPeer(boolean standby, Runnable task) {
    if (outbound) {
      tickTimer.setStandby(standby);
    }
    sentSinceTick = true;
    if (blocked && state == State.OPEN) {
      return;
    }
    network.countFrame();
    chargeWrite();
    transmitPacket(
        () ->
            remote.addInput(
                () -> {
                  remote.recordRead();
                  if (outbound) {
                    remote.tickTimer.setStandby(standby);
                  }
                  task.run();
                }));
  }

  private void chargeWrite() {
    SimulatedEventLoop eventLoop = getEventLoop();
    if (eventLoop.getCpuCost() != null && lastWriteIteration != eventLoop.getIterationCount()) {
      lastWriteIteration = eventLoop.getIterationCount();
      eventLoop.chargeCpuNanos(eventLoop.getCpuCost().nanosPerSocketCall());
    }
  }

  private void addInput(Runnable task) {
    if (getEventLoop().getCpuCost() == null) {
      getEventLoop().execute(task);
      return;
    }
    unreadInput.add(task);
    if (unreadInput.size() == 1) {
      getEventLoop().execute(this::readInput);
    }
  }

  /** Runs once in each iteration while there is input. */
  private void readInput() {
    SimulatedEventLoop eventLoop = getEventLoop();
    eventLoop.chargeCpuNanos(eventLoop.getCpuCost().nanosPerSocketCall());
    long endBytes =
        receivedBytes
            + (long) eventLoop.getCpuCost().maxReadBytes()
                * getReadLimitBytes()
                / ReadLimits.DEFAULT_BYTES;
    long endNanos = eventLoop.getTimeNanos() + ReadLimits.MAX_READ_NANOS;
    while (!unreadInput.isEmpty()
        && receivedBytes < endBytes
        && eventLoop.getTimeNanos() < endNanos
        && !eventLoop.isStopped()) {
      unreadInput.remove().run();
    }
    if (!unreadInput.isEmpty()) {
      eventLoop.execute(this::readInput);
      if (!outbound) {
        eventLoop.recordUnreadRequests();
      }
    }
  }

  private int getReadLimitBytes() {
    return inputPrioritized
        ? ReadLimits.PRIORITIZED_BYTES
        : ReadLimits.getInitialLimitBytes(local.identity().role(), outbound);
  }

  private void transmitPacket(Runnable onArrival) {
    Simulator simulator = network.getSimulator();
    long delayNanos =
        Math.max(transferEndNanos, getEventLoop().getTimeNanos())
            - simulator.getTimeNanos()
            + network.drawDelayNanos(local.host(), remoteHost);
    packetsInFlight.add(new Packet(simulator.getTimeNanos() + delayNanos, onArrival));
    if (packetsInFlight.size() == 1) {
      simulator.schedule(delayNanos, this::deliverPackets);
    }
  }

  private void deliverPackets() {
    Simulator simulator = network.getSimulator();
    if (network.isCut(local.host(), remoteHost)
        || (outbound && network.isListenPortBlocked(local.host(), remoteHost))) {
      if (state == State.CLOSED || getEventLoop().isStopped()) {
        packetsInFlight.clear();
        // The packets are lost, so no later one may arrive.
        packetsInFlight.add(new Packet(Long.MAX_VALUE, () -> {}));
      } else {
        simulator.schedule(RETRANSMISSION_INTERVAL_NANOS, this::deliverPackets);
      }
      return;
    }
    while (!packetsInFlight.isEmpty()) {
      long remainingNanos = packetsInFlight.element().arrivalTimeNanos() - simulator.getTimeNanos();
      if (remainingNanos > 0) {
        simulator.schedule(remainingNanos, this::deliverPackets);
        return;
      }
      packetsInFlight.remove().onArrival().run();
    }
  }
}
