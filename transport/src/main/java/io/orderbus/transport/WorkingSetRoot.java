package io.orderbus.transport;

/**
 * The root of the state of one stream, producer or reader, of which a loop has too many for the CPU
 * cache. Its event handler follows dozens of references, and would wait for each cache miss in
 * turn. So the root keeps those objects in one array, from which the CPU can load them in parallel.
 * See journal/cache-misses.md.
 *
 * <p>The array is collected from the {@link Prefetched} fields, and again at intervals. One that is
 * out of date only costs time. This is a superclass, because a separate object would be one more
 * miss. Not thread-safe.
 */
public abstract class WorkingSetRoot {
  private static final Object[] NO_OBJECTS = {};

  /** A root with fewer events than this needs no memory for the array. */
  private static final int MIN_INTERVAL = 16;

  private static final int MAX_INTERVAL = 1 << 14;

  private Object[] objects = NO_OBJECTS;
  private int interval = MIN_INTERVAL;
  private int remainingCount = MIN_INTERVAL;

  /** Loads the working set into the CPU cache. Call it before the handler of an event. */
  public final void prefetchWorkingSet() {
    if (--remainingCount <= 0) {
      objects = WorkingSets.collectObjects(this);
      interval = Math.min(16 * interval, MAX_INTERVAL);
      remainingCount = interval;
    }
    for (Object object : objects) {
      // Java has no prefetch instruction. This is never true, but must read the object's header.
      if (object instanceof Void) {
        remainingCount--;
      }
    }
  }

  /** Forgets the working set, after many of its objects have been replaced. */
  protected final void resetWorkingSet() {
    objects = NO_OBJECTS;
    interval = MIN_INTERVAL;
    remainingCount = MIN_INTERVAL;
  }
}
