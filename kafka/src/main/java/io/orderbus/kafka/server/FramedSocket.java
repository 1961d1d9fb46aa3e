package io.orderbus.kafka.server;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/** Reads and writes Kafka's frames, which start with their length. One thread may do each. */
final class FramedSocket {
  private static final int MAX_FRAME_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 16 << 10;

  private final DataInputStream input;
  private final DataOutputStream output;

  FramedSocket(Socket socket) throws IOException {
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  /**
   * Throws {@link EOFException} if the peer has closed the connection.
   *
   * @param onLength gets the frame's length before it is allocated
   */
  ByteBuffer readFrame(IntConsumer onLength) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw new IOException(
          "a frame of %d bytes exceeds the limit of %d; does the peer expect TLS?"
              .formatted(length, MAX_FRAME_BYTES));
    }
    onLength.accept(length);
    byte[] frame = input.readNBytes(length);
    if (frame.length < length) {
      throw new EOFException();
    }
    return ByteBuffer.wrap(frame);
  }

  void writeFrame(ByteBuffer frame) throws IOException {
    output.writeInt(frame.remaining());
    output.write(frame.array(), frame.arrayOffset() + frame.position(), frame.remaining());
    output.flush();
  }
}
