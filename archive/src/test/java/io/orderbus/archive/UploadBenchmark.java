package io.orderbus.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.s3.S3Config;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.protocol.log.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * Prints the CPU time of uploads at the venue's peak rate. Start one process with {@code serve
 * URL}, which discards the objects, and another with {@code upload URL}. The URL names a loopback
 * port. For https, set the JDK's {@code javax.net.ssl} properties. See journal/upload-cost.md.
 */
public final class UploadBenchmark {
  private static final int OBJECTS_PER_SECOND = 72;
  private static final int OBJECT_COUNT = 300;
  private static final int WARM_UP_OBJECT_COUNT = 1500;
  private static final int ENTRY_BYTES = 4 << 10;
  private static final int ENTRIES_PER_CHUNK = 32;
  private static final int CHUNKS_PER_FULL_OBJECT = 32;

  private UploadBenchmark() {}

  public static void main(String[] arguments) throws IOException, GeneralSecurityException {
    URI endpoint = URI.create(arguments[1]);
    if (arguments[0].equals("serve")) {
      startServer(endpoint);
      return;
    }
    Executor directExecutor = Runnable::run;
    var config = new S3Config("bucket", "us-east-1", endpoint, "test", "test");
    try (var store = new S3ObjectStore(config, directExecutor)) {
      warmUp(store);
      measureUploads("full", store, CHUNKS_PER_FULL_OBJECT * ENTRIES_PER_CHUNK);
      measureUploads("small", store, /* entryCount= */ 1);
    }
  }

  private static void warmUp(ObjectStore store) {
    int entryCount = 2 * ENTRIES_PER_CHUNK;
    ByteBuf entries = createEntries(entryCount);
    for (int index = 0; index < WARM_UP_OBJECT_COUNT; index++) {
      uploadObject(store, entries, entryCount).join();
    }
  }

  private static CompletableFuture<Boolean> uploadObject(
      ObjectStore store, ByteBuf entries, int entryCount) {
    ObjectKey key = SampleLog.getKey(1, 1, 1 + entryCount);
    var result = new CompletableFuture<Boolean>();
    store.put(
        key.toString(),
        () -> ArchivedObject.encode(key, entries),
        () -> result.complete(true),
        result::completeExceptionally);
    return result;
  }

  private static void measureUploads(String phase, ObjectStore store, int entryCount)
      throws IOException {
    ByteBuf entries = createEntries(entryCount);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = readCpuNanos(/* isCompiler= */ false);
    long startCompilerNanos = readCpuNanos(/* isCompiler= */ true);
    long startNanos = System.nanoTime();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int index = 0; index < OBJECT_COUNT; index++) {
      LockSupport.parkNanos(
          startNanos + TimeUnit.SECONDS.toNanos(index) / OBJECTS_PER_SECOND - System.nanoTime());
      results.add(uploadObject(store, entries, entryCount));
    }
    results.forEach(CompletableFuture::join);
    double cpuNanos = readCpuNanos(/* isCompiler= */ false) - startCpuNanos;
    System.out.printf(
        "%s: %.2f ms/object, %.2f s/GB, compilers %.2f s, %d KiB of heap/object%n",
        phase,
        cpuNanos / OBJECT_COUNT / 1e6,
        cpuNanos / OBJECT_COUNT / entries.readableBytes(),
        (readCpuNanos(/* isCompiler= */ true) - startCompilerNanos) / 1e9,
        (threads.getTotalThreadAllocatedBytes() - startBytes) / OBJECT_COUNT / 1024);
  }

  /** Returns direct chunks, as an owner collects them. */
  private static ByteBuf createEntries(int entryCount) {
    var log = new SampleLog(ENTRY_BYTES - Entry.HEADER_BYTES);
    List<ByteBuf> chunks = new ArrayList<>();
    for (int index = 1; index <= entryCount; index += ENTRIES_PER_CHUNK) {
      ByteBuf chunk =
          log.createEntries(1, index, Math.min(index + ENTRIES_PER_CHUNK, entryCount + 1));
      chunks.add(Unpooled.directBuffer(chunk.readableBytes()).writeBytes(chunk));
    }
    return Unpooled.wrappedBuffer(chunks.toArray(ByteBuf[]::new));
  }

  /** Sums the run time of the compiler threads, or of all others. */
  private static long readCpuNanos(boolean isCompiler) throws IOException {
    long sumNanos = 0;
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        if (Files.readString(task.resolve("comm")).contains("Compiler") == isCompiler) {
          sumNanos += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[0]);
        }
      }
    }
    return sumNanos;
  }

  private static void startServer(URI endpoint) throws IOException, GeneralSecurityException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort());
    HttpServer server;
    if (endpoint.getScheme().equals("https")) {
      HttpsServer httpsServer = HttpsServer.create(address, 0);
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(SSLContext.getDefault()));
      server = httpsServer;
    } else {
      server = HttpServer.create(address, 0);
    }
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", UploadBenchmark::discardObject);
    server.start();
  }

  private static void discardObject(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      exchange.getResponseHeaders().set("ETag", "1");
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
