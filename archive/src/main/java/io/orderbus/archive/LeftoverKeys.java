package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Deletes the obsolete markers and temporary copies that a failed request or a crash has left. It
 * sends one request at a time, and pauses after a failure, so a bucket that refuses deletions gets
 * few. No failure is reported, since readers skip these keys.
 */
public final class LeftoverKeys {
  /** Further keys are dropped, until a later listing finds them. */
  private static final int MAX_KEY_COUNT = 10_000;

  private final ObjectStore store;
  private final EventLoop loop;
  private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(10));
  private final SequencedSet<String> keys = new LinkedHashSet<>();
  private final SequencedMap<String, KeyInterval> intervalsByPrefix = new LinkedHashMap<>();
  private boolean isActive;

  public LeftoverKeys(ObjectStore store, EventLoop loop) {
    this.store = store;
    this.loop = loop;
  }

  public void addKey(String key) {
    if (keys.size() < MAX_KEY_COUNT) {
      keys.add(key);
    }
    startIfIdle();
  }

  /** Adds all keys with {@code prefix} in {@code interval}. */
  public void addInterval(String prefix, KeyInterval interval) {
    intervalsByPrefix.merge(prefix, interval, KeyInterval::merge);
    startIfIdle();
  }

  private void startIfIdle() {
    if (!isActive) {
      sendNextRequest();
    }
  }

  private void sendNextRequest() {
    isActive = !keys.isEmpty() || !intervalsByPrefix.isEmpty();
    if (!keys.isEmpty()) {
      String key = keys.removeFirst();
      store.delete(key, this::handleSuccess, _ -> handleFailure(() -> addKey(key)));
    } else if (isActive) {
      Map.Entry<String, KeyInterval> next = intervalsByPrefix.pollFirstEntry();
      String prefix = next.getKey();
      KeyInterval interval = next.getValue();
      store.list(
          prefix,
          interval.startAfter(),
          ObjectStore.ALL_KEYS,
          page -> handlePage(prefix, interval.lastKey(), page),
          _ -> handleFailure(() -> addInterval(prefix, interval)));
    }
  }

  private void handlePage(String prefix, String lastKey, Page page) {
    page.objects().stream()
        .map(Summary::key)
        .filter(key -> key.compareTo(lastKey) <= 0)
        .forEach(this::addKey);
    if (page.isTruncated() && page.objects().getLast().key().compareTo(lastKey) < 0) {
      addInterval(prefix, new KeyInterval(page.objects().getLast().key(), lastKey));
    }
    sendNextRequest();
  }

  private void handleSuccess() {
    backoff.reset();
    sendNextRequest();
  }

  private void handleFailure(Runnable addAgain) {
    addAgain.run();
    loop.schedule(backoff.increaseDelay(), this::sendNextRequest);
  }
}
