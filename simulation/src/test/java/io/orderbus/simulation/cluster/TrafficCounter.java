package io.orderbus.simulation.cluster;

import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Counts the messages and bytes that a cluster's hosts send, from its creation or last reset. */
public final class TrafficCounter {
  /** The messages of one type from one host to another. A request's type is its command's. */
  public record Flow(Host source, Host destination, Class<?> messageType) {
    public boolean isBetween(Role sourceRole, Role destinationRole) {
      return source.getRole() == sourceRole && destination.getRole() == destinationRole;
    }
  }

  /** The bytes are those of the encoded messages, without frame headers and keepalives. */
  public record Traffic(long messageCount, long byteCount) {
    private Traffic add(Traffic other) {
      return new Traffic(messageCount + other.messageCount, byteCount + other.byteCount);
    }
  }

  private final Map<Flow, Traffic> trafficByFlow = new HashMap<>();

  public TrafficCounter(SimulatedCluster cluster) {
    cluster
        .getNetwork()
        .addTrafficObserver(
            (source, destination, message, byteCount) ->
                trafficByFlow.merge(
                    new Flow(
                        cluster.getHost(source), cluster.getHost(destination), getType(message)),
                    new Traffic(1, byteCount),
                    Traffic::add));
  }

  public void reset() {
    trafficByFlow.clear();
  }

  public Traffic getTraffic(Role sourceRole, Role destinationRole) {
    return getTraffic(flow -> flow.isBetween(sourceRole, destinationRole));
  }

  public Traffic getTraffic(Predicate<Flow> filter) {
    return trafficByFlow.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .reduce(new Traffic(0, 0), Traffic::add);
  }

  /** Returns a line for each link type and message type, with the most bytes first. */
  @Override
  public String toString() {
    return trafficByFlow.entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> formatType(entry.getKey()), Map.Entry::getValue, Traffic::add))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().byteCount()))
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .collect(Collectors.joining("\n"));
  }

  private static String formatType(Flow flow) {
    return "%s to %s, %s"
        .formatted(
            flow.source().getRole(),
            flow.destination().getRole(),
            flow.messageType().getSimpleName());
  }

  private static Class<?> getType(Message message) {
    return switch (message) {
      case Message.Request(_, var command) -> command.getClass();
      case Message.Response(_, var result) -> result.getClass();
      default -> message.getClass();
    };
  }
}
