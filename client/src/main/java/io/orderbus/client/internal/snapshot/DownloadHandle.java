package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBuf;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.metadata.Snapshot;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SnapshotReader} that an application holds: verifies the parts on the reading thread.
 */
final class DownloadHandle extends SnapshotReader {
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  private final ClientServices client;
  private final Download download;
  private final int streamId;
  private final Snapshot snapshot;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer payload = ByteBuffer.allocate(0);
  private int nextPartIndex;
  private long receivedBytes;
  private volatile @Nullable OrderbusException failure;

  DownloadHandle(ClientServices client, Download download, int streamId, Snapshot snapshot) {
    this.client = client;
    this.download = download;
    this.streamId = streamId;
    this.snapshot = snapshot;
  }

  static SnapshotInfo toInfo(Snapshot snapshot) {
    return new SnapshotInfo(
        snapshot.getProducerName(),
        snapshot.getId(),
        snapshot.upload().offset(),
        snapshot.sizeBytes(),
        snapshot.checksum(),
        Instant.EPOCH.plus(snapshot.upload().timestampMicros(), ChronoUnit.MICROS));
  }

  @Override
  public SnapshotInfo getInfo() {
    return toInfo(snapshot);
  }

  @Override
  public int read() {
    return fillPayload() ? Byte.toUnsignedInt(payload.get()) : -1;
  }

  @Override
  public int read(byte[] destination, int index, int length) {
    Objects.checkFromIndexSize(index, length, destination.length);
    if (length > 0 && !fillPayload()) {
      return -1;
    }
    int byteCount = Math.min(length, payload.remaining());
    payload.get(destination, index, byteCount);
    return byteCount;
  }

  @Override
  public int available() {
    return payload.remaining();
  }

  @Override
  public CompletableFuture<byte[]> readAllBytesAsync() {
    long remainingBytes = snapshot.sizeBytes() - receivedBytes + payload.remaining();
    if (remainingBytes > MAX_ARRAY_LENGTH) {
      throw new IllegalStateException(
          "%d bytes do not fit in an array: read the snapshot as a stream"
              .formatted(remainingBytes));
    }
    OrderbusException earlierFailure = failure;
    if (earlierFailure != null) {
      return CompletableFuture.failedFuture(earlierFailure);
    }
    ByteBuffer content = ByteBuffer.allocate((int) remainingBytes).put(payload);
    return client.submit(
        () ->
            AsyncLoop.repeatWhile(
                    this::hasNextPart,
                    () ->
                        client
                            .submit(download::takePart)
                            .thenAccept(part -> content.put(verifyPart(part))))
                .whenComplete((unused, cause) -> close())
                .thenApply(unused -> content.array()));
  }

  @Override
  public void close() {
    fail(new OrderbusException(Code.CLOSED, "the snapshot reader is closed"));
  }

  private boolean hasNextPart() {
    return nextPartIndex < snapshot.getPartCount();
  }

  /** Returns false at the end of the content. */
  private boolean fillPayload() {
    OrderbusException earlierFailure = failure;
    if (earlierFailure != null) {
      throw earlierFailure;
    }
    if (!payload.hasRemaining() && hasNextPart()) {
      try {
        payload = verifyPart(client.awaitResult(() -> client.submit(download::takePart)));
      } catch (OrderbusException e) {
        fail(e);
        throw e;
      }
    }
    return payload.hasRemaining();
  }

  /** Returns the payload of the next part; of the last one only if the whole content is intact. */
  private ByteBuffer verifyPart(ByteBuf content) {
    var part = new SnapshotPart(streamId, snapshot.getId(), nextPartIndex++);
    if (content.readableBytes() != snapshot.getPartBytes(part.partIndex())
        || !part.isIntact(content)) {
      throw new OrderbusException(Code.CORRUPT_DATA, "wrong size or checksum: " + part);
    }
    ByteBuffer verified = SnapshotPart.getPayload(content);
    receivedBytes += verified.remaining();
    checksum.update(verified.duplicate());
    if (!hasNextPart() && (int) checksum.getValue() != snapshot.checksum()) {
      throw new OrderbusException(
          Code.CORRUPT_DATA,
          "snapshotId=%d has checksum=%08x, but was stored with checksum=%08x"
              .formatted(snapshot.getId(), checksum.getValue(), snapshot.checksum()));
    }
    return verified;
  }

  private void fail(OrderbusException cause) {
    failure = cause;
    client.submit(
        () -> {
          download.close();
          return CompletableFuture.completedFuture(null);
        });
  }
}
