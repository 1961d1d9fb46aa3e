package io.orderbus.rig.environment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Scanner;

/**
 * A process that connects to the test and writes files on request. A request is {@code METHOD FILE
 * VALUE}, and overwrites one block with that byte value. The reply is the elapsed nanoseconds.
 */
final class DiskProbe {
  static final int BLOCK_BYTES = 4096;

  private DiskProbe() {}

  /** Arguments: the test's address and port, and the data directory. */
  public static void main(String[] arguments) throws Exception {
    try (Socket socket = new Socket(arguments[0], Integer.parseInt(arguments[1]));
        Scanner requests = new Scanner(socket.getInputStream(), UTF_8)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("graceful exit")));
      while (requests.hasNext()) {
        String method = requests.next();
        Path file = Path.of(arguments[2], requests.next());
        long elapsedNanos = writeBlock(method, file, requests.nextByte());
        socket.getOutputStream().write(ByteBuffer.allocate(8).putLong(elapsedNanos).array());
      }
    }
  }

  private static long writeBlock(String method, Path file, byte value) throws Exception {
    ByteBuffer block =
        ByteBuffer.allocateDirect(2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES).limit(BLOCK_BYTES);
    while (block.hasRemaining()) {
      block.put(value);
    }
    try (FileChannel channel =
        method.equals("direct")
            ? FileChannel.open(file, CREATE, WRITE, DSYNC, getDirectOption())
            : FileChannel.open(file, CREATE, WRITE)) {
      long startNanos = System.nanoTime();
      channel.write(block.flip(), 0);
      if (method.equals("fsync") || method.equals("fdatasync")) {
        channel.force(method.equals("fsync"));
      }
      return System.nanoTime() - startNanos;
    }
  }

  /** By reflection, because javac warns about the class and the warning cannot be suppressed. */
  private static OpenOption getDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
