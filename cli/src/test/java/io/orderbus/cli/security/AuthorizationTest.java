package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.RejectReason;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Samples;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.message.TargetMessage;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests through all three brokers cover the stream's owner and the followers that forward. */
class AuthorizationTest {
  /** Without a session or subscription, a broker ignores these. */
  private static final List<Class<?>> SESSION_MESSAGES =
      List.of(
          ClientMessage.Append.class,
          ClientMessage.DetachProducer.class,
          ClientMessage.ProducerHeartbeat.class,
          ClientMessage.GrantCredit.class,
          ClientMessage.Unsubscribe.class);

  @TempDir static Path directory;
  private static TestDeployment deployment;
  private static TlsCluster cluster;
  private static SSLContext adminContext;
  private static int streamId;

  @BeforeAll
  static void startCluster() throws Exception {
    deployment = TestDeployment.create(directory, "venue");
    deployment.runSuccessfully("certificate issue unlisted");
    deployment.runSuccessfully(
        "certificate issue other-desk --append bonds/* --read bonds --read order");
    deployment.runSuccessfully("certificate issue gateway --append orders*/gateway-*");
    deployment.runSuccessfully("certificate issue matcher --append */matcher --read *");
    deployment.runSuccessfully("certificate issue desk-admin --administer desk-*");
    deployment.runSuccessfully("certificate issue changed-client --append moving/changed-client");
    deployment.runSuccessfully(
        "certificate issue removed-client --append leaving/removed-client --read leaving");
    adminContext = RawTlsSocket.createContext(deployment, deployment.getCredentials("admin"));
    cluster = new TlsCluster(deployment);
    streamId = cluster.createStream("orders");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void deniesAnUnknownStreamIdToAClientWithoutRights() throws Exception {
    try (TestPeer peer = cluster.connectPeer("unlisted", "broker-a")) {
      peer.send(new ClientMessage.Subscribe(1, Integer.MAX_VALUE, 0, 1));
      peer.send(new Message.Request(1, new Command.LookupStream("orders", "", true)));

      assertThat(peer.takeEvent())
          .isEqualTo(
              new ClientMessage.SubscriptionStatus(
                  1, ClientMessage.SubscriptionState.PERMISSION_DENIED, 0, 0));
    }
  }

  /** Includes every type that is added to the schema. */
  static Stream<Class<?>> listMessageTypes() {
    return Stream.of(Message.class, Command.class)
        .flatMap(root -> Samples.getRecordTypes(root).stream())
        .filter(type -> type != Message.Request.class);
  }

  @ParameterizedTest
  @MethodSource("listMessageTypes")
  void refusesEveryOperationOfAClientWithoutTheRight(Class<?> type) throws Exception {
    for (String nodeId : List.of("storage-a", "controller-a")) {
      // The library itself would refuse a peer that is not a broker.
      try (RawTlsSocket socket = new RawTlsSocket(adminContext, cluster.getAddress(nodeId))) {
        socket.sendHandshake(new Identity("venue", Role.CLIENT, "admin"));
        socket.sendFrame(
            RawTlsSocket.MESSAGE, ByteBufUtil.getBytes(Message.CODEC.encode(createMessage(type))));
        assertThat(socket.readCloseReason()).as(nodeId).startsWith("permission denied");
      }
    }
    // An announcement or a ping needs no right, and changes nothing on a broker.
    if (!SESSION_MESSAGES.contains(type)
        && type != Message.AnnounceIncarnation.class
        && type != Command.PingBroker.class) {
      assertRefused("unlisted", "broker-a", type);
      assertRefused("other-desk", "broker-b", type);
    }
  }

  @Test
  void administratorCannotActAsANode() throws Exception {
    for (Class<?> type : listMessageTypes().toList()) {
      boolean isClientOperation =
          ClientMessage.class.isAssignableFrom(type)
              || type == Message.AnnounceIncarnation.class
              || (Command.class.isAssignableFrom(type)
                  && !Command.TargetCommand.class.isAssignableFrom(type)
                  && type != Command.ConfirmObjectDeletion.class);
      if (!isClientOperation) {
        assertRefused("admin", "broker-a", type);
      }
    }
  }

  @Test
  void nodeCannotActInAnotherRole() throws Exception {
    for (String sender : List.of("broker-b", "storage-b")) {
      assertRefused(sender, "controller-a", ControllerMessage.ControllerPayload.class);
    }
    for (String sender : List.of("controller-b", "storage-b")) {
      assertRefused(sender, "storage-a", Command.FenceSegment.class);
      assertRefused(sender, "storage-a", Command.ReadEntries.class);
      assertRefused(sender, "storage-a", TargetMessage.WatchStream.class);
      assertRefused(sender, "controller-a", ControllerMessage.ProposeChange.class);
      assertRefused(sender, "storage-a", TargetMessage.SetForwarding.class);
      assertRefused(sender, "storage-a", TargetMessage.ResumeSegment.class);
      assertRefused(sender, "storage-a", TargetMessage.DiscardSegment.class);
      assertRefused(sender, "storage-a", TargetMessage.ReserveSessions.class);
    }
    // A target may forward entries; ForwardedEntryTest shows the limits of that.
    assertRefused("controller-b", "storage-a", TargetMessage.StoreEntry.class);
    assertRefused("storage-b", "controller-a", Command.DeleteStream.class);
    assertRefused("controller-b", "controller-a", ControllerMessage.Heartbeat.class);
  }

  /** A target that warms up joins early if the metadata shows an outage. */
  @Test
  void targetCanReadTheMetadataBeforeItRegisters() throws Exception {
    try (TestPeer peer = cluster.connectPeer("storage-b", "controller-a")) {
      peer.send(new Message.Request(1, new Command.DescribeCluster(0)));

      assertThat(peer.takeEvent()).isInstanceOf(Message.Response.class);
    }
  }

  @Test
  void gatewayCannotWriteOrFenceAsTheMatcher() throws Exception {
    try (OrderbusClient matcher = cluster.createClient("matcher");
        OrderbusClient gateway = cluster.createClient("gateway");
        Producer outputs = matcher.openProducer("orders", "matcher")) {
      assertDenied(
          () -> gateway.openProducer("orders", "matcher"),
          "client gateway has no right to append to stream orders as producer matcher");
      long epoch = outputs.getInitialPosition().producerEpoch();
      for (String broker : TlsCluster.BROKERS) {
        try (TestPeer peer = cluster.connectPeer("gateway", broker)) {
          // The matcher's epoch, with no session and then with a session under a permitted name.
          peer.send(createAppend(epoch));
          assertThat(
                  peer.callUntilAvailable(new Command.CloseProducer(streamId, "gateway-1", epoch)))
              .isInstanceOf(Result.ProducerInfo.class);
          peer.send(new AttachProducer(streamId, 0, "gateway-1", epoch, 0));
          peer.send(createAppend(epoch));
          assertThat(peer.takeEvent(TestPeer.Closed.class).reason()).contains("no such epoch");
        }
      }

      assertThat(outputs.appendRecordAsync(new byte[1]).join())
          .isEqualTo(new AppendResult.Committed(0));
      try (Producer orders = gateway.openProducer("orders", "gateway-1")) {
        assertThat(orders.appendRecordAsync(new byte[1]).join())
            .isEqualTo(new AppendResult.Committed(1));
      }
    }
  }

  @Test
  void snapshotsNeedTheRightsOfTheirStreamAndProducer() throws Exception {
    int bookStreamId = cluster.createStream("orders-book");
    try (OrderbusClient matcher = cluster.createClient("matcher");
        OrderbusClient gateway = cluster.createClient("gateway");
        TestPeer peer = cluster.connectPeer("gateway", "broker-a")) {
      Producer outputs = matcher.openProducer("orders-book", "matcher");
      long epoch = outputs.getInitialPosition().producerEpoch();
      matcher.getSnapshotStore().storeSnapshot(outputs, 0, output -> output.write(7));

      assertThat(
              peer.callUntilAvailable(
                  new Command.BeginSnapshot(bookStreamId, "matcher", epoch, epoch, 9, 0)))
          .extracting("code")
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      assertDenied(
          () -> gateway.getSnapshotStore().deleteSnapshot("orders-book", "matcher"),
          "administer stream orders-book");
      try (SnapshotReader denied =
              gateway.getSnapshotStore().openSnapshot("orders-book", "matcher").orElseThrow();
          SnapshotReader allowed =
              matcher.getSnapshotStore().openSnapshot("orders-book", "matcher").orElseThrow()) {
        assertDenied(() -> denied.read(new byte[1], 0, 1), "read stream orders-book");
        assertThat(allowed.readAllBytes()).containsExactly(7);
      }
    }
  }

  @Test
  void rightsDoNotImplyEachOther() {
    try (OrderbusClient gateway = cluster.createClient("gateway");
        OrderbusClient admin = cluster.createClient("admin");
        StreamReader reader = gateway.openReader("orders", 0)) {
      assertDenied(() -> pollOnce(reader, TlsCluster.TIMEOUT), "no right to read stream orders");
      assertDenied(() -> gateway.getAdmin().createStream("orders-2"), "administer stream orders-2");
      assertDenied(() -> gateway.getAdmin().listStreams(), "monitor the cluster");
      assertDenied(() -> admin.openProducer("orders", "gateway-1"), "append to stream orders");
    }
  }

  @Test
  void streamAdministratorIsLimitedToItsStreams() throws Exception {
    try (TestPeer peer = cluster.connectPeer("desk-admin", "broker-c")) {
      assertThat(peer.callUntilAvailable(new Command.CreateStream("desk-1", 1)))
          .isInstanceOf(Result.StreamCreated.class);
    }
    assertRefused("desk-admin", "broker-c", Command.CreateStream.class);
    assertRefused("desk-admin", "broker-c", Command.DeleteStream.class);
    assertRefused("desk-admin", "broker-c", Command.SetNodeMode.class);
  }

  @Test
  void checksASubscriptionWhenItsStreamIsCreated() throws Exception {
    int nextStreamId = cluster.createStream("previous") + 1;
    try (TestPeer denied = cluster.connectPeer("gateway", "broker-b");
        TestPeer allowed = cluster.connectPeer("matcher", "broker-b")) {
      for (TestPeer peer : List.of(denied, allowed)) {
        peer.send(new Subscribe(7, nextStreamId, 0, 1 << 20));
        peer.callUntilAvailable(new Command.GetEndOffset(streamId));
      }

      assertThat(cluster.createStream("next")).isEqualTo(nextStreamId);

      assertThat(denied.takeEvent(SubscriptionStatus.class).state())
          .isEqualTo(SubscriptionState.PERMISSION_DENIED);
      assertThat(allowed.takeEvent(SubscriptionStatus.class).state())
          .isEqualTo(SubscriptionState.AVAILABLE);
    }
  }

  @Test
  void removingAClientFromTheRightsFileEndsItsSessions() throws Exception {
    int leavingId = cluster.createStream("leaving");
    try (OrderbusClient client = cluster.createClient("removed-client");
        StreamReader reader = client.openReader("leaving", 0);
        TestPeer peer = cluster.connectPeer("removed-client", "broker-a");
        OrderbusClient admin = cluster.createClient("admin")) {
      var opened =
          (Result.ProducerInfo)
              peer.callUntilAvailable(new Command.OpenProducer(leavingId, "removed-client", 0, 1));
      peer.send(new AttachProducer(leavingId, 0, "removed-client", opened.producerEpoch(), 0));
      peer.takeEvent(ClientMessage.ProducerReady.class);
      peer.send(createAppend(leavingId, opened.producerEpoch(), 1));
      await().atMost(TlsCluster.TIMEOUT).until(() -> pollOnce(reader, Duration.ZERO) == 1);

      String rights = Files.readString(deployment.getRightsFile());
      Files.writeString(
          deployment.getRightsFile(), rights.substring(0, rights.indexOf("removed-client:")));

      await()
          .atMost(TlsCluster.TIMEOUT)
          .until(
              () ->
                  peer.takeEvent(ProducerSuspended.class).reason()
                      == SuspendReason.PERMISSION_DENIED);
      peer.send(createAppend(leavingId, opened.producerEpoch(), 2));
      assertThat(peer.call(new Command.GetEndOffset(leavingId))).isInstanceOf(Result.Failure.class);
      assertDenied(() -> pollOnce(reader, TlsCluster.TIMEOUT), "no right to read stream leaving");
      assertThat(admin.getEndOffset("leaving")).isEqualTo(1);
    }
  }

  @Test
  void producerThatLosesItsRightGetsRejections() throws Exception {
    cluster.createStream("moving");
    try (OrderbusClient client =
        cluster
            .createClientBuilder(deployment.getCredentials("changed-client"))
            .writeTimeout(Duration.ofMillis(200))
            .build()) {
      Producer producer = client.openProducer("moving", "changed-client");
      String rights = Files.readString(deployment.getRightsFile());
      Files.writeString(
          deployment.getRightsFile(), rights.replace("moving/changed-client", "moving/other"));
      for (String broker : TlsCluster.BROKERS) {
        try (TestPeer peer = cluster.connectPeer("changed-client", broker)) {
          int movingId =
              ((Result.StreamRoute) peer.call(new Command.LookupStream("moving", "", true)))
                  .streamId();
          await()
              .atMost(TlsCluster.TIMEOUT)
              .until(
                  () ->
                      peer.callUntilAvailable(
                              new Command.DescribeProducer(movingId, "changed-client"))
                          instanceof Result.Failure);
        }
      }

      await()
          .atMost(TlsCluster.TIMEOUT)
          .until(
              () -> producer.appendRecordAsync(new byte[1]).join(),
              new AppendResult.Rejected(RejectReason.PERMISSION_DENIED)::equals);
      assertThat(client.getEndOffset("moving")).isZero();
    }
  }

  private static int pollOnce(StreamReader reader, Duration timeout) {
    return reader.pollRecords((_, _, _) -> {}, 1, timeout);
  }

  private static void assertDenied(ThrowingCallable operation, String expectedCause) {
    assertThatThrownBy(operation)
        .hasMessageContaining(expectedCause)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            e -> assertThat(e.getCode()).isEqualTo(OrderbusException.Code.PERMISSION_DENIED));
  }

  private static void assertRefused(String sender, String nodeId, Class<?> type) throws Exception {
    try (TestPeer peer = cluster.connectPeer(sender, nodeId)) {
      peer.send(createMessage(type));
      Object event = peer.takeEvent();
      boolean isRefusal =
          switch (event) {
            case TestPeer.Closed closed -> closed.reason().startsWith("permission denied");
            case Message.Response(long _, Result.Failure failure) ->
                failure.code() == ErrorCode.PERMISSION_DENIED;
            case ProducerSuspended suspended ->
                suspended.reason() == SuspendReason.PERMISSION_DENIED;
            case SubscriptionStatus status -> status.state() == SubscriptionState.PERMISSION_DENIED;
            default -> false;
          };
      assertThat(isRefusal)
          .as("%s from %s to %s: %s", type.getSimpleName(), sender, nodeId, event)
          .isTrue();
    }
  }

  /** Returns a random message or request of {@code type} that names the stream "orders". */
  private static Message createMessage(Class<?> type) throws ReflectiveOperationException {
    Object sample = Samples.createValue(type, 1);
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          switch (components[index].getName()) {
            case "streamId" -> streamId;
            case "generation" -> 0;
            case "name" -> "orders";
            default -> components[index].getAccessor().invoke(sample);
          };
    }
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Object value = type.getConstructor(types).newInstance(values);
    return value instanceof Command command ? new Message.Request(1, command) : (Message) value;
  }

  private static Message createAppend(long producerEpoch) {
    return createAppend(streamId, producerEpoch, 1);
  }

  private static Message createAppend(int targetStreamId, long producerEpoch, long sequence) {
    ByteBuf batch = Unpooled.buffer();
    BatchWriter writer = new BatchWriter();
    writer.begin(batch, targetStreamId, producerEpoch, sequence);
    writer.addRecord(Unpooled.wrappedBuffer(new byte[8]), 0, 8);
    writer.finish();
    return new ClientMessage.Append(batch);
  }
}
