package io.orderbus.cli.client;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.node.access.NamePattern;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Turns a command's stream names and patterns into names. */
final class StreamPatterns {
  static final String DESCRIPTION =
      "Streams. A final * matches any text, which needs the right monitor.";

  private StreamPatterns() {}

  static boolean isPattern(String argument) {
    return argument.endsWith("*");
  }

  /** Returns each stream once, in the order of {@code arguments}. */
  static List<String> findStreams(OrderbusClient client, List<String> arguments) {
    List<String> allNames =
        arguments.stream().anyMatch(StreamPatterns::isPattern)
            ? client.getAdmin().listStreams().stream().map(StreamDescription::name).toList()
            : List.of();
    Set<String> names = new LinkedHashSet<>();
    for (String argument : arguments) {
      if (!isPattern(argument)) {
        names.add(Limits.checkName("stream name", argument));
        continue;
      }
      List<String> matches = allNames.stream().filter(new NamePattern(argument)::matches).toList();
      if (matches.isEmpty() && !argument.equals("*")) {
        throw new CommandException(ExitCode.NOT_FOUND, "no stream matches " + argument);
      }
      names.addAll(matches);
    }
    return List.copyOf(names);
  }
}
