package io.orderbus.node.access;

import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import java.util.List;

/** The rights of one client. The patterns of {@code read} and {@code administer} name streams. */
public record ClientRights(
    List<Append> append, List<NamePattern> read, List<NamePattern> administer, boolean monitor) {
  public static final ClientRights NONE = new ClientRights(List.of(), List.of(), List.of(), false);
  public static final ClientRights ALL =
      new ClientRights(
          List.of(new Append(NamePattern.ANY, NamePattern.ANY)),
          List.of(NamePattern.ANY),
          List.of(NamePattern.ANY),
          true);

  /** The right to append to {@code streams} under the names of {@code producers}. */
  public record Append(NamePattern streams, NamePattern producers) {
    /** Parses {@code STREAM/PRODUCER}. */
    public static Append parse(String text) {
      String[] parts = text.split("/", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException("expected STREAM/PRODUCER: \"%s\"".formatted(text));
      }
      return new Append(new NamePattern(parts[0]), new NamePattern(parts[1]));
    }

    @Override
    public String toString() {
      return streams + "/" + producers;
    }
  }

  public ClientRights {
    append = List.copyOf(append);
    read = List.copyOf(read);
    administer = List.copyOf(administer);
  }

  /** Throws an {@link IllegalArgumentException} if a pattern is invalid. */
  public static ClientRights parse(ClientGrants grants) {
    return new ClientRights(
        grants.append().stream().map(Append::parse).toList(),
        grants.read().stream().map(NamePattern::new).toList(),
        grants.administer().stream().map(NamePattern::new).toList(),
        grants.monitor());
  }

  /** Throws like {@link #parse}, at a fraction of its cost. */
  public static void checkPatterns(ClientGrants grants) {
    grants.append().forEach(Append::parse);
    grants.read().forEach(NamePattern::new);
    grants.administer().forEach(NamePattern::new);
  }

  public boolean includes(Right right) {
    String stream = right.streamName();
    return switch (right.action()) {
      case APPEND ->
          append.stream()
              .anyMatch(
                  grant ->
                      grant.streams.matches(stream)
                          && grant.producers.matches(right.producerName()));
      case READ -> matchesAny(read, stream);
      case ADMINISTER -> matchesAny(administer, stream);
      case LIST_READERS -> includes(Right.MONITOR) || matchesAny(read, stream);
      case LOOK_UP ->
          includes(Right.MONITOR)
              || matchesAny(read, stream)
              || append.stream().anyMatch(grant -> grant.streams.matches(stream));
      case MONITOR -> monitor || !administer.isEmpty();
      case ADMINISTER_CLUSTER -> administer.contains(NamePattern.ANY);
    };
  }

  private static boolean matchesAny(List<NamePattern> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(name));
  }
}
