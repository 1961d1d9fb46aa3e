package io.orderbus.archive.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.read.ObjectCatalog.Listed;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that cold readers share. An object counts against the capacity from the start of its
 * download. A request for an absent object waits for capacity in FIFO order, and a prefetch takes
 * only capacity that no request needs. See journal/object-layout.md.
 */
public final class ObjectCache {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCache.class);
  private static final int INITIAL_PREFETCH_COUNT = 2;
  private static final int PREFETCH_GROWTH_FACTOR = 4;
  private static final int MAX_PREFETCH_COUNT = 256;

  /** The least that an object counts for, which bounds the number of objects. */
  private static final long MIN_CHARGED_BYTES = 64 << 10;

  /** How long after its download an object with unread entries is safe from other requests. */
  private static final long REQUEST_EVICTION_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The same, from prefetches: two slow readers must not evict each other's next objects. */
  private static final long PREFETCH_EVICTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The same, from a reader that has overtaken its prefetch. The object's reader may be gone. */
  private static final long FAST_PREFETCH_EVICTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long ADMISSION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A read of one object, whose key covers its position. Exactly one handler is called. */
  interface Request {
    LogPosition getPosition();

    int getMaxBytes();

    void handleEntries(ByteBuf entries);

    /** The object is corrupt or missing. */
    void handleInvalidObject(ObjectKey key);

    void handleFailure(RuntimeException failure);
  }

  /** An object that waits for capacity, is being downloaded, or is present. */
  private static final class Slot {
    final Listed object;
    final long chargedBytes;
    final SequencedSet<Request> requests = new LinkedHashSet<>();
    int prefetchCount = INITIAL_PREFETCH_COUNT;
    @Nullable ArchivedObject content;
    long loadTimeNanos;
    boolean isReadToEnd;

    Slot(Listed object) {
      this.object = object;
      this.chargedBytes = Math.max(MIN_CHARGED_BYTES, object.summary().sizeBytes());
    }
  }

  private final EventLoop loop;
  private final ObjectStore store;
  private final ObjectCatalog catalog;
  private final long capacityBytes;
  private final SequencedMap<ObjectKey, Slot> waitingSlots = new LinkedHashMap<>();

  /** The least recently used first. */
  private final SequencedMap<ObjectKey, Slot> admittedSlots = new LinkedHashMap<>();

  private long usedBytes;
  private int downloadCount;
  private boolean isAdmissionScheduled;

  public ObjectCache(EventLoop loop, ObjectStore store, ObjectCatalog catalog, long capacityBytes) {
    this.loop = loop;
    this.store = store;
    this.catalog = catalog;
    this.capacityBytes = capacityBytes;
  }

  /** Serves {@code request} from {@code object}; within this call if the object is present. */
  Cancellable read(Listed object, Request request) {
    Slot admitted = admittedSlots.get(object.key());
    Slot slot =
        admitted != null
            ? admitted
            : waitingSlots.computeIfAbsent(object.key(), _ -> new Slot(object));
    slot.requests.add(request);
    if (slot.content != null) {
      serveRequests(slot, slot.content);
    }
    admitWaitingSlots();
    prefetchAfter(slot);
    return () -> {
      slot.requests.remove(request);
      if (slot.requests.isEmpty()) {
        waitingSlots.remove(object.key(), slot);
      }
    };
  }

  /** Returns a copy of what {@link #read} would serve, or null if the object is not present. */
  public @Nullable ByteBuf copyEntries(Listed object, LogPosition position, int maxBytes) {
    Slot slot = admittedSlots.get(object.key());
    if (slot == null || slot.content == null) {
      return null;
    }
    admittedSlots.putLast(object.key(), slot);
    ArchivedObject.Range range = slot.content.findRange(position, maxBytes);
    ByteBuf entries = range.entries();
    ByteBuf copy = loop.getAllocator().buffer(entries.readableBytes()).writeBytes(entries);
    slot.isReadToEnd = range.includesLastEntry();
    if (slot.isReadToEnd) {
      admitWaitingSlots();
    }
    // A prefetch looks up each object of its window, which is too slow to repeat for each copy.
    if (position.isWithin(object.key().start().index(), object.key().start().offset() + 1)) {
      prefetchAfter(slot);
    }
    return copy;
  }

  private void serveRequests(Slot slot, ArchivedObject content) {
    admittedSlots.putLast(slot.object.key(), slot);
    content.retain(); // A handler can cause its eviction.
    while (!slot.requests.isEmpty()) {
      Request request = slot.requests.removeFirst();
      ArchivedObject.Range range = content.findRange(request.getPosition(), request.getMaxBytes());
      slot.isReadToEnd = range.includesLastEntry();
      request.handleEntries(range.entries());
    }
    content.release();
  }

  private void admitWaitingSlots() {
    while (!waitingSlots.isEmpty()
        && tryAdmit(waitingSlots.firstEntry().getValue(), REQUEST_EVICTION_AGE_NANOS)) {
      waitingSlots.pollFirstEntry();
    }
    if (!waitingSlots.isEmpty() && !isAdmissionScheduled) {
      isAdmissionScheduled = true;
      loop.schedule(
          ADMISSION_INTERVAL_NANOS,
          () -> {
            isAdmissionScheduled = false;
            admitWaitingSlots();
          });
    }
  }

  /** Downloads the objects that follow; more of them the further a reader has come. */
  private void prefetchAfter(Slot current) {
    int nextPrefetchCount =
        Math.min(MAX_PREFETCH_COUNT, current.prefetchCount * PREFETCH_GROWTH_FACTOR);
    long remainingBytes = capacityBytes * 3 / 4;
    long evictionAgeNanos =
        current.content == null
                && !current.requests.isEmpty()
                && current.prefetchCount > INITIAL_PREFETCH_COUNT
            ? FAST_PREFETCH_EVICTION_AGE_NANOS
            : PREFETCH_EVICTION_AGE_NANOS;
    Listed previous = current.object;
    for (int i = 0; i < current.prefetchCount && waitingSlots.isEmpty(); i++) {
      catalog.prefetchPageAfter(previous);
      Optional<Listed> next =
          catalog.findObject(previous.key().streamId(), previous.key().end(), Set.of());
      if (next.isEmpty()) {
        return;
      }
      previous = next.get();
      Slot admitted = admittedSlots.get(previous.key());
      Slot slot = admitted != null ? admitted : new Slot(previous);
      slot.prefetchCount = Math.max(slot.prefetchCount, nextPrefetchCount);
      slot.isReadToEnd = false;
      remainingBytes -= slot.chargedBytes;
      if (remainingBytes < 0 || (admitted == null && !tryPrefetch(slot, evictionAgeNanos))) {
        return;
      }
    }
  }

  private boolean tryPrefetch(Slot slot, long evictionAgeNanos) {
    return downloadCount < MAX_PREFETCH_COUNT && tryAdmit(slot, evictionAgeNanos);
  }

  private boolean tryAdmit(Slot slot, long evictionAgeNanos) {
    while (usedBytes + slot.chargedBytes > capacityBytes) {
      Slot evicted = findEvictableSlot(evictionAgeNanos);
      if (evicted == null) {
        return false;
      }
      removeSlot(evicted);
    }
    usedBytes += slot.chargedBytes;
    downloadCount++;
    ObjectKey key = slot.object.key();
    admittedSlots.put(key, slot);
    store.get(
        slot.object.summary(),
        bytes -> ArchivedObject.decode(key, bytes),
        content -> handleDownload(slot, content),
        failure -> handleDownloadFailure(slot, failure));
    return true;
  }

  private @Nullable Slot findEvictableSlot(long evictionAgeNanos) {
    long nowNanos = loop.getTimeNanos();
    Slot expired = null;
    for (Slot slot : admittedSlots.values()) {
      if (slot.isReadToEnd) {
        return slot;
      }
      if (expired == null
          && slot.content != null
          && nowNanos - slot.loadTimeNanos >= evictionAgeNanos) {
        expired = slot;
      }
    }
    return expired;
  }

  private void removeSlot(Slot slot) {
    admittedSlots.remove(slot.object.key());
    usedBytes -= slot.chargedBytes;
    if (slot.content != null) {
      slot.content.release();
      slot.content = null;
    }
  }

  private void handleDownload(Slot slot, ArchivedObject content) {
    downloadCount--;
    slot.content = content;
    slot.loadTimeNanos = loop.getTimeNanos();
    serveRequests(slot, content);
    admitWaitingSlots();
  }

  private void handleDownloadFailure(Slot slot, RuntimeException failure) {
    downloadCount--;
    removeSlot(slot);
    ObjectKey key = slot.object.key();
    List<Request> requests = new ArrayList<>(slot.requests);
    if (ObjectStore.isObjectFailure(failure)) {
      // An absent object may have expired. Whether history is lost is for UnreadableHistory to say.
      if (failure instanceof MalformedDataException) {
        LOG.warn("object is corrupt: key={}: {}", key, failure.getMessage());
      }
      catalog.removeObject(slot.object);
      requests.forEach(request -> request.handleInvalidObject(key));
    } else {
      requests.forEach(request -> request.handleFailure(failure));
    }
    admitWaitingSlots();
  }
}
