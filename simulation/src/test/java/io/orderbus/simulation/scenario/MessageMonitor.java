package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Counts the messages that hosts send, to time a fault or to prove that it took effect. */
final class MessageMonitor {
  private final SimulatedCluster cluster;

  MessageMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Counts, from now on, the matching messages of {@code senders}. */
  AtomicInteger countMessages(Predicate<Host> senders, Predicate<Message> filter) {
    AtomicInteger messageCount = new AtomicInteger();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (filter.test(message) && senders.test(cluster.getHost(source))) {
                messageCount.incrementAndGet();
              }
            });
    return messageCount;
  }

  /** Runs until one of {@code senders} has sent a matching message, which has not yet arrived. */
  void waitForMessage(Predicate<Host> senders, Predicate<Message> filter) {
    AtomicInteger messageCount = countMessages(senders, filter);
    boolean wasSent = cluster.getSimulator().runUntil(() -> messageCount.get() > 0, ofSeconds(5));
    cluster.getViolations().throwFirstFailure();
    assertThat(wasSent).as("the expected message is sent").isTrue();
  }

  static boolean isFenceRequest(Message message) {
    return message instanceof Message.Request(_, FenceSegment _);
  }

  static boolean isFenceReply(Message message) {
    return message instanceof Message.Response(_, SegmentStatus _);
  }

  static boolean isSegmentHeader(Message message) {
    return message instanceof StoreEntry store && store.entry().getIndex() == store.firstIndex();
  }

  static boolean isSegmentProposal(Message message) {
    return message instanceof ProposeChange(_, _, OpenSegment _);
  }

  static boolean isDataEntry(Message message) {
    return message instanceof StoreEntry store && store.entry().getType() == EntryType.DATA;
  }
}
