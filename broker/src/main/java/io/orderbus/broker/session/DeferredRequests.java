package io.orderbus.broker.session;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * One connection's requests for sessions or subscriptions, whose streams are not in the broker's
 * metadata. They cost no work until the metadata has their stream.
 *
 * @param <K> identifies the session or subscription
 * @param <R> the request
 */
final class DeferredRequests<K, R> {
  private final ToIntFunction<R> getStreamId;
  private final Map<K, R> requestsByKey = new HashMap<>();
  private final Map<Integer, Set<K>> keysByStreamId = new HashMap<>();

  DeferredRequests(ToIntFunction<R> getStreamId) {
    this.getStreamId = getStreamId;
  }

  int getCount() {
    return requestsByKey.size();
  }

  /** {@code key} must be absent. */
  void addRequest(K key, R request) {
    requestsByKey.put(key, request);
    keysByStreamId
        .computeIfAbsent(getStreamId.applyAsInt(request), _ -> new LinkedHashSet<>())
        .add(key);
  }

  /** {@code update} must keep the stream id. */
  void updateRequest(K key, UnaryOperator<R> update) {
    requestsByKey.computeIfPresent(key, (_, request) -> update.apply(request));
  }

  void removeRequest(K key) {
    R request = requestsByKey.remove(key);
    if (request != null) {
      int streamId = getStreamId.applyAsInt(request);
      Objects.requireNonNull(keysByStreamId.get(streamId)).remove(key);
      keysByStreamId.remove(streamId, Set.of());
    }
  }

  /** Removes and returns the requests for {@code streamId}, in their order of arrival. */
  List<R> takeRequests(int streamId) {
    Set<K> keys = keysByStreamId.remove(streamId);
    return keys == null
        ? List.of()
        : keys.stream().map(key -> Objects.requireNonNull(requestsByKey.remove(key))).toList();
  }
}
