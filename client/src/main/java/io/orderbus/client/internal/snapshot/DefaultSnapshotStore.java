package io.orderbus.client.internal.snapshot;

import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.SnapshotStore;
import io.orderbus.client.internal.snapshot.ClientServices.StreamBrokers;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.CheckSnapshot;
import io.orderbus.protocol.message.Command.DeleteSnapshot;
import io.orderbus.protocol.message.Command.ListSnapshots;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SnapshotsListed;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * The {@link SnapshotStore}: validates arguments, and gives each operation a channel. Thread-safe.
 */
public final class DefaultSnapshotStore implements SnapshotStore {
  private final EventLoop eventLoop;
  private final Network network;
  private final ClientServices client;
  private final Timeouts timeouts;
  private final AtomicLong uploadCount = new AtomicLong();

  /** Confined to the event loop. */
  private final Set<BrokerChannel> channels = new LinkedHashSet<>();

  public DefaultSnapshotStore(
      EventLoop eventLoop, Network network, ClientServices client, Duration requestTimeout) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.client = client;
    this.timeouts = new Timeouts(requestTimeout.toNanos());
  }

  @Override
  public SnapshotInfo storeSnapshot(Producer producer, long offset, ContentWriter content)
      throws IOException {
    return DownloadHandle.toInfo(createUpload(producer, offset).storeContent(content));
  }

  @Override
  public CompletableFuture<SnapshotInfo> storeSnapshotAsync(
      Producer producer, long offset, ByteBuffer content) {
    UploadHandle upload = createUpload(producer, offset);
    ByteBuffer view = content.duplicate();
    CompletableFuture<SnapshotInfo> result =
        client.submit(() -> upload.storeContentAsync(view).thenApply(DownloadHandle::toInfo));
    // The failure can be the application's cancellation, which the upload does not see.
    result.whenComplete(
        (info, failure) -> {
          if (failure != null) {
            upload.abort();
          }
        });
    return result;
  }

  @Override
  public void checkSnapshot(String streamName, String producerName, long offset) {
    client.awaitResult(() -> checkSnapshotAsync(streamName, producerName, offset));
  }

  @Override
  public CompletableFuture<Void> checkSnapshotAsync(
      String streamName, String producerName, long offset) {
    Limits.checkName("producer name", producerName);
    return submitWithChannel(
        streamName,
        (stream, channel) ->
            callBroker(
                    channel,
                    new CheckSnapshot(stream.streamId(), producerName, offset),
                    Result.Done.class)
                .thenAccept(done -> {}));
  }

  @Override
  public Optional<SnapshotReader> openSnapshot(String streamName, String producerName) {
    return client.awaitResult(() -> openSnapshotAsync(streamName, producerName));
  }

  @Override
  public CompletableFuture<Optional<SnapshotReader>> openSnapshotAsync(
      String streamName, String producerName) {
    Limits.checkName("producer name", producerName);
    return submitWithChannel(
        streamName,
        (stream, channel) ->
            findSnapshot(stream, channel, producerName)
                .thenApply(found -> found.map(snapshot -> createReader(stream, snapshot))));
  }

  @Override
  public List<SnapshotInfo> listSnapshots(String streamName) {
    return client.awaitResult(() -> listSnapshotsAsync(streamName));
  }

  @Override
  public CompletableFuture<List<SnapshotInfo>> listSnapshotsAsync(String streamName) {
    return submitWithChannel(
        streamName,
        (stream, channel) ->
            requestSnapshots(stream, channel)
                .thenApply(snapshots -> snapshots.stream().map(DownloadHandle::toInfo).toList()));
  }

  @Override
  public boolean deleteSnapshot(String streamName, String producerName) {
    return client.awaitResult(() -> deleteSnapshotAsync(streamName, producerName));
  }

  @Override
  public CompletableFuture<Boolean> deleteSnapshotAsync(String streamName, String producerName) {
    Limits.checkName("producer name", producerName);
    return submitWithChannel(
        streamName,
        (stream, channel) ->
            findSnapshot(stream, channel, producerName)
                .thenCompose(found -> requestDeletion(stream, channel, found)));
  }

  /** Closes the connections of all transfers. Call it on the event loop. */
  public void close() {
    List.copyOf(channels).forEach(BrokerChannel::close);
  }

  private UploadHandle createUpload(Producer producer, long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("the snapshot's offset=%d is negative".formatted(offset));
    }
    return new UploadHandle(
        client,
        client.identifyProducer(producer).streamName(),
        stream -> new Upload(client, openChannel(stream), timeouts, producer),
        uploadCount.incrementAndGet(),
        offset);
  }

  private SnapshotReader createReader(StreamBrokers stream, Snapshot snapshot) {
    var download = new Download(openChannel(stream), timeouts, stream.streamId(), snapshot);
    return new DownloadHandle(client, download, stream.streamId(), snapshot);
  }

  private CompletableFuture<Optional<Snapshot>> findSnapshot(
      StreamBrokers stream, BrokerChannel channel, String producerName) {
    return requestSnapshots(stream, channel)
        .thenApply(
            snapshots ->
                snapshots.stream()
                    .filter(snapshot -> snapshot.getProducerName().equals(producerName))
                    .findFirst());
  }

  private CompletableFuture<List<Snapshot>> requestSnapshots(
      StreamBrokers stream, BrokerChannel channel) {
    return callBroker(channel, new ListSnapshots(stream.streamId()), SnapshotsListed.class)
        .thenApply(SnapshotsListed::snapshots);
  }

  private CompletableFuture<Boolean> requestDeletion(
      StreamBrokers stream, BrokerChannel channel, Optional<Snapshot> snapshot) {
    if (snapshot.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return callBroker(
            channel,
            new DeleteSnapshot(stream.streamId(), snapshot.get().getId()),
            Result.Done.class)
        .thenApply(done -> true);
  }

  private <R extends Result> CompletableFuture<R> callBroker(
      BrokerChannel channel, Command command, Class<R> resultType) {
    return channel.call(command, resultType, timeouts.requestNanos());
  }

  /** Runs {@code action} with a channel that closes at its result, or at a cancellation. */
  private <T> CompletableFuture<T> submitWithChannel(
      String streamName, BiFunction<StreamBrokers, BrokerChannel, CompletableFuture<T>> action) {
    CompletableFuture<BrokerChannel> opened = new CompletableFuture<>();
    CompletableFuture<T> result =
        client.submitToStream(
            streamName,
            stream -> {
              BrokerChannel channel = openChannel(stream);
              opened.complete(channel);
              return action.apply(stream, channel);
            });
    result.whenComplete(
        (value, failure) -> opened.thenAcceptAsync(BrokerChannel::close, eventLoop::execute));
    return result;
  }

  private BrokerChannel openChannel(StreamBrokers stream) {
    var channel =
        new BrokerChannel(eventLoop, network, client, stream.addresses(), channels::remove);
    channels.add(channel);
    return channel;
  }
}
