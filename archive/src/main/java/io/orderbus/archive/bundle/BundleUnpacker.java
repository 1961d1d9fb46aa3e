package io.orderbus.archive.bundle;

import io.orderbus.archive.ObjectKey;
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
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Stores a stream's parts of all bundles as its own objects, for a stream that the targets have
 * lost. The streams that wait at the same time share one pass over the bundles.
 */
public final class BundleUnpacker {
  private static final int MAX_CONCURRENT_BUNDLES = 16;

  private static final class Request {
    final Predicate<ObjectKey> isNeeded;
    final Consumer<Boolean> onFinished;
    boolean isComplete = true;

    Request(Predicate<ObjectKey> isNeeded, Consumer<Boolean> onFinished) {
      this.isNeeded = isNeeded;
      this.onFinished = onFinished;
    }
  }

  private final BundleSource source;
  private final EventLoop loop;
  private final Archive archive;
  private final Map<Integer, Request> waitingRequests = new LinkedHashMap<>();
  private final Map<Integer, Request> runningRequests = new LinkedHashMap<>();
  private final Queue<Summary> remainingBundles = new ArrayDeque<>();
  private boolean isPassRunning;
  private int runningBundleCount;

  public BundleUnpacker(BundleSource source, EventLoop loop, Archive archive) {
    this.source = source;
    this.loop = loop;
    this.archive = archive;
  }

  /**
   * Stores each part whose key satisfies {@code isNeeded}, in one attempt, so that a refused upload
   * blocks no other stream. A stream has one request at a time.
   *
   * @param onFinished gets false if an upload has failed
   */
  public Cancellable unpackParts(
      int streamId, Predicate<ObjectKey> isNeeded, Consumer<Boolean> onFinished) {
    var request = new Request(isNeeded, onFinished);
    waitingRequests.put(streamId, request);
    startPassIfIdle();
    return () -> {
      waitingRequests.remove(streamId, request);
      runningRequests.remove(streamId, request);
    };
  }

  /** Returns whether the object store answers the requests of a pass, however long that takes. */
  public boolean isProgressing() {
    return !source.hasFailingRead() && archive.getUploadOutageNanos() == 0;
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
        });
  }

  private void continuePass() {
    if (runningRequests.isEmpty()) {
      remainingBundles.clear();
    }
    while (runningBundleCount < MAX_CONCURRENT_BUNDLES && !remainingBundles.isEmpty()) {
      runningBundleCount++;
      readBundle(remainingBundles.remove());
    }
    if (runningBundleCount == 0) {
      List<Request> finished = List.copyOf(runningRequests.values());
      runningRequests.clear();
      isPassRunning = false;
      finished.forEach(request -> request.onFinished.accept(request.isComplete));
      startPassIfIdle();
    }
  }

  private void readBundle(Summary bundle) {
    source.readContent(
        bundle,
        content -> {
          // The records of an archived bundle still exist, unlike those of a corrupt part.
          if (content.failure().orElse(null) instanceof ObjectStore.ArchiveTierException
              && !runningRequests.isEmpty()) {
            loop.schedule(BundleSource.RETRY_DELAY_NANOS, () -> readBundle(bundle));
          } else {
            uploadNextPart(content.parts().iterator());
          }
        });
  }

  private void uploadNextPart(Iterator<TailBundle.Part> parts) {
    while (parts.hasNext()) {
      TailBundle.Part part = parts.next();
      var key = new ObjectKey(source.getClusterId(), part.streamId(), part.start(), part.end());
      Request request = runningRequests.get(part.streamId());
      if (request != null && request.isNeeded.test(key)) {
        archive.tryUpload(
            key,
            part.entries(),
            isStored -> {
              request.isComplete &= isStored;
              uploadNextPart(parts);
            });
        return;
      }
    }
    finishBundle();
  }

  private void finishBundle() {
    runningBundleCount--;
    continuePass();
  }
}
