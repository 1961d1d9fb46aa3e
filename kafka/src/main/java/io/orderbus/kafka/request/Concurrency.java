package io.orderbus.kafka.request;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs the blocking calls for a request's topics side by side. */
public final class Concurrency {
  private static final int MAX_CONCURRENT_CALLS = 256;

  private Concurrency() {}

  /** Returns the results in the order of {@code inputs}. */
  public static <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> function) {
    return inputs.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, function)).toList();
  }
}
