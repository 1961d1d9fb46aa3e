package io.orderbus.transport.netty;

import io.orderbus.protocol.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** A blocking socket that writes literal bytes, and reads only when it is told to. */
final class RawPeer implements AutoCloseable {
  /** The preamble, and the HELLO frame of a client. */
  static final String CLIENT_HANDSHAKE = "4f425553 00000003 0000000e 00 00000000 00 00000000";

  private final Socket socket;
  private final DataInputStream input;

  RawPeer(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    input = new DataInputStream(socket.getInputStream());
  }

  static RawPeer connect(Address address) throws IOException {
    return new RawPeer(new Socket(address.host(), address.port()));
  }

  static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }

  void writeHex(String hex) throws IOException {
    socket.getOutputStream().write(parseHex(hex));
  }

  byte[] readBytes(int count) throws IOException {
    return input.readNBytes(count);
  }

  /** Skips the preamble and all frames before the CLOSE frame, and returns its reason. */
  String readCloseReason() throws IOException {
    return new String(readFirstFrame(WireFormat.CLOSE), StandardCharsets.UTF_8);
  }

  /** Skips the preamble, and returns the body of the first frame of {@code expectedType}. */
  byte[] readFirstFrame(int expectedType) throws IOException {
    input.skipNBytes(WireFormat.PREAMBLE_BYTES);
    while (true) {
      int bodyLength = input.readInt() - WireFormat.FRAME_HEADER_BYTES;
      int type = input.readUnsignedByte();
      byte[] body = input.readNBytes(bodyLength);
      if (type == expectedType) {
        return body;
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
