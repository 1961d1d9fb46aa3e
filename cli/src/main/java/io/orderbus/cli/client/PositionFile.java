package io.orderbus.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orderbus.client.ReaderPosition;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The file in which {@code consume} keeps the position after its last printed record. */
final class PositionFile {
  /** Exceeds the length of every position, and bounds the read of another kind of file. */
  private static final int MAX_CONTENT_BYTES = 1024;

  private final AtomicFile file;
  private @Nullable ReaderPosition position;

  /** Reads {@code path}, if it exists. */
  PositionFile(Path path) throws IOException {
    this.file = AtomicFile.resolvePath(path);
    if (Files.exists(file.path())) {
      try (InputStream input = Files.newInputStream(file.path())) {
        String text = new String(input.readNBytes(MAX_CONTENT_BYTES), UTF_8);
        position = ReaderPosition.parse(text.replaceFirst("^\uFEFF", ""));
      } catch (IllegalArgumentException e) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "--position-file %s is invalid: %s".formatted(path, e.getMessage()));
      }
    }
  }

  Optional<ReaderPosition> findPosition() {
    return Optional.ofNullable(position);
  }

  void savePosition(ReaderPosition newPosition) throws IOException {
    if (!newPosition.equals(position)) {
      file.replaceContent(new ByteArrayInputStream((newPosition + "\n").getBytes(UTF_8)));
      position = newPosition;
    }
  }
}
