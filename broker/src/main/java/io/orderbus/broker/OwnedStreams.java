package io.orderbus.broker;

import io.orderbus.broker.owner.Owner;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The owners of one broker, and the subsets that its periodic work needs. */
final class OwnedStreams {
  private final Map<Integer, Owner> ownersByStreamId = new LinkedHashMap<>();
  private final Set<Owner> recentOwners = new LinkedHashSet<>();
  private final Set<Owner> timedOwners = new LinkedHashSet<>();
  private final NavigableSet<Integer> servedStreamIds = new TreeSet<>();

  /** A copy of {@code servedStreamIds}; null after a change. */
  private @Nullable List<Integer> servedList;

  /** Returns a live view. */
  Collection<Owner> getOwners() {
    return Collections.unmodifiableCollection(ownersByStreamId.values());
  }

  /** Sets the owner of {@code streamId}, or removes it if {@code owner} is null. */
  void setOwner(int streamId, @Nullable Owner owner) {
    Owner oldOwner =
        owner == null ? ownersByStreamId.remove(streamId) : ownersByStreamId.put(streamId, owner);
    if (oldOwner != null && oldOwner != owner) {
      recentOwners.remove(oldOwner);
      timedOwners.remove(oldOwner);
      setServed(streamId, false);
    }
  }

  /** Updates the subsets for an owner that has had an event. */
  void recordActivity(Owner owner) {
    recentOwners.add(owner);
    if (owner.hasSessionTimers()) {
      timedOwners.add(owner);
    }
    setServed(owner.getStreamId(), owner.canCommit());
  }

  /** Returns the owners that have had an event since the last call. */
  List<Owner> takeRecentOwners() {
    List<Owner> owners = List.copyOf(recentOwners);
    recentOwners.clear();
    return owners;
  }

  void advanceSessionTimers() {
    timedOwners.forEach(Owner::advanceSessionTimers);
    timedOwners.removeIf(owner -> !owner.hasSessionTimers());
  }

  /** Returns the streams that can commit in order, as the same list while they do not change. */
  List<Integer> getServedStreamIds() {
    if (servedList == null) {
      servedList = List.copyOf(servedStreamIds);
    }
    return servedList;
  }

  private void setServed(int streamId, boolean isServed) {
    if (isServed ? servedStreamIds.add(streamId) : servedStreamIds.remove(streamId)) {
      servedList = null;
    }
  }
}
