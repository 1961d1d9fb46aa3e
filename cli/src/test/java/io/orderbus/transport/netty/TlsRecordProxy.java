package io.orderbus.transport.netty;

import io.orderbus.protocol.Address;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards one connection on loopback, and counts the session separators between its records. */
final class TlsRecordProxy implements AutoCloseable {
  private static final byte ENCRYPTED_TYPE = 23;

  final AtomicInteger dialerSeparatorCount = new AtomicInteger();
  final AtomicInteger acceptorSeparatorCount = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
  private final boolean dropsSessionEnd;

  /** With {@code dropsSessionEnd}, it omits the dialing end's last record before a separator. */
  TlsRecordProxy(Address server, boolean dropsSessionEnd) throws IOException {
    this.dropsSessionEnd = dropsSessionEnd;
    Thread.ofPlatform().daemon().start(() -> forwardConnection(server));
  }

  Address getAddress() {
    return new Address("127.0.0.1", listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forwardConnection(Address server) {
    try (Socket dialer = listener.accept();
        Socket acceptor = new Socket(InetAddress.getByName(server.host()), server.port())) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> forwardRecords(dialer, acceptor, dialerSeparatorCount));
      forwardRecords(acceptor, dialer, acceptorSeparatorCount);
    } catch (IOException _) {
      // The connection's handlers report the failure.
    }
  }

  private void forwardRecords(Socket source, Socket destination, AtomicInteger separatorCount) {
    try {
      destination.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(new BufferedInputStream(source.getInputStream()));
      OutputStream output = destination.getOutputStream();
      while (true) {
        byte type = input.readByte();
        if (type == (byte) WireFormat.SESSION_SEPARATOR) {
          separatorCount.incrementAndGet();
          output.write(type);
          continue;
        }
        short version = input.readShort();
        byte[] body = input.readNBytes(input.readUnsignedShort());
        boolean mayDrop =
            dropsSessionEnd
                && type == ENCRYPTED_TYPE
                && source.getLocalPort() == listener.getLocalPort();
        if (!mayDrop || !isSeparatorNext(input)) {
          ByteBuffer record = ByteBuffer.allocate(5 + body.length).put(type).putShort(version);
          output.write(record.putShort((short) body.length).put(body).array());
        }
      }
    } catch (IOException _) {
      // The connection's handlers report the failure.
    }
  }

  /** Waits for the next byte, which a keepalive provides at the latest. */
  private static boolean isSeparatorNext(DataInputStream input) throws IOException {
    input.mark(1);
    int next = input.read();
    input.reset();
    return next == WireFormat.SESSION_SEPARATOR;
  }
}
