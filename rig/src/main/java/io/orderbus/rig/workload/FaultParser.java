package io.orderbus.rig.workload;

import io.orderbus.rig.workload.Fault.Action;
import io.orderbus.rig.workload.Fault.Disk;
import io.orderbus.rig.workload.Selector.Role;
import java.util.Collections;
import java.util.List;

/** Parses the entries of {@code faults}. */
final class FaultParser {
  private static final List<String> RELATIVE_ZONES = List.of("owner", "owner+1", "owner+2");

  private final List<StreamGroup> groupByStream;
  private final long warmupNanos;
  private final long durationNanos;

  FaultParser(List<StreamGroup> groups, long warmupNanos, long durationNanos) {
    this.groupByStream =
        groups.stream()
            .flatMap(group -> Collections.nCopies(group.count(), group).stream())
            .toList();
    this.warmupNanos = warmupNanos;
    this.durationNanos = durationNanos;
  }

  Fault parseFault(YamlValue value) {
    value.checkKeys(
        "at", "duration", "action", "target", "peer", "one_way", "delay", "loss", "disk");
    long atNanos = value.get("at").toTimeNanos();
    value
        .get("at")
        .check(
            atNanos >= -warmupNanos && atNanos < durationNanos,
            "a time from the start of the warm-up and before duration");
    Action action = value.get("action").toEnum(Action.class);
    boolean hasDelay = action == Action.SLOW_DISK || action == Action.SLOW_LINK;
    value.checkAllowed("peer", action.isNetworkAction(), "cut, slow_link and packet_loss");
    value.checkAllowed("one_way", action.isNetworkAction(), "cut, slow_link and packet_loss");
    value.checkAllowed("delay", hasDelay, "slow_disk and slow_link");
    value.checkAllowed("loss", action == Action.PACKET_LOSS, "packet_loss");
    value.checkAllowed("disk", action.endsProcess(), "stop, kill and power_loss");
    return new Fault(
        atNanos,
        value.find("duration").map(YamlValue::toDurationNanos).orElse(null),
        action,
        parseSelector(value.get("target"), atNanos),
        value.find("peer").map(peer -> parseSelector(peer, atNanos)).orElse(null),
        value.find("one_way").map(YamlValue::toBoolean).orElse(false),
        hasDelay ? value.get("delay").toDurationNanos() : 0,
        action == Action.PACKET_LOSS ? parseLoss(value.get("loss")) : 0,
        value.find("disk").map(disk -> disk.toEnum(Disk.class)).orElse(Disk.SAME));
  }

  private static double parseLoss(YamlValue value) {
    double loss = value.toNonNegativeNumber();
    value.check(loss <= 1, "a fraction from 0 to 1");
    return loss;
  }

  private Selector parseSelector(YamlValue value, long atNanos) {
    value.checkKeys("role", "stream", "zone", "as_of");
    Role role = value.find("role").map(name -> name.toEnum(Role.class)).orElse(null);
    Integer stream =
        value.find("stream").map(number -> number.toInt(0, groupByStream.size() - 1)).orElse(null);
    long asOfNanos = value.find("as_of").map(YamlValue::toTimeNanos).orElse(atNanos);
    value.check(
        asOfNanos >= -warmupNanos && asOfNanos <= atNanos,
        "as_of between the start of the warm-up and the fault's at");
    if (role == Role.MATCHER) {
      List<StreamGroup> groups =
          stream == null ? groupByStream : List.of(groupByStream.get(stream));
      value.check(
          groups.stream().anyMatch(group -> group.matcher() != null), "a stream with a matcher");
    }
    value.checkAllowed("zone", role != Role.OBJECT_STORE, "roles other than object_store");
    YamlValue zone = value.find("zone").orElse(null);
    if (zone == null) {
      return new Selector(role, stream, null, null, asOfNanos);
    }
    if (RELATIVE_ZONES.contains(zone.toText())) {
      value.check(stream != null, "a stream, because zone is relative to its owner");
      return new Selector(role, stream, null, RELATIVE_ZONES.indexOf(zone.toText()), asOfNanos);
    }
    zone.check(zone.toText().matches("[abc]"), "one of a, b, c, owner, owner+1, owner+2");
    return new Selector(role, stream, zone.toEnum(Zone.class), null, asOfNanos);
  }
}
