package io.orderbus.cli.client;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** A file that a command replaces as a whole, so that a crash leaves the old or the new content. */
record AtomicFile(Path path) {
  private static final UUID PROCESS_NONCE = UUID.randomUUID();

  /**
   * Follows symbolic links, and refuses a device or pipe: the rename would replace the link or node
   * itself.
   */
  static AtomicFile resolvePath(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      return new AtomicFile(file.toRealPath());
    }
    Path destination = file.toAbsolutePath();
    if (Files.exists(destination) || !Files.isDirectory(destination.resolveSibling("."))) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, file + " must be a regular or new file in an existing directory");
    }
    return new AtomicFile(destination);
  }

  void replaceContent(InputStream content) throws IOException {
    // One name for each process, because deleteOnExit retains every name until the exit.
    Path temporaryFile = path.resolveSibling(".orderbus-%s.tmp".formatted(PROCESS_NONCE));
    Files.createFile(
        temporaryFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    temporaryFile.toFile().deleteOnExit();
    try (var temporary = new FileOutputStream(temporaryFile.toFile())) {
      content.transferTo(temporary);
      temporary.getFD().sync();
    }
    Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
