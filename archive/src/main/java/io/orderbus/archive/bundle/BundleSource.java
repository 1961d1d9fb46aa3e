package io.orderbus.archive.bundle;

import io.orderbus.archive.MonitoredObjectStore;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Sends all requests of a broker for {@link TailBundle}s. Each is repeated until it succeeds, and
 * is reported meanwhile: a policy can refuse their prefix while all other requests succeed.
 */
public final class BundleSource {
  static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum Operation {
    LIST,
    GET,
    PUT,
    DELETE
  }

  private final class Request<T> {
    final Operation operation;
    final String key;
    final BiConsumer<Consumer<T>, Consumer<RuntimeException>> attempt;
    final Consumer<T> onSuccess;
    String failure = "";

    Request(
        Operation operation,
        String key,
        BiConsumer<Consumer<T>, Consumer<RuntimeException>> attempt,
        Consumer<T> onSuccess) {
      this.operation = operation;
      this.key = key;
      this.attempt = attempt;
      this.onSuccess = onSuccess;
    }

    void startAttempt() {
      attempt.accept(
          result -> {
            failingRequests.remove(this);
            onSuccess.accept(result);
          },
          error -> {
            failure =
                "%s of %s: %s".formatted(operation, key, MonitoredObjectStore.formatFailure(error));
            failingRequests.add(this);
            log.logWarning("A request failed and will be retried: " + failure);
            loop.schedule(RETRY_DELAY_NANOS, this::startAttempt);
          });
    }
  }

  private final String clusterId;
  private final EventLoop loop;
  private final ObjectStore store;
  private final RateLimitedLog log;
  private final Set<Request<?>> failingRequests = new LinkedHashSet<>();

  /** The cause of each bundle that was corrupt or archived at its last read. */
  private final NavigableMap<String, String> unreadableCausesByKey = new TreeMap<>();

  public BundleSource(String clusterId, EventLoop loop, ObjectStore store) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = store;
    this.log = new RateLimitedLog(BundleSource.class, loop);
  }

  /** Returns the failure of a request that has not succeeded since. */
  public Optional<String> findFailure() {
    return failingRequests.stream().findFirst().map(request -> request.failure);
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (hasUnreadableBundle()) {
      var first = unreadableCausesByKey.firstEntry();
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.HISTORY_UNREADABLE,
              "%s is the first of %d unreadable bundles, which may have records that no other object has: %s"
                  .formatted(first.getKey(), unreadableCausesByKey.size(), first.getValue()),
              "Restore each from its archive tier, or put it back. Delete it only if no stream's offload is stalled and no stream waits for accept-loss."));
    }
  }

  String getClusterId() {
    return clusterId;
  }

  boolean hasFailingRead() {
    return failingRequests.stream()
        .anyMatch(
            request -> request.operation == Operation.LIST || request.operation == Operation.GET);
  }

  boolean hasUnreadableBundle() {
    return !unreadableCausesByKey.isEmpty();
  }

  void listBundles(Consumer<List<Summary>> onListed) {
    listBundlesAfter(new ArrayList<>(), onListed);
  }

  void readContent(Summary bundle, Consumer<TailBundle.Content> onRead) {
    new Request<TailBundle.Content>(
            Operation.GET,
            bundle.key(),
            (onContent, onFailure) ->
                store.get(
                    bundle,
                    bytes -> TailBundle.decodeContent(clusterId, bundle.key(), bytes),
                    onContent,
                    failure -> {
                      if (failure instanceof ObjectStore.NoSuchObjectException) {
                        onContent.accept(TailBundle.Content.DELETED);
                      } else if (ObjectStore.isObjectFailure(failure)
                          && !(failure instanceof UnsupportedFormatException)) {
                        onContent.accept(TailBundle.Content.ofFailure(failure));
                      } else {
                        onFailure.accept(failure);
                      }
                    }),
            content -> {
              unreadableCausesByKey.compute(
                  bundle.key(),
                  (_, _) ->
                      content.failure().map(MonitoredObjectStore::formatFailure).orElse(null));
              onRead.accept(content);
            })
        .startAttempt();
  }

  void storeBundle(String key, TailBundle bundle, Runnable onStored) {
    sendCommand(
        Operation.PUT,
        key,
        (onDone, onFailure) -> store.put(key, bundle::encode, onDone, onFailure),
        onStored);
  }

  void deleteBundle(String key, Runnable onDeleted) {
    sendCommand(
        Operation.DELETE,
        key,
        (onDone, onFailure) -> store.delete(key, onDone, onFailure),
        onDeleted);
  }

  private void sendCommand(
      Operation operation,
      String key,
      BiConsumer<Runnable, Consumer<RuntimeException>> command,
      Runnable onSuccess) {
    new Request<Boolean>(
            operation,
            key,
            (onResult, onFailure) -> command.accept(() -> onResult.accept(true), onFailure),
            _ -> onSuccess.run())
        .startAttempt();
  }

  private void listBundlesAfter(List<Summary> listed, Consumer<List<Summary>> onListed) {
    String prefix = TailBundle.formatPrefix(clusterId);
    String startAfter = listed.isEmpty() ? prefix : listed.getLast().key();
    new Request<ObjectStore.Page>(
            Operation.LIST,
            prefix,
            (onPage, onFailure) ->
                store.list(prefix, startAfter, ObjectStore.ALL_KEYS, onPage, onFailure),
            page -> {
              listed.addAll(page.objects());
              if (page.isTruncated()) {
                listBundlesAfter(listed, onListed);
              } else {
                unreadableCausesByKey
                    .keySet()
                    .retainAll(listed.stream().map(Summary::key).collect(Collectors.toSet()));
                onListed.accept(listed);
              }
            })
        .startAttempt();
  }
}
