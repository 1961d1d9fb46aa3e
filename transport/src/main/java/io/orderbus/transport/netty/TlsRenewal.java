package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.CredentialStore;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the TLS session of one connection before its keys reach their {@link TlsKeyLimits}. The
 * next session's handshake travels in frames of the current one, so messages never wait for it.
 *
 * <ol>
 *   <li>The dialing end starts the handshake. Both ends send its records in {@code RENEWAL} frames.
 *   <li>The accepting end completes it last, and then sends {@code RENEWAL_READY}.
 *   <li>The dialing end sends {@code SESSION_END} and the separator, and continues in the next
 *       session. The accepting end does the same when it has received both.
 * </ol>
 *
 * <p>The separator is not encrypted, so {@code SESSION_END} proves that no frame before it is
 * missing. Confined to the event loop.
 */
final class TlsRenewal {
  /** The connection. */
  interface Host {
    Identity getPeer();

    /** {@code session} has authenticated the peer, and replaces the previous one. */
    void handleAuthentication(TlsSession session);

    void sendFrame(int type, byte[] body);

    /** Ends the next write with {@code SESSION_END}, and runs {@code onWritten} after it. */
    void endSession(Runnable onWritten);

    /** Runs {@code step} unless the connection has closed. A malformed input closes it. */
    void runWhileOpen(Runnable step);
  }

  private final NettyEventLoop eventLoop;
  private final CredentialStore store;
  private final TlsKeyLimits limits;
  private final NettySocket socket;
  private final Channel channel;
  private final boolean outbound;
  private final Host host;
  private final TlsPipeline pipeline;
  private TlsSession session;
  private @Nullable Attempt attempt;

  /** Adds the first session to the empty pipeline of {@code socket}. */
  TlsRenewal(
      NettyEventLoop eventLoop,
      CredentialStore store,
      TlsKeyLimits limits,
      NettySocket socket,
      boolean outbound,
      Host host) {
    this.eventLoop = eventLoop;
    this.store = store;
    this.limits = limits;
    this.socket = socket;
    this.channel = socket.getChannel();
    this.outbound = outbound;
    this.host = host;
    this.session = new TlsSession(eventLoop, store, outbound);
    TlsSession.configureChannel(channel, outbound);
    this.pipeline = new TlsPipeline(channel, session.getHandler(), limits.jdkUpdateBytes());
  }

  /** Returns the newest session that has authenticated the peer, or the first one. */
  TlsSession getSession() {
    return session;
  }

  boolean isRenewing() {
    return attempt != null;
  }

  /** Starts a renewal if one is due. Returns why the connection must close now, if it must. */
  Optional<String> checkLimits() {
    long sessionBytes = pipeline.getSessionBytes();
    if (sessionBytes >= limits.closeBytes()) {
      return Optional.of(
          "the TLS session has reached its limit of %s bytes, and the peer has not renewed it"
              .formatted(limits.closeBytes()));
    }
    if (outbound && attempt == null && sessionBytes >= limits.renewalBytes()) {
      startAttempt();
    }
    return session.findCloseReason();
  }

  /** Returns whether {@code type} is a frame of a renewal, and valid now. */
  boolean handleFrame(int type, ByteBuf body) {
    if (type == WireFormat.RENEWAL && attempt == null && !outbound) {
      startAttempt();
    }
    return attempt != null && attempt.handleFrame(type, body);
  }

  private void startAttempt() {
    Attempt started = new Attempt(new TlsSession(eventLoop, store, outbound));
    attempt = started;
    started.start();
  }

  /** Runs {@code task} after the tasks and writes that were submitted before it. */
  private void runOnSocketThread(Consumer<TlsPipeline> task) {
    socket.execute(
        () -> {
          if (channel.isActive()) {
            task.accept(pipeline);
          }
        });
  }

  private void runOnLoop(Runnable step) {
    socket.runOnLoop(() -> eventLoop.runTask(() -> host.runWhileOpen(step)));
  }

  /** One replacement of the session. Any failure closes the connection. */
  private final class Attempt implements TlsPipeline.Listener {
    private final TlsSession next;
    private boolean readyReceived;
    private boolean authenticated;
    private boolean endReceived;
    private int switchedDirectionCount;

    Attempt(TlsSession next) {
      this.next = next;
    }

    void start() {
      runOnSocketThread(pipeline -> pipeline.addSession(next.getHandler(), this));
      if (!outbound) {
        // In a later task, because the session's last records can follow its completion.
        next.getHandler()
            .handshakeFuture()
            .addListener(handshake -> runOnLoop(this::authenticateLater));
      }
    }

    boolean handleFrame(int type, ByteBuf body) {
      if (type == WireFormat.RENEWAL && !readyReceived && !authenticated) {
        byte[] records = ByteBufUtil.getBytes(body);
        runOnSocketThread(pipeline -> pipeline.addHandshakeInput(records));
      } else if (type == WireFormat.RENEWAL_READY && outbound && !readyReceived) {
        readyReceived = true;
        authenticateLater();
      } else if (type == WireFormat.SESSION_END && authenticated && !endReceived) {
        endReceived = true;
      } else {
        return false;
      }
      return true;
    }

    @Override
    public void handleHandshakeOutput(byte[] records) {
      runOnLoop(() -> host.sendFrame(WireFormat.RENEWAL, records));
    }

    @Override
    public void handleInputSwitch() {
      runOnLoop(
          () -> {
            if (!endReceived) {
              throw new MalformedDataException("the TLS session has ended without SESSION_END");
            }
            if (!outbound) {
              host.endSession(this::switchOutput);
            }
            countSwitchedDirection();
          });
    }

    private void authenticateLater() {
      runOnSocketThread(pipeline -> runOnLoop(this::authenticate));
    }

    private void authenticate() {
      if (!next.getHandler().handshakeFuture().isSuccess()) {
        throw new MalformedDataException("the handshake of the next TLS session has failed");
      }
      next.authenticatePeer(host.getPeer());
      authenticated = true;
      session = next;
      if (outbound) {
        host.endSession(this::switchOutput);
      } else {
        host.sendFrame(WireFormat.RENEWAL_READY, new byte[0]);
      }
      host.handleAuthentication(next);
    }

    private void switchOutput() {
      if (channel.eventLoop().inEventLoop()) {
        // This thread's next write does not pass the task queue.
        pipeline.switchOutput();
      } else {
        runOnSocketThread(TlsPipeline::switchOutput);
      }
      countSwitchedDirection();
    }

    private void countSwitchedDirection() {
      if (++switchedDirectionCount == 2) {
        runOnSocketThread(TlsPipeline::removePreviousSession);
        attempt = null;
      }
    }
  }
}
