package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A target refuses to start on content that has a valid checksum, and that it cannot decode. */
class UnsupportedFormatTest {
  private static final TestSegment SEGMENT = TestSegment.create(1, 1, 0);
  private static final int FIRST_ENTRY_POSITION = 64;

  private final TargetFixture target = TargetFixture.createStarted();

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "identity"})
  void refusesValueWithAnotherField(String fileName) throws IOException {
    target.storeEntries(SEGMENT, 0, 0);

    verifyRefusal(
        TargetFixture.DIRECTORY.resolve(fileName),
        "is intact",
        bytes -> {
          bytes.putInt(4, bytes.getInt(4) + 1);
          putChecksum(bytes, 0, bytes.getInt(4));
        });
  }

  @ParameterizedTest
  @CsvSource({"7, format version=99", "72, unsupported version=99", "73, type=99"})
  void refusesWalGroup(int fieldPosition, String expectedMessage) throws IOException {
    target.storeEntries(SEGMENT, 0, 0);
    Path file = target.corruptEntry(SEGMENT, 0);

    verifyRefusal(
        file,
        expectedMessage,
        bytes -> {
          var entryHeader = SEGMENT.createEntry(0).bytes().slice(0, 40);
          int groupPosition =
              ByteBufUtil.indexOf(entryHeader, Unpooled.wrappedBuffer(bytes))
                  - FIRST_ENTRY_POSITION;
          bytes.put(groupPosition + fieldPosition, (byte) 99);
          putChecksum(bytes, groupPosition, bytes.getInt(groupPosition + 28));
        });
  }

  private void verifyRefusal(Path file, String expectedMessage, Consumer<ByteBuffer> modifier)
      throws IOException {
    target.stop(/* powerLoss= */ false);
    byte[] original = target.disk.readFile(file);
    ByteBuffer bytes = ByteBuffer.allocate(original.length + 4096).put(0, original);
    modifier.accept(bytes);
    target.disk.replaceFile(file, bytes.duplicate());

    assertThatThrownBy(target::start)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(target.disk.readFile(file)).isEqualTo(bytes.array());
  }

  private static void putChecksum(ByteBuffer bytes, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(position + Integer.BYTES, length - Integer.BYTES));
    bytes.putInt(position, (int) checksum.getValue());
  }
}
