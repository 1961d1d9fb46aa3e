package io.orderbus.broker.snapshot;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.stream.SnapshotArchive;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SnapshotPartRead;
import io.orderbus.protocol.message.Result.SnapshotPartStored;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds and paces the parts that pass through one broker. A client sends a request only when a
 * response frees its window, so the interval between responses paces both directions.
 */
final class PartTransfers {
  /** The object store's upload threads that offload never uses. */
  private static final int MAX_UPLOAD_COUNT = 16;

  private static final int MAX_DOWNLOAD_COUNT = 32;

  /** Windows shrink to one part, so only more concurrent transfers than this fill a queue. */
  private static final int MAX_QUEUED_COUNT = 64;

  /** Limits all transfers together to 250 MiB/s. */
  private static final long RESPONSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final EventLoop eventLoop;
  private final SnapshotArchive archive;
  private final RequestQueue uploads = new RequestQueue(MAX_UPLOAD_COUNT);
  private final RequestQueue downloads = new RequestQueue(MAX_DOWNLOAD_COUNT);
  private final Queue<Runnable> responses = new ArrayDeque<>();
  private boolean isIntervalRunning;

  PartTransfers(EventLoop eventLoop, SnapshotArchive archive) {
    this.eventLoop = eventLoop;
    this.archive = archive;
  }

  /** Stores a copy of {@code content}, which is valid only during this call. */
  void storePart(
      Connection connection,
      SnapshotPart part,
      ByteBuf content,
      Consumer<Result> onResult,
      Consumer<RuntimeException> onFailure) {
    if (uploads.isFull()) {
      onResult.accept(createOverloadFailure());
      return;
    }
    ByteBuf copy = eventLoop.getAllocator().buffer(content.readableBytes()).writeBytes(content);
    Consumer<Runnable> onFinished =
        response -> {
          copy.release();
          uploads.finishRequest(connection, response);
        };
    uploads.submitRequest(
        connection,
        () ->
            archive.storePart(
                part,
                copy,
                () ->
                    onFinished.accept(
                        () ->
                            onResult.accept(new SnapshotPartStored(uploads.getWindowPartCount()))),
                failure -> onFinished.accept(() -> onFailure.accept(failure))));
  }

  void readPart(
      Connection connection,
      String clusterId,
      SnapshotPart part,
      Consumer<Result> onResult,
      Consumer<RuntimeException> onFailure) {
    if (downloads.isFull()) {
      onResult.accept(createOverloadFailure());
      return;
    }
    Consumer<ByteBuf> sendPart =
        content -> {
          onResult.accept(new SnapshotPartRead(downloads.getWindowPartCount(), content));
          content.release();
        };
    downloads.submitRequest(
        connection,
        () ->
            archive.readPart(
                clusterId,
                part,
                content -> downloads.finishRequest(connection, () -> sendPart.accept(content)),
                failure -> downloads.finishRequest(connection, () -> onFailure.accept(failure))));
  }

  private static Failure createOverloadFailure() {
    return Failure.createUnavailable(
        "the broker has %d queued snapshot parts".formatted(MAX_QUEUED_COUNT));
  }

  private void sendNextResponse() {
    Runnable response = responses.poll();
    isIntervalRunning = response != null;
    if (response != null) {
      response.run();
      // The interval starts after this iteration's socket writes, so a busy loop transfers less.
      eventLoop.execute(() -> eventLoop.schedule(RESPONSE_INTERVAL_NANOS, this::sendNextResponse));
    }
  }

  /** The requests of one direction. A request counts as running until its response is sent. */
  private final class RequestQueue {
    private final int maxRunningCount;
    private final Queue<Runnable> queuedRequests = new ArrayDeque<>();
    private final Map<Connection, Integer> requestCounts = new HashMap<>();
    private int runningCount;

    RequestQueue(int maxRunningCount) {
      this.maxRunningCount = maxRunningCount;
    }

    boolean isFull() {
      return queuedRequests.size() >= MAX_QUEUED_COUNT;
    }

    /** Returns an equal share for each connection that has a request. Call it from a response. */
    int getWindowPartCount() {
      return Math.max(1, maxRunningCount / requestCounts.size());
    }

    /** Runs {@code request} in its turn. It must cause one call of {@link #finishRequest}. */
    void submitRequest(Connection connection, Runnable request) {
      requestCounts.merge(connection, 1, Integer::sum);
      queuedRequests.add(request);
      startNextRequest();
    }

    void finishRequest(Connection connection, Runnable response) {
      responses.add(
          () -> {
            response.run();
            requestCounts.computeIfPresent(connection, (_, count) -> count == 1 ? null : count - 1);
            runningCount--;
            startNextRequest();
          });
      if (!isIntervalRunning) {
        sendNextResponse();
      }
    }

    private void startNextRequest() {
      if (runningCount < maxRunningCount && !queuedRequests.isEmpty()) {
        runningCount++;
        queuedRequests.remove().run();
      }
    }
  }
}
