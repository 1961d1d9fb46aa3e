package io.orderbus.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No position is saved for output that a power loss could still remove. */
class ConsumedStreamTest {
  @TempDir Path directory;
  private long nextOffset;
  private long committedOffset;
  private boolean failsSync = true;

  private RecordOutput createOutput() {
    return new RecordOutput(
        OutputStream.nullOutputStream(),
        () -> {
          if (failsSync) {
            throw new IOException("disk error");
          }
        });
  }

  @Test
  void writesThePositionFileOnlyAfterTheOutputIsSynced() throws IOException {
    Path path = directory.resolve("position");
    ConsumedStream stream = printRecord(new PositionFile(path));

    assertThatThrownBy(stream::savePosition).hasMessageContaining("disk error");
    assertThat(path).doesNotExist();

    failsSync = false;
    assertThatThrownBy(stream::savePosition).hasMessageContaining("disk error");
    assertThat(path).doesNotExist();

    nextOffset = 0;
    printRecord(new PositionFile(path)).savePosition();
    assertThat(path).content().startsWith("1:");
  }

  @Test
  void commitsOnlyAfterTheOutputIsSynced() throws IOException {
    ConsumedStream stream = printRecord(/* positionFile= */ null);

    assertThatThrownBy(
            () -> {
              stream.savePosition();
              stream.commitFinalPosition().join();
            })
        .hasMessageContaining("disk error");
    assertThat(committedOffset).isZero();

    failsSync = false;
    assertThatThrownBy(stream::commitFinalPosition).hasMessageContaining("disk error");
    assertThat(committedOffset).isZero();

    nextOffset = 0;
    ConsumedStream nextRun = printRecord(/* positionFile= */ null);
    nextRun.savePosition();
    nextRun.commitFinalPosition().join();
    assertThat(committedOffset).isOne();
  }

  /** Without a {@code positionFile}, the reader is named. */
  private ConsumedStream printRecord(PositionFile positionFile) {
    var reader =
        (StreamReader)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StreamReader.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getNextOffset" -> nextOffset;
                      case "getPosition" -> new ReaderPosition(1, 1, 0, nextOffset);
                      case "commitPositionAsync" -> {
                        committedOffset = (long) arguments[0];
                        yield CompletableFuture.completedFuture(null);
                      }
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    RecordOutput output = createOutput();
    var printer = new RecordPrinter(output, RecordFormat.LINES, reader, Long.MAX_VALUE);
    var stream =
        new ConsumedStream(
            reader, printer, output, /* hasEvents= */ false, positionFile == null, positionFile);
    printer.handleRecord(nextOffset++, 0, ByteBuffer.allocate(1));
    return stream;
  }
}
