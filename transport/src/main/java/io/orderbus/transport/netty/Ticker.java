package io.orderbus.transport.netty;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Runs a task for each connection at a fixed interval. Tasks share timers in groups: a timer per
 * connection would wake the thread for each, and a single timer would send all keepalives in one
 * long iteration. See journal/transport.md.
 */
final class Ticker {
  /** Two ticks leave a fifth of the keepalive interval for timer delay. */
  static final long INTERVAL_NANOS = Network.KEEPALIVE_INTERVAL_NANOS * 2 / 5;

  private static final int MAX_GROUP_SIZE = 16;

  private final EventLoop eventLoop;
  private final List<Group> groups = new ArrayList<>();

  Ticker(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Adds {@code task}. Its first run can come sooner than one interval. */
  Cancellable add(Runnable task) {
    Group group =
        groups.stream()
            .filter(candidate -> candidate.tasks.size() < MAX_GROUP_SIZE)
            .findFirst()
            .orElseGet(this::addGroup);
    group.tasks.add(task);
    return () -> {
      if (group.tasks.remove(task) && group.tasks.isEmpty()) {
        group.timer.cancel();
        groups.remove(group);
      }
    };
  }

  private Group addGroup() {
    Group group = new Group();
    groups.add(group);
    return group;
  }

  private final class Group {
    // A task may cancel itself while the group runs.
    final List<Runnable> tasks = new CopyOnWriteArrayList<>();
    final Cancellable timer =
        eventLoop.scheduleRepeating(INTERVAL_NANOS, () -> tasks.forEach(Runnable::run));
  }
}
