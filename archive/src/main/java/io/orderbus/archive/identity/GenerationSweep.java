package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.KeyInterval;
import io.orderbus.archive.LeftoverKeys;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the obsolete markers of the {@link GenerationChain}. Each broker deletes those that it
 * has created, so the deletions keep up with any number of brokers. One interval later, it lists
 * what a crash or a failed request has left.
 */
final class GenerationSweep {
  /** An obsolete marker remains for this long, since other brokers may be about to copy it. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** While no generation commits, the listing has to find the markers beyond this many. */
  private static final int MAX_CREATED_COUNT = 1000;

  private final EventLoop loop;
  private final LeftoverKeys leftovers;
  private final Queue<BucketGeneration> createdGenerations = new ArrayDeque<>();
  private boolean isScheduled;

  /** The last sweep has deleted this broker's markers below this number. */
  private long deletedEndNumber;

  /** The last sweep has listed all markers below this number. */
  private long listedEndNumber;

  GenerationSweep(EventLoop loop, LeftoverKeys leftovers) {
    this.loop = loop;
    this.leftovers = leftovers;
  }

  /** Records a marker that this broker has created, whether or not it becomes a generation. */
  void addMarker(BucketGeneration generation) {
    if (createdGenerations.size() < MAX_CREATED_COUNT) {
      createdGenerations.add(generation);
    }
  }

  /** Keeps the parent, so that metadata of any age finds its marker or a descendant. */
  void scheduleSweep(BucketMarkers markers, BucketGeneration committed) {
    long endNumber = committed.number() - GenerationMarkers.DESCENDANT_DISTANCE + 1;
    if (!isScheduled && endNumber > 1) {
      isScheduled = true;
      loop.schedule(INTERVAL_NANOS, () -> sweepMarkers(markers, endNumber));
    }
  }

  private void sweepMarkers(BucketMarkers markers, long endNumber) {
    isScheduled = false;
    while (!createdGenerations.isEmpty() && createdGenerations.element().number() < endNumber) {
      leftovers.addKey(markers.formatGenerationKey(createdGenerations.remove()));
    }
    if (deletedEndNumber > listedEndNumber) {
      leftovers.addInterval(
          markers.formatGenerationPrefix(),
          new KeyInterval(
              markers.formatGenerationPrefix(listedEndNumber),
              markers.formatGenerationPrefix(deletedEndNumber)));
      listedEndNumber = deletedEndNumber;
    }
    deletedEndNumber = endNumber;
  }
}
