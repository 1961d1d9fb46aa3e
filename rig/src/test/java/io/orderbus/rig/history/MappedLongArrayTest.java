package io.orderbus.rig.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedLongArrayTest {
  @TempDir Path directory;

  @Test
  void sharesValuesBeyondTheExpectedLength() {
    MappedLongArray writer = new MappedLongArray(directory.resolve("array"), 1);
    MappedLongArray reader = new MappedLongArray(directory.resolve("array"), 1);
    writer.set(0, 7);
    writer.set(100_000, 8);

    assertThat(reader.get(100_000)).isEqualTo(8);
    assertThat(reader.get(99_999)).isZero();
    assertThat(reader.get(0)).isEqualTo(7);
  }

  @Test
  void rejectsAnotherFormatVersion() throws IOException {
    Path file = Files.writeString(directory.resolve("array"), "not a history file");

    assertThatThrownBy(() -> new MappedLongArray(file, 1)).hasMessageContaining("has version=");
  }
}
