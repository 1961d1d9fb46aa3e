package io.orderbus.archive.bundle;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.stream.Archive;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Stores a stream's parts of all bundles as its own objects, for a stream that the targets have
 * lost. The streams that wait at the same time share one pass over the bundles.
 */
public final class BundleUnpacker {
  private static final int MAX_CONCURRENT_BUNDLES = 16;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Request(long startIndex, Runnable onUnpacked) {}

  private final BundleSource source;
  private final EventLoop loop;
  private final Archive archive;
  private final Map<Integer, Request> waitingRequests = new LinkedHashMap<>();
  private final Map<Integer, Request> runningRequests = new LinkedHashMap<>();
  private final Queue<Summary> remainingBundles = new ArrayDeque<>();
  private boolean isPassRunning;
  private int runningBundleCount;

  public BundleUnpacker(String clusterId, EventLoop loop, ObjectStore store, Archive archive) {
    this.source = new BundleSource(clusterId, store);
    this.loop = loop;
    this.archive = archive;
  }

  /**
   * Stores the parts with an entry from {@code startIndex} on. A stream has one request at a time.
   */
  public Cancellable unpackParts(int streamId, long startIndex, Runnable onUnpacked) {
    var request = new Request(startIndex, onUnpacked);
    waitingRequests.put(streamId, request);
    startPassIfIdle();
    return () -> {
      waitingRequests.remove(streamId, request);
      runningRequests.remove(streamId, request);
    };
  }

  private void startPassIfIdle() {
    if (!isPassRunning && !waitingRequests.isEmpty()) {
      isPassRunning = true;
      listBundles();
    }
  }

  private void listBundles() {
    runningRequests.putAll(waitingRequests);
    waitingRequests.clear();
    source.listBundles(
        bundles -> {
          remainingBundles.addAll(bundles);
          continuePass();
        },
        _ -> loop.schedule(RETRY_DELAY_NANOS, this::listBundles));
  }

  private void continuePass() {
    while (runningBundleCount < MAX_CONCURRENT_BUNDLES && !remainingBundles.isEmpty()) {
      runningBundleCount++;
      readBundle(remainingBundles.remove());
    }
    if (runningBundleCount == 0) {
      List<Request> finished = List.copyOf(runningRequests.values());
      runningRequests.clear();
      isPassRunning = false;
      finished.forEach(request -> request.onUnpacked.run());
      startPassIfIdle();
    }
  }

  private void readBundle(Summary bundle) {
    source.readParts(
        bundle,
        parts -> uploadNextPart(parts.iterator()),
        _ -> loop.schedule(RETRY_DELAY_NANOS, () -> readBundle(bundle)));
  }

  private void uploadNextPart(Iterator<TailBundle.Part> parts) {
    while (parts.hasNext()) {
      TailBundle.Part part = parts.next();
      Request request = runningRequests.get(part.streamId());
      if (request != null && part.end().index() > request.startIndex) {
        archive.upload(
            part.streamId(),
            part.start(),
            part.end(),
            part.entries().retain(),
            () -> uploadNextPart(parts));
        return;
      }
    }
    runningBundleCount--;
    continuePass();
  }
}
