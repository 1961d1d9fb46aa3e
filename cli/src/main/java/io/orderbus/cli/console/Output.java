package io.orderbus.cli.console;

import io.orderbus.server.process.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.type.TypeReference;

/**
 * The {@code --json} option, and a command's standard output. A result is a record, and its
 * components name the JSON keys and the table columns alike.
 */
public final class Output {
  private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  private String progressText = "";
  private long nextProgressTimeNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;

  /** Returns {@code value} as the JSON that {@code --json} would print. */
  public static String formatJson(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }

  public boolean isJson() {
    return json;
  }

  /** Prints {@code result} as JSON, or else {@code text} unless it is empty. */
  public void printResult(Record result, String text) {
    if (json) {
      printJson(result);
    } else if (!text.isEmpty()) {
      getWriter().println(text);
    }
  }

  /** Prints a remark for a person, which JSON output leaves out. */
  public void printText(String text) {
    if (!json) {
      getWriter().println(text);
    }
  }

  /** Prints the message of a failure that does not end the command, on standard error. */
  public void printError(Exception failure) {
    printWarning(String.valueOf(failure.getMessage()));
  }

  /** Prints {@code text} on standard error, with JSON output too. */
  public void printWarning(String text) {
    command.commandLine().getErr().println("orderbus: " + text);
  }

  /** Prints one line for each component of {@code result}, or a JSON object. */
  public void printFields(Record result) {
    if (json) {
      printJson(result);
      return;
    }
    printAligned(
        getFields(result).entrySet().stream()
            .map(field -> List.of(field.getKey(), formatValue(field.getValue())))
            .toList());
  }

  /** Prints a table, which has no header if it is empty, or a JSON array. */
  public void printTable(List<? extends Record> rows) {
    if (json) {
      printJson(rows);
    } else if (!rows.isEmpty()) {
      List<List<String>> lines = new ArrayList<>();
      lines.add(formatCells(rows.getFirst(), field -> field.getKey().toUpperCase(Locale.ROOT)));
      rows.forEach(row -> lines.add(formatCells(row, field -> formatValue(field.getValue()))));
      printAligned(lines);
    }
  }

  /**
   * Reports the state of long work on standard error, as one line. Call it as often as convenient:
   * it prints only a changed {@code text}, at most once a second, and not in the first second.
   */
  public void printProgress(String text) {
    long nowNanos = System.nanoTime();
    if (!text.equals(progressText) && nowNanos - nextProgressTimeNanos >= 0) {
      command.commandLine().getErr().println(text);
      progressText = text;
      nextProgressTimeNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
    }
  }

  private void printJson(Object value) {
    getWriter().println(formatJson(value));
  }

  private void printAligned(List<List<String>> lines) {
    int[] widths = new int[lines.getFirst().size()];
    Arrays.setAll(
        widths, column -> lines.stream().mapToInt(row -> row.get(column).length()).max().orElse(0));
    for (List<String> cells : lines) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(cells.get(column)).repeat(' ', widths[column] - cells.get(column).length() + 2);
      }
      getWriter().println(line.toString().stripTrailing());
    }
  }

  private PrintWriter getWriter() {
    return command.commandLine().getOut();
  }

  private static List<String> formatCells(
      Record row, Function<Map.Entry<String, Object>, String> formatter) {
    return getFields(row).entrySet().stream().map(formatter).toList();
  }

  private static Map<String, Object> getFields(Record result) {
    return Json.MAPPER.convertValue(result, new TypeReference<>() {});
  }

  private static String formatValue(Object value) {
    String text =
        switch (value) {
          case null -> "";
          case List<?> items ->
              items.stream().map(String::valueOf).collect(Collectors.joining(","));
          default -> value.toString();
        };
    return text.isEmpty() ? "-" : text;
  }
}
