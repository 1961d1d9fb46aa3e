package io.orderbus.rig.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the kernel's tables of counters. */
final class ProcFiles {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private ProcFiles() {}

  /** Returns the numbers in the lines of {@code file} that start with {@code label}. */
  static List<Long> readRow(String file, String label) {
    try {
      return Files.readAllLines(Path.of(file)).stream()
          .map(String::strip)
          .filter(line -> line.startsWith(label))
          .flatMap(line -> NUMBER.matcher(line.substring(label.length())).results())
          .map(number -> Long.valueOf(number.group()))
          .toList();
    } catch (IOException e) {
      throw new EnvironmentException("cannot read " + file, e);
    }
  }
}
