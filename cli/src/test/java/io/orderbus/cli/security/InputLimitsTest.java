package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetector.Level;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Input just past each of {@link Limits}. The nodes' idle timeout is longer than any wait here, so
 * a refusal that waited for the rest of the input would fail its test.
 */
class InputLimitsTest {
  private static final Identity CLIENT = new Identity("venue", Role.CLIENT, "load");
  private static final int MAX_HELLO_FRAME_BYTES = 1024;
  private static final Level INITIAL_LEAK_DETECTION = ResourceLeakDetector.getLevel();

  @TempDir static Path directory;
  private static TlsCluster cluster;
  private static SSLContext context;
  private static int streamId;

  @BeforeAll
  static void startCluster() throws Exception {
    // A stack trace for each access to a buffer would dominate the time of 10,000 requests.
    ResourceLeakDetector.setLevel(Level.SIMPLE);
    TestDeployment deployment = TestDeployment.create(directory, "venue");
    deployment.runSuccessfully("certificate issue load --append */* --read *");
    context = RawTlsSocket.createContext(deployment, deployment.getCredentials("load"));
    cluster = new TlsCluster(deployment);
    streamId = cluster.createStream("orders");
  }

  @AfterAll
  static void stopCluster() {
    ResourceLeakDetector.setLevel(INITIAL_LEAK_DETECTION);
    cluster.close();
  }

  @Test
  void everyPortRefusesAFrameOnItsLengthAlone() throws IOException {
    for (String nodeId : TlsCluster.ONE_NODE_OF_EACH_ROLE) {
      try (RawTlsSocket socket = openSocket(nodeId)) {
        socket.sendFrame(Limits.MAX_FRAME_BYTES + 1, RawTlsSocket.MESSAGE, new byte[0]);
        assertThat(socket.readCloseReason()).contains("frame length=16777217");
      }
      try (RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId))) {
        socket.exchangePreambles();
        socket.sendFrame(MAX_HELLO_FRAME_BYTES + 1, RawTlsSocket.HELLO, new byte[0]);
        assertThatThrownBy(socket::waitForKeepalive)
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void aStatedFrameLengthClaimsLittleMemory() throws IOException {
    int socketCount = 32;
    long initialBytes = PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory();
    List<RawTlsSocket> sockets = new ArrayList<>();
    for (int index = 0; index < socketCount; index++) {
      sockets.add(new RawTlsSocket(context, cluster.getAddress("broker-a")));
      sockets.getLast().sendHandshake(CLIENT);
      sockets.getLast().sendFrame(Limits.MAX_FRAME_BYTES, RawTlsSocket.MESSAGE, new byte[100]);
    }
    for (RawTlsSocket socket : sockets) {
      socket.waitForKeepalive();
    }

    assertThat(PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory() - initialBytes)
        .isLessThan(socketCount * (long) Limits.MAX_FRAME_BYTES / 8);
    for (RawTlsSocket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesAnOversizedRecordOrBatch() throws IOException {
    assertRefused(encodeAppend(1, Limits.MAX_RECORD_BYTES + 1), "record length=1048577");
    assertRefused(encodeAppend(2, Limits.MAX_RECORD_BYTES), "batch");
    assertRefused(encodeAppend(Limits.MAX_BATCH_RECORDS + 1, 0), "batch");
    assertRefused(encodeAppend(Limits.MAX_BATCH_RECORDS + 2, 0), "batch");
  }

  @Test
  void targetRefusesAnOversizedEntry() throws IOException {
    try (TestPeer peer = cluster.connectPeer("broker-b", "storage-a")) {
      int length = Limits.MAX_ENTRY_BYTES + 1;
      var entry = new Entry(Unpooled.wrappedBuffer(new byte[length]).setInt(0, length));
      peer.send(new StoreEntry(streamId, 1, 1, 0, 0, 0, false, entry));
      assertThat(peer.takeEvent(TestPeer.Closed.class).reason())
          .contains(length + " bytes has an invalid length");
    }
  }

  @Test
  void refusesALongName() throws IOException {
    String name = "n".repeat(Limits.MAX_NAME_LENGTH);
    ByteBuf valid = Message.CODEC.encode(new ClientMessage.AttachProducer(streamId, 0, name, 1, 0));
    int nameLengthIndex = 1 + 2 * Integer.BYTES;

    assertRefused(
        insertBytes(valid, nameLengthIndex, Limits.MAX_NAME_LENGTH + 1, new byte[] {'n'}),
        "producer name must be 1 to 128 characters");
  }

  @Test
  void refusesTooManyTags() throws IOException {
    List<Long> tags = Collections.nCopies(Limits.MAX_FILTER_TAGS, 1L);
    ByteBuf valid =
        Message.CODEC.encode(new ClientMessage.Subscribe(1, streamId, 0, 0, 0, tags, false, 1));
    int tagCountIndex = 1 + 4 * Integer.BYTES + Long.BYTES;

    assertRefused(
        insertBytes(valid, tagCountIndex, tags.size() + 1, new byte[Long.BYTES]),
        "1025 tags exceed the limit of 1024");
  }

  @Test
  void refusesTooManySessionsOrSubscriptions() throws IOException {
    assertCountIsRefused(
        index -> new ClientMessage.AttachProducer(streamId, 0, "load", (1L << 50) + index, 0),
        16_384,
        "producer sessions");
    assertCountIsRefused(
        index -> new ClientMessage.Subscribe(index, streamId, 0, 0), 4096, "subscriptions");
  }

  @Test
  void opensMoreProducerNamesThanTheTableHoldsOnceSomeAreClosed() throws IOException {
    int streamIdAtLimit = cluster.createStream("at-limit");
    int windowSize = 250;
    try (TestPeer peer = cluster.connectPeer("load", "broker-a")) {
      for (int first = 0; first < Limits.MAX_PRODUCERS_PER_STREAM; first += windowSize) {
        for (int index = first; index < first + windowSize; index++) {
          peer.send(new Message.Request(index, createOpen(streamIdAtLimit, index)));
        }
        List<Message.Response> responses = new ArrayList<>();
        while (responses.size() < windowSize) {
          responses.add(peer.takeEvent(Message.Response.class));
        }
        for (Message.Response response : responses) {
          if (response.result() instanceof Result.Failure) {
            assertThat(peer.callUntilAvailable(createOpen(streamIdAtLimit, response.requestId())))
                .isInstanceOf(Result.ProducerInfo.class);
          }
        }
      }

      Command furtherOpen = createOpen(streamIdAtLimit, Limits.MAX_PRODUCERS_PER_STREAM);
      assertThat(peer.callUntilAvailable(furtherOpen))
          .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);

      for (int index = 0; index < 500; index++) {
        var info =
            (Result.ProducerInfo)
                peer.callUntilAvailable(new Command.DescribeProducer(streamIdAtLimit, "p" + index));
        peer.callUntilAvailable(
            new Command.CloseProducer(
                streamIdAtLimit, "p" + index, info.producerEpoch(), /* writeTimedOut= */ false));
      }

      assertThat(peer.callUntilAvailable(furtherOpen)).isInstanceOf(Result.ProducerInfo.class);
    }
  }

  private static Command createOpen(int targetStreamId, long index) {
    return new Command.OpenProducer(targetStreamId, "p" + index, 0, index + 1);
  }

  private static void assertCountIsRefused(IntFunction<Message> messages, int limit, String noun)
      throws IOException {
    try (TestPeer peer = cluster.connectPeer("load", "broker-b")) {
      for (int index = 0; index < limit; index++) {
        peer.send(messages.apply(index));
      }
      peer.send(new Message.Request(1, new Command.LookupStream("orders", "", true)));
      peer.takeEvent(Message.Response.class);

      peer.send(messages.apply(limit));

      assertThat(peer.takeEvent(TestPeer.Closed.class).reason())
          .isEqualTo("a connection may have at most %d %s", limit, noun);
    }
  }

  private static void assertRefused(ByteBuf message, String expectedCause) throws IOException {
    try (RawTlsSocket socket = openSocket("broker-a")) {
      socket.sendFrame(RawTlsSocket.MESSAGE, ByteBufUtil.getBytes(message));
      assertThat(socket.readCloseReason()).contains(expectedCause);
    }
  }

  private static RawTlsSocket openSocket(String nodeId) throws IOException {
    RawTlsSocket socket = new RawTlsSocket(context, cluster.getAddress(nodeId));
    assertThat(socket.tryHandshake(CLIENT)).isTrue();
    return socket;
  }

  /** Lengthens the string or list whose count is at {@code countIndex}, as no constructor would. */
  private static ByteBuf insertBytes(ByteBuf message, int countIndex, int count, byte[] bytes) {
    return Unpooled.buffer()
        .writeBytes(message, countIndex)
        .writeInt(count)
        .writeBytes(bytes)
        .writeBytes(message.skipBytes(Integer.BYTES));
  }

  private static ByteBuf encodeAppend(int recordCount, int recordBytes) {
    ByteBuf batch = Unpooled.buffer();
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[recordBytes + 1]);
    BatchWriter writer = new BatchWriter();
    writer.begin(batch, streamId, 1, 1);
    for (int index = 0; index < recordCount; index++) {
      writer.addRecord(payload, 0, recordBytes);
    }
    writer.finish();
    return Message.CODEC.encode(new ClientMessage.Append(batch));
  }
}
