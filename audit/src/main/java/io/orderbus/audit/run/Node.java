package io.orderbus.audit.run;

import io.orderbus.rig.environment.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Supplier;

/** One process of the run, with its machine. */
final class Node {
  enum Role {
    CONTROLLER,
    STORAGE,
    BROKER,
    CLIENT,
    OBJECT_STORE
  }

  final Role role;

  /** Empty for the object store. */
  final String zone;

  final Machine machine;
  Supplier<List<String>> commandSupplier = List::of;
  boolean hasSnapshot;
  private long logStartPosition;

  Node(Role role, String zone, Machine machine) {
    this.role = role;
    this.zone = zone;
    this.machine = machine;
  }

  void startProcess() {
    logStartPosition = machine.getLogFile().toFile().length();
    machine.startProcess(commandSupplier.get());
  }

  /** Returns whether the current process has logged {@code text}. */
  boolean hasLogged(String text) {
    try (InputStream log = Files.newInputStream(machine.getLogFile())) {
      log.skipNBytes(logStartPosition);
      return new String(log.readAllBytes(), StandardCharsets.UTF_8).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return machine.getHost().name();
  }
}
