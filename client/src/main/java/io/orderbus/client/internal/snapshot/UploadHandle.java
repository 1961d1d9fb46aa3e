package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBuf;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.SnapshotStore;
import io.orderbus.protocol.metadata.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drives one {@link Upload} from the application's content. For one thread at a time. */
final class UploadHandle {
  private final ClientServices client;
  private final String streamName;
  private final Function<ClientServices.StreamBrokers, Upload> uploadFactory;
  private final long uploadNumber;
  private final long offset;

  /** Confined to the event loop. Null until the stream's brokers are known. */
  private @Nullable Upload upload;

  /** Confined to the event loop. An interrupt can abort the upload during the lookup. */
  private boolean isAborted;

  UploadHandle(
      ClientServices client,
      String streamName,
      Function<ClientServices.StreamBrokers, Upload> uploadFactory,
      long uploadNumber,
      long offset) {
    this.client = client;
    this.streamName = streamName;
    this.uploadFactory = uploadFactory;
    this.uploadNumber = uploadNumber;
    this.offset = offset;
  }

  Snapshot storeContent(SnapshotStore.ContentWriter content) throws IOException {
    Snapshot snapshot = null;
    try {
      PartEncoder encoder = client.awaitResult(this::begin);
      PartOutputStream output = new PartOutputStream(encoder);
      content.writeContent(output);
      output.finish();
      snapshot = client.awaitResult(() -> commit(encoder));
      return snapshot;
    } finally {
      if (snapshot == null) {
        awaitAbort();
      }
    }
  }

  /** Call it on the event loop. */
  CompletableFuture<Snapshot> storeContentAsync(ByteBuffer content) {
    return begin()
        .thenCompose(
            encoder ->
                AsyncLoop.repeatWhile(
                        content::hasRemaining, () -> sendPart(encoder.addContent(content)))
                    .thenCompose(unused -> commit(encoder)))
        .exceptionallyCompose(
            failure -> abort().thenCompose(unused -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<PartEncoder> begin() {
    return client.submitToStream(
        streamName,
        brokers -> {
          if (isAborted) {
            return CompletableFuture.failedFuture(
                new OrderbusException(Code.CLOSED, "the upload is aborted"));
          }
          upload = uploadFactory.apply(brokers);
          return upload.begin(uploadNumber, offset);
        });
  }

  private CompletableFuture<Void> sendPart(@Nullable ByteBuf part) {
    return part == null
        ? CompletableFuture.completedFuture(null)
        : client.submit(() -> Objects.requireNonNull(upload).sendPart(part));
  }

  private CompletableFuture<Snapshot> commit(PartEncoder encoder) {
    return client.submit(() -> Objects.requireNonNull(upload).commit(encoder));
  }

  CompletableFuture<Void> abort() {
    return client.submit(
        () -> {
          isAborted = true;
          return upload == null ? CompletableFuture.completedFuture(null) : upload.abort();
        });
  }

  /** Waits, so that the abort is sent even if the application closes the client next. */
  private void awaitAbort() {
    try {
      client.awaitResult(this::abort);
    } catch (OrderbusException ignored) {
      // The client is closed or the thread is interrupted. The caller throws the original failure.
    }
  }

  private final class PartOutputStream extends OutputStream {
    private final PartEncoder encoder;
    private final ByteBuffer singleByte = ByteBuffer.allocate(1);

    /** Kept, so that a writer that swallows an exception cannot commit incomplete content. */
    private @Nullable OrderbusException failure;

    PartOutputStream(PartEncoder encoder) {
      this.encoder = encoder;
    }

    @Override
    public void write(int value) {
      writeContent(singleByte.clear().put(0, (byte) value));
    }

    @Override
    public void write(byte[] source, int index, int length) {
      writeContent(ByteBuffer.wrap(source, index, length));
    }

    /** Throws the failure of any earlier write, and refuses later ones. */
    void finish() {
      throwIfFailed();
      failure = new OrderbusException(Code.CLOSED, "the snapshot's content has ended");
    }

    private void writeContent(ByteBuffer content) {
      throwIfFailed();
      try {
        while (content.hasRemaining()) {
          ByteBuf part = encoder.addContent(content);
          if (part != null) {
            client.awaitResult(() -> sendPart(part));
          }
        }
      } catch (OrderbusException e) {
        failure = e;
        throw e;
      }
    }

    private void throwIfFailed() {
      if (failure != null) {
        throw failure;
      }
    }
  }
}
