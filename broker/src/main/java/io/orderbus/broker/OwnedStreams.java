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
  private final StreamIdSet servedStreamIds = new StreamIdSet();
  private final StreamIdSet unavailableStreamIds = new StreamIdSet();

  /** Returns a live view. */
  Collection<Owner> getOwners() {
    return Collections.unmodifiableCollection(ownersByStreamId.values());
  }

  /** Sets the owner of {@code streamId}, or removes it if {@code owner} is null. */
  void setOwner(int streamId, @Nullable Owner owner) {
    Owner oldOwner =
        owner == null ? ownersByStreamId.remove(streamId) : ownersByStreamId.put(streamId, owner);
    if (oldOwner != owner) {
      recentOwners.remove(oldOwner);
      timedOwners.remove(oldOwner);
      updateOwner(streamId);
    }
  }

  /** Updates the subsets after a change of the stream's availability or producers. */
  void updateOwner(int streamId) {
    Owner owner = ownersByStreamId.get(streamId);
    servedStreamIds.setMember(streamId, owner != null && owner.canCommit());
    unavailableStreamIds.setMember(streamId, owner != null && !owner.canCommit());
    if (owner != null && owner.hasSessionTimers()) {
      timedOwners.add(owner);
    }
  }

  void recordTick(Owner owner) {
    recentOwners.add(owner);
  }

  /** Returns the owners that have had a tick since the last call. */
  List<Owner> takeRecentOwners() {
    List<Owner> owners = List.copyOf(recentOwners);
    recentOwners.clear();
    return owners;
  }

  void advanceSessionTimers() {
    timedOwners.forEach(Owner::advanceSessionTimers);
    timedOwners.removeIf(owner -> !owner.hasSessionTimers());
  }

  List<Integer> getServedStreamIds() {
    return servedStreamIds.toList();
  }

  List<Integer> getUnavailableStreamIds() {
    return unavailableStreamIds.toList();
  }

  /** A sorted set whose list stays the same instance while it does not change. */
  private static final class StreamIdSet {
    private final NavigableSet<Integer> streamIds = new TreeSet<>();
    private @Nullable List<Integer> list;

    void setMember(int streamId, boolean isMember) {
      if (isMember ? streamIds.add(streamId) : streamIds.remove(streamId)) {
        list = null;
      }
    }

    List<Integer> toList() {
      if (list == null) {
        list = List.copyOf(streamIds);
      }
      return list;
    }
  }
}
