package io.orderbus.kafka.server;

import io.orderbus.kafka.request.BufferBudget;
import io.orderbus.kafka.request.Caller;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Kafka client's connection. One thread starts its requests, and another responds in their
 * order.
 */
final class Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration IDENTITY_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PENDING_RESPONSES = 16;

  /** The response to a request that {@code caller} has sent. */
  private record Response(Caller caller, CompletableFuture<ByteBuffer> frame) {}

  private final Socket plainSocket;
  private final EndpointSecurity security;
  private final RequestDispatcher dispatcher;
  private final BufferBudget.Account account;
  private final BlockingQueue<Response> responses = new ArrayBlockingQueue<>(MAX_PENDING_RESPONSES);

  Connection(
      Socket plainSocket,
      EndpointSecurity security,
      RequestDispatcher dispatcher,
      BufferBudget buffers) {
    this.plainSocket = plainSocket;
    this.security = security;
    this.dispatcher = dispatcher;
    this.account = buffers.openAccount(this::evictConnection);
  }

  /** Returns when the connection has ended, and {@code state} is closed. */
  void serveRequests(ConnectionState state) {
    try (account;
        plainSocket;
        state) {
      plainSocket.setTcpNoDelay(true);
      plainSocket.setKeepAlive(true);
      plainSocket.setSoTimeout((int) HANDSHAKE_TIMEOUT.toMillis());
      Socket socket = security.secureSocket(plainSocket, /* outbound= */ false);
      socket.setSoTimeout((int) IDLE_TIMEOUT.toMillis());
      var frames = new FramedSocket(socket);
      Thread writer = Thread.startVirtualThread(() -> writeResponses(socket, frames));
      try {
        readRequests(socket, frames, state);
      } finally {
        writer.interrupt();
      }
    } catch (EOFException | InterruptedException _) {
      // The client has closed the connection.
    } catch (IOException | RuntimeException e) {
      logFailure(e);
    }
  }

  private void readRequests(Socket socket, FramedSocket frames, ConnectionState state)
      throws IOException, InterruptedException {
    Caller caller = security.identifyPeer(socket);
    long checkNanos = System.nanoTime();
    while (true) {
      ByteBuffer frame = frames.readFrame(account::addBytes);
      if (System.nanoTime() - checkNanos > IDENTITY_CHECK_INTERVAL.toNanos()
          || !security.hasCurrentPolicy(caller)) {
        caller = security.identifyPeer(socket);
        checkNanos = System.nanoTime();
      }
      CompletableFuture<ByteBuffer> responseFrame =
          dispatcher
              .dispatchRequest(caller, state, account, frame)
              .thenApply(
                  encoded -> {
                    account.addBytes(encoded.capacity() - frame.capacity());
                    return encoded;
                  });
      var response = new Response(caller, responseFrame);
      if (!responses.offer(response, IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("the client does not read its responses");
      }
    }
  }

  private void writeResponses(Socket socket, FramedSocket frames) {
    try (plainSocket) {
      Caller caller = identifyPeer(socket);
      while (true) {
        Response response = responses.poll(IDENTITY_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        ByteBuffer frame = response == null ? null : response.frame.get();
        if (!security.hasCurrentPolicy(caller)) {
          caller = identifyPeer(socket);
        }
        // A fetch can wait for records that are appended after its caller has lost the right.
        if (response != null && !response.caller.hasSameRights(caller)) {
          LOG.info("Closed a connection of client {}, whose rights have changed", caller.name());
          return;
        }
        if (frame != null && frame.hasRemaining()) {
          frames.writeFrame(frame);
          account.addBytes(-frame.capacity());
        }
      }
    } catch (InterruptedException | IOException _) {
      // The reading thread reports why the connection has ended.
    } catch (ExecutionException e) {
      logFailure(e);
    } finally {
      responses.clear();
    }
  }

  /** The reading thread sees only a closed socket after this fails, so this logs the cause. */
  private Caller identifyPeer(Socket socket) throws IOException {
    try {
      return security.identifyPeer(socket);
    } catch (IOException e) {
      logFailure(e);
      throw e;
    }
  }

  private void evictConnection() {
    logFailure(new IOException("the endpoint's buffers are full, and it holds the most"));
    responses.clear();
    try {
      plainSocket.close();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  private void logFailure(Exception failure) {
    LOG.warn(
        "Closed the connection of {}: {}",
        plainSocket.getRemoteSocketAddress(),
        failure.toString());
  }
}
