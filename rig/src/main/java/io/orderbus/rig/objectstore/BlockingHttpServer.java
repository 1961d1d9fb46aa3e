package io.orderbus.rig.objectstore;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An HTTP server with a thread for each connection. The JDK's makes a system call for every 8 KiB
 * of a request body; see journal/upload-cost.md.
 */
final class BlockingHttpServer implements AutoCloseable {
  /** Responds to a request, or throws to close its connection. Thread-safe. */
  interface Handler {
    void handleRequest(Exchange exchange) throws IOException;
  }

  private static final int BACKLOG = 1024;

  private final ServerSocket listener;
  private final Handler handler;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  BlockingHttpServer(InetSocketAddress address, Handler handler) throws IOException {
    this.listener = new ServerSocket();
    this.handler = handler;
    listener.bind(address, BACKLOG);
    Thread.ofPlatform().name("http-acceptor").start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() {
    try {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        Thread.ofPlatform().daemon().name("http-connection").start(() -> serveRequests(socket));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void serveRequests(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      // A read of more than the buffer's size bypasses it.
      InputStream input = new BufferedInputStream(socket.getInputStream());
      while (!listener.isClosed()) {
        handler.handleRequest(new Exchange(input, socket.getOutputStream()));
      }
    } catch (IOException _) {
      // The client has disconnected, or sees a failed request.
    } finally {
      sockets.remove(socket);
    }
  }
}
