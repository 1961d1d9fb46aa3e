package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the latest result of each operation of an object store. It probes a failing operation, and
 * lists while nothing else does, so the results are current without traffic. See
 * journal/object-store-state.md.
 */
public final class MonitoredObjectStore implements ProvingStore {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_FAILURE_LENGTH = 200;

  /** The results of one kind of request. */
  private final class Operation {
    /** Empty if the operation works. */
    String failure = "";

    long outageStartNanos;
    long resultNanos = loop.getTimeNanos();
    int pendingCount;
    private long requestCount;
    private long lastAnsweredNumber;

    /** Sends {@code request}, which gets the callbacks for its success and its failure. */
    <T> void sendRequest(
        BiConsumer<Consumer<T>, Consumer<RuntimeException>> request,
        Consumer<T> onSuccess,
        Consumer<RuntimeException> onFailure) {
      long requestNumber = ++requestCount;
      pendingCount++;
      request.accept(
          result -> {
            recordResult(requestNumber, "");
            onSuccess.accept(result);
          },
          error -> {
            recordResult(
                requestNumber, ObjectStore.isObjectFailure(error) ? "" : formatFailure(error));
            onFailure.accept(error);
          });
    }

    boolean isFailing() {
      return !failure.isEmpty();
    }

    boolean isIdleFor(long durationNanos) {
      return pendingCount == 0 && loop.getTimeNanos() - resultNanos >= durationNanos;
    }

    long getOutageNanos() {
      return isFailing() ? Math.max(1, loop.getTimeNanos() - outageStartNanos) : 0;
    }

    /**
     * Ignores a result that a later request's has overtaken, such as a timeout after a recovery.
     */
    private void recordResult(long requestNumber, String newFailure) {
      pendingCount--;
      resultNanos = loop.getTimeNanos();
      if (requestNumber > lastAnsweredNumber) {
        lastAnsweredNumber = requestNumber;
        if (!isFailing()) {
          outageStartNanos = resultNanos;
        }
        failure = newFailure;
        if (isFailing()) {
          failingOperations.addFirst(this);
        } else {
          failingOperations.remove(this);
        }
      }
    }
  }

  private final ProvingStore store;
  private final EventLoop loop;
  private final String clusterPrefix;
  private final String probeKey;
  private final Operation puts;
  private final Operation gets;
  private final Operation lists;
  private final Operation deletes;

  /** The operations that are failing, the one with the latest failure first. */
  private final SequencedSet<Operation> failingOperations = new LinkedHashSet<>();

  /** Probes repeat these requests, since access can differ by key. */
  private Summary lastReadObject = new Summary("", 0);

  private String lastDeletedKey = "";
  private OptionalLong uploadNanos = OptionalLong.empty();

  /** The streams whose last upload of entries has failed. */
  private final Set<Integer> failingStreamIds = new HashSet<>();

  /** The streams whose last write of a watermark marker has failed. */
  private final Set<Integer> failingMarkerStreamIds = new HashSet<>();

  /** Whether {@link #sendScopeProbe} has succeeded since the last failed put of any other key. */
  private boolean isFailureSelective;

  private boolean isScopeProbePending;
  private boolean isListingProbePending;

  public MonitoredObjectStore(ProvingStore store, String clusterId, EventLoop loop) {
    this.store = store;
    this.loop = loop;
    this.clusterPrefix = clusterId + "/";
    this.probeKey = BucketMarkers.formatProbeKey(clusterId);
    this.puts = new Operation();
    this.gets = new Operation();
    this.lists = new Operation();
    this.deletes = new Operation();
    loop.scheduleRepeating(PROBE_INTERVAL_NANOS, this::sendProbes);
  }

  /** Returns the latest failure of an operation that has not succeeded since, or empty. */
  public String getFailure() {
    return failingOperations.isEmpty() ? "" : failingOperations.getFirst().failure;
  }

  /** Includes listings, because a stream's first upload follows one. */
  public long getUploadOutageNanos() {
    return Math.max(puts.getOutageNanos(), lists.getOutageNanos());
  }

  /** Returns whether puts fail, but only those of the entries or markers of other streams. */
  public boolean isUnaffectedByOutage(int streamId) {
    return hasSelectiveOutage()
        && !failingStreamIds.contains(streamId)
        && !failingMarkerStreamIds.contains(streamId);
  }

  public boolean hasSelectiveOutage() {
    return puts.isFailing() && isFailureSelective && !lists.isFailing();
  }

  public long getNanosSinceUpload() {
    return uploadNanos.isEmpty() ? Long.MAX_VALUE : loop.getTimeNanos() - uploadNanos.getAsLong();
  }

  /**
   * Stores an empty object, unless other uploads are running or being retried: its success would
   * hide that large ones fail.
   */
  public void probeUpload() {
    if (puts.isIdleFor(RetryScheduler.MAX_DELAY_NANOS)) {
      put(probeKey, () -> Unpooled.EMPTY_BUFFER, failingStreamIds::clear, _ -> {});
    }
  }

  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    sendWrite(
        key,
        (onWritten, onError) -> store.put(key, encoder, onWritten, onError),
        onStored,
        onFailure);
  }

  private void sendWrite(
      String key,
      BiConsumer<Runnable, Consumer<RuntimeException>> request,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    puts.<Boolean>sendRequest(
        (onResult, onError) -> request.accept(() -> onResult.accept(true), onError),
        _ -> {
          uploadNanos = OptionalLong.of(loop.getTimeNanos());
          if (!failingStreamIds.isEmpty()) {
            ObjectKey.parse(key).ifPresent(object -> failingStreamIds.remove(object.streamId()));
          }
          WatermarkMarkers.parseStreamId(key).ifPresent(failingMarkerStreamIds::remove);
          onStored.run();
        },
        failure -> {
          ObjectKey.parse(key)
              .ifPresentOrElse(
                  object -> failingStreamIds.add(object.streamId()),
                  () ->
                      WatermarkMarkers.parseStreamId(key)
                          .ifPresentOrElse(
                              failingMarkerStreamIds::add, () -> isFailureSelective = false));
          onFailure.accept(failure);
        });
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    lastReadObject = object;
    gets.sendRequest(
        (onResult, onError) -> store.get(object, decoder, onResult, onError), onDecoded, onFailure);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    lists.sendRequest(
        (onResult, onError) -> store.list(prefix, startAfter, maxKeyCount, onResult, onError),
        onPage,
        onFailure);
  }

  @Override
  public void listProven(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    lists.sendRequest(
        (onResult, onError) -> store.listProven(directory, startAfter, onResult, onError),
        onPage,
        onFailure);
  }

  @Override
  public void listConfirmed(
      int streamId,
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    lists.sendRequest(
        (onResult, onError) ->
            store.listConfirmed(streamId, directory, startAfter, onResult, onError),
        onPage,
        onFailure);
  }

  @Override
  public void advanceGeneration(
      int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
    store.advanceGeneration(streamId, onAdvanced, onFailure);
  }

  @Override
  public void copyGenerationMarker(
      String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    sendWrite(
        key,
        (onWritten, onError) ->
            store.copyGenerationMarker(
                key, onWritten, error -> onError.accept(CopyMonitor.describeFailure(error))),
        onCopied,
        onFailure);
  }

  @Override
  public void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
    store.proveObject(key, onProven, onFailure);
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    store.copy(sourceKey, key, onCopied, onFailure);
  }

  @Override
  public void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    // Object Lock refuses this in a bucket that works, so it is not monitored.
    store.deleteIntermediateVersions(key, maxMillis, onDeleted, onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    lastDeletedKey = key;
    deletes.<Boolean>sendRequest(
        (onResult, onError) -> store.delete(key, () -> onResult.accept(true), onError),
        _ -> onDeleted.run(),
        onFailure);
  }

  private void sendProbes() {
    if (puts.isFailing()) {
      probeUpload();
      sendScopeProbe();
    }
    if (gets.isFailing() && gets.pendingCount == 0) {
      get(lastReadObject, ByteBuf::readableBytes, _ -> {}, _ -> {});
    }
    if (deletes.isFailing() && deletes.pendingCount == 0) {
      delete(lastDeletedKey, () -> {}, _ -> {});
    }
    // A pending listing may be slow for hours, so it does not replace the probe.
    if (!isListingProbePending
        && (lists.isFailing()
            || loop.getTimeNanos() - lists.resultNanos >= IDLE_PROBE_INTERVAL_NANOS)) {
      isListingProbePending = true;
      // No key sorts after '~', so the store has nothing to scan.
      list(
          clusterPrefix,
          clusterPrefix + "~",
          /* maxKeyCount= */ 1,
          _ -> isListingProbePending = false,
          _ -> isListingProbePending = false);
    }
  }

  /**
   * Tests whether the store accepts other puts while it refuses entries. It bypasses {@link #puts},
   * so that its success does not hide the failure.
   */
  private void sendScopeProbe() {
    if (!failingStreamIds.isEmpty() && !isScopeProbePending) {
      isScopeProbePending = true;
      store.put(
          probeKey,
          () -> Unpooled.EMPTY_BUFFER,
          () -> handleScopeProbe(/* isStored= */ true),
          _ -> handleScopeProbe(/* isStored= */ false));
    }
  }

  private void handleScopeProbe(boolean isStored) {
    isScopeProbePending = false;
    isFailureSelective = isStored;
  }

  public static String formatFailure(RuntimeException failure) {
    String message = failure.getMessage();
    String text = message == null || message.isEmpty() ? failure.toString() : message;
    return text.substring(0, Math.min(text.length(), MAX_FAILURE_LENGTH));
  }
}
