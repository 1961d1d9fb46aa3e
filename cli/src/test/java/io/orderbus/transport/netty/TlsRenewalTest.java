package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.SequenceHandler.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.SslProvider;
import io.orderbus.cli.security.TestDeployment;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Network;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.PemFiles;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Is in this module because it needs BoringSSL and the command that issues certificates. */
class TlsRenewalTest {
  private static final long NEVER = Long.MAX_VALUE;
  private static final TlsKeyLimits FREQUENT_RENEWAL = new TlsKeyLimits(NEVER, 100_000, NEVER);
  private static final TlsKeyLimits NO_LIMITS = new TlsKeyLimits(NEVER, NEVER, NEVER);

  private static TestDeployment deployment;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @BeforeAll
  static void createDeployment(@TempDir Path directory) throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "OPENSSL, OPENSSL, false, true, true",
    "OPENSSL, OPENSSL, true, true, true",
    "OPENSSL, OPENSSL, true, true, false",
    "JDK, OPENSSL, false, false, true",
    "JDK, JDK, true, true, true",
    "OPENSSL, JDK, false, true, true"
  })
  void keepsEveryMessageAcrossRenewals(
      SslProvider dialerProvider,
      SslProvider acceptorProvider,
      boolean hasSocketThread,
      boolean dialerSends,
      boolean acceptorSends)
      throws Exception {
    SequenceHandler acceptor = new SequenceHandler(acceptorSends);
    SequenceHandler dialer = new SequenceHandler(dialerSends);
    TlsRecordProxy proxy =
        register(new TlsRecordProxy(listen(acceptorProvider, FREQUENT_RENEWAL, acceptor), false));
    connect(dialerProvider, FREQUENT_RENEWAL, hasSocketThread, proxy.getAddress(), dialer);

    waitUntil(() -> proxy.acceptorSeparatorCount.get() >= 5, dialer, acceptor);
    SequenceHandler.waitForDelivery(dialer, acceptor);

    assertThat(proxy.dialerSeparatorCount).hasValueGreaterThanOrEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"OPENSSL", "JDK"})
  void keepsEveryMessageWhileSocketsChangeThreadsBetweenRenewals(SslProvider provider)
      throws Exception {
    TlsKeyLimits limits = new TlsKeyLimits(1 << 20, 4 << 20, NEVER);
    TestRuntime server = register(TestRuntime.createRotating(SocketDriver.getDefault()));
    TestRuntime client = register(TestRuntime.createRotating(SocketDriver.getDefault()));
    // With a backlog, each renewal would be due at the end of the last, and no socket could move.
    SequenceHandler acceptor = SequenceHandler.createPaced(server.eventLoop);
    SequenceHandler dialer = SequenceHandler.createPaced(client.eventLoop);
    Network serverNetwork = createNetwork(server, "storage-a", provider, limits);
    Network clientNetwork = createNetwork(client, "broker-a", provider, limits);
    Address address = TestRuntime.findFreeAddress();
    server.runOnLoop(() -> serverNetwork.listen(address, acceptor));
    TlsRecordProxy proxy = register(new TlsRecordProxy(address, false));
    client.runOnLoop(() -> clientNetwork.connect(proxy.getAddress(), dialer));

    waitUntil(
        () ->
            proxy.acceptorSeparatorCount.get() >= 5
                && Math.min(server.getMoveCount(), client.getMoveCount()) >= 12,
        dialer,
        acceptor);
    SequenceHandler.waitForDelivery(dialer, acceptor);
  }

  @Test
  void reportsTheCertificateOfTheRenewedSession(@TempDir Path directory) throws Exception {
    TestDeployment renewed = TestDeployment.create(directory.resolve("venue"), "venue");
    CredentialStore server = register(CredentialStore.open(renewed.getCredentials("broker-a")));
    CredentialStore client = register(CredentialStore.open(renewed.getCredentials("admin")));
    TestRuntime runtime = register(new TestRuntime(SocketDriver.getDefault(), false));
    long timeoutNanos = TestRuntime.LONG_TIMEOUT.toNanos();
    Address address = TestRuntime.findFreeAddress();
    AtomicReference<String> serialNumber = new AtomicReference<>();
    ConnectionHandler acceptor =
        new ConnectionHandler() {
          @Override
          public void handleOpen(Connection connection) {}

          @Override
          public void handleMessage(Connection connection, Message message) {}

          @Override
          public void handleSessionRenewal(Connection connection) {
            serialNumber.set(connection.getPeerSerialNumber());
          }

          @Override
          public void handleClose(Connection connection, String reason, boolean timedOut) {}
        };
    RecordingHandler dialer = new RecordingHandler();
    Network serverNetwork = runtime.runtime.createNetwork(server, NO_LIMITS, timeoutNanos);
    Network clientNetwork =
        runtime.runtime.createNetwork(client, new TlsKeyLimits(NEVER, 1, NEVER), timeoutNanos);
    runtime.runOnLoop(() -> serverNetwork.listen(address, acceptor));
    runtime.runOnLoop(() -> clientNetwork.connect(address, dialer));
    dialer.takeOpened();

    renewed.runSuccessfully("certificate renew admin");

    Path file = renewed.getCredentials("admin").resolve(Credentials.CERTIFICATE_FILE);
    String expected = Credentials.formatSerialNumber(PemFiles.readCertificates(file).getFirst());
    await().atMost(TestRuntime.LONG_TIMEOUT).until(() -> expected.equals(serialNumber.get()));
  }

  @Test
  void closesIfRecordsBeforeSeparatorAreMissing() throws Exception {
    RecordingHandler acceptor = new RecordingHandler();
    TlsRecordProxy proxy =
        register(new TlsRecordProxy(listen(SslProvider.OPENSSL, NO_LIMITS, acceptor), true));
    connect(
        SslProvider.OPENSSL,
        new TlsKeyLimits(NEVER, 1, NEVER),
        false,
        proxy.getAddress(),
        new RecordingHandler());

    acceptor.takeOpened();
    assertThat(acceptor.takeClosed().reason()).contains("without SESSION_END");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void closesConnectionOfClientThatNeverRenews(boolean dialerSends, boolean acceptorSends)
      throws Exception {
    SequenceHandler dialer = new SequenceHandler(dialerSends);
    Address address =
        listen(
            SslProvider.OPENSSL,
            new TlsKeyLimits(NEVER, 1 << 20, 4 << 20),
            new SequenceHandler(acceptorSends));
    connect(SslProvider.OPENSSL, NO_LIMITS, false, address, dialer);

    assertThat(dialer.takeClosed().reason()).contains("limit of 4194304 bytes");
  }

  /** The JDK reads its limit once, so a JVM of its own runs {@link #main}. */
  @Test
  void keepsConnectionOfJdkReaderPastJdkKeyLimit(@TempDir Path directory) throws Exception {
    // The socket buffers can hold 2^25 bytes.
    Path properties =
        Files.writeString(
            directory.resolve("java.security"),
            "jdk.tls.keyLimits=AES/GCM/NoPadding KeyUpdate 2^26");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.security.properties=" + properties,
                "-cp",
                System.getProperty("java.class.path"),
                TlsRenewalTest.class.getName(),
                deployment.directory().toString())
            .redirectErrorStream(true)
            .start();
    register(process::destroyForcibly);

    String output = String.join("\n", process.inputReader().lines().toList());
    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    deployment = new TestDeployment(Path.of(arguments[0]));
    TlsRenewalTest test = new TlsRenewalTest();
    try {
      SequenceHandler acceptor = new SequenceHandler(true);
      SequenceHandler dialer = new SequenceHandler(false);
      Address address = test.listen(SslProvider.OPENSSL, TlsKeyLimits.DEFAULT, acceptor);
      test.connect(SslProvider.JDK, TlsKeyLimits.DEFAULT, false, address, dialer);
      waitUntil(() -> dialer.receivedBytes > 3L << 26, dialer, acceptor);
    } finally {
      test.closeResources();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'AES/GCM/NoPadding KeyUpdate 2^37, ChaCha20-Poly1305 KeyUpdate 2^30', 1073741824",
    "AES/GCM/NoPadding keyupdate 1000000, 1000000",
    "'', 9223372036854775807"
  })
  void parsesJdkLimit(String property, long expectedBytes) {
    assertThat(TlsKeyLimits.parseJdkLimit(property)).isEqualTo(expectedBytes);
  }

  @Test
  void closesConnectionThatRequestsKeyUpdatesAndReadsNothing() throws Exception {
    RecordingHandler acceptor = new RecordingHandler();
    NettyRuntime runtime =
        register(
            NettyRuntime.start(
                "test", NettyRuntime.Options.DEFAULT.withSmallBuffers(), acceptor.events::add));
    CredentialStore store =
        register(CredentialStore.open(deployment.getCredentials("broker-a"), SslProvider.JDK));
    Address address = TestRuntime.findFreeAddress();
    Network network = runtime.createNetwork(store, NO_LIMITS, TestRuntime.LONG_TIMEOUT.toNanos());
    runtime.invokeAndWait(() -> network.listen(address, acceptor));
    Credentials client = Credentials.load(deployment.getCredentials("admin"));
    Socket plainSocket = register(new Socket());
    plainSocket.setReceiveBufferSize(4096);
    plainSocket.connect(new InetSocketAddress(address.host(), address.port()));
    var socket =
        (SSLSocket)
            client
                .createJdkContext()
                .getSocketFactory()
                .createSocket(plainSocket, address.host(), address.port(), true);
    byte[] identity = ByteBufUtil.getBytes(WireFormat.IDENTITY_CODEC.encode(client.getIdentity()));
    var output = new DataOutputStream(socket.getOutputStream());
    output.write(socket.getInputStream().readNBytes(WireFormat.PREAMBLE_BYTES));
    output.writeInt(WireFormat.FRAME_HEADER_BYTES + identity.length);
    output.writeByte(WireFormat.HELLO);
    output.write(identity);
    acceptor.takeOpened();

    try {
      for (int count = 0; count < 100_000 && acceptor.events.isEmpty(); count++) {
        socket.startHandshake(); // After the handshake, this requests a key update.
      }
    } catch (IOException _) {
      // The acceptor has closed the socket.
    }

    assertThat(acceptor.takeClosed().timedOut()).isFalse();
  }

  private Address listen(SslProvider provider, TlsKeyLimits limits, ConnectionHandler handler)
      throws IOException {
    TestRuntime runtime = register(new TestRuntime(SocketDriver.getDefault(), false));
    Network network = createNetwork(runtime, "storage-a", provider, limits);
    Address address = TestRuntime.findFreeAddress();
    runtime.runOnLoop(() -> network.listen(address, handler));
    return address;
  }

  private void connect(
      SslProvider provider,
      TlsKeyLimits limits,
      boolean hasSocketThread,
      Address address,
      ConnectionHandler handler)
      throws IOException {
    TestRuntime runtime = register(new TestRuntime(SocketDriver.getDefault(), hasSocketThread));
    Network network = createNetwork(runtime, "broker-a", provider, limits);
    runtime.runOnLoop(() -> network.connect(address, handler));
  }

  private Network createNetwork(
      TestRuntime runtime, String nodeId, SslProvider provider, TlsKeyLimits limits)
      throws IOException {
    CredentialStore store = CredentialStore.open(deployment.getCredentials(nodeId), provider);
    resources.addLast(store);
    return runtime.runtime.createNetwork(store, limits, TestRuntime.LONG_TIMEOUT.toNanos());
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }
}
