package io.orderbus.simulation.cluster;

import static java.time.Duration.ofSeconds;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.client.internal.ProducerEvents;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.history.ReadTrace;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;

/**
 * Reads a stream from the index of its retained start, on the wire protocol. The Java API has no
 * such start, and refuses that offset if some of its events have expired.
 */
final class IndexReplay implements Link.Listener {
  private final SimulatedCluster cluster;
  private final StreamHistory stream;
  private final Link link;
  private ReadTrace trace;
  private LogPosition position;
  private long endIndex = Long.MAX_VALUE;
  private long lastEventId;
  private int subscriptionId;

  IndexReplay(ClientHost host, StreamHistory stream) {
    this.cluster = host.cluster;
    this.stream = stream;
    var eventLoop =
        new SimulatedEventLoop(
            cluster.getSimulator(),
            error -> cluster.getViolations().report("a replay failed", error));
    Network network =
        cluster
            .getNetwork()
            .createNetwork(host.getName(), eventLoop, DefaultClient.IDENTITY, ofSeconds(1));
    this.link = new Link(eventLoop, network, cluster.getOwner(stream).getAddress(), this);
  }

  ReadTrace waitForTrace(Duration timeout) {
    cluster.waitUntil(
        "a replay from the retained start",
        timeout,
        () ->
            position != null
                && position.index() >= endIndex
                && position.offset() >= stream.getKnownEndOffset()
                && stream.isLastEvent(lastEventId));
    return trace;
  }

  @Override
  public void handleConnect() {
    subscribeAt(cluster.getMetadata(stream).getRetainedStart());
  }

  @Override
  public void handleMessage(Message message) {
    switch (message) {
      case ClientMessage.Deliver delivery -> recordEntry(delivery.entry());
      case ClientMessage.SubscriptionStatus status -> endIndex = status.endIndex();
      case ClientMessage.SubscriptionExpired expired -> subscribeAt(expired.retainedStart());
      default -> {}
    }
  }

  @Override
  public void handleDisconnect(String reason) {}

  private void subscribeAt(LogPosition start) {
    StreamMetadata metadata = cluster.getMetadata(stream);
    trace = stream.addTrace(ReaderOptions.fromOffset(start.offset()).withProducerEvents());
    position = start;
    lastEventId = 0;
    link.send(
        new ClientMessage.Subscribe(
            ++subscriptionId,
            metadata.streamId(),
            metadata.getGeneration(),
            start.offset(),
            Integer.MAX_VALUE,
            List.of(),
            /* producerEvents= */ true,
            start.index()));
  }

  private void recordEntry(Entry entry) {
    position = entry.getNextPosition();
    for (ProducerEvent event : ProducerEvents.decodeEvents(entry)) {
      lastEventId = event.eventId();
    }
    stream.recordEntry(entry, trace);
  }
}
