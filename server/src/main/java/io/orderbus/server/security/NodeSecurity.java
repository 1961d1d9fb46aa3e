package io.orderbus.server.security;

import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.node.access.PolicyCache;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.RightsFile;
import io.orderbus.server.config.SecurityConfig;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.FileWatcher;
import io.orderbus.transport.tls.IdentityUri;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials and the clients' rights of one server, which it reloads. Thread-safe. */
public final class NodeSecurity implements AutoCloseable {
  private record Tls(CredentialStore credentials, FileWatcher<AccessPolicy> policy) {
    AccessDigests getDigests(RightsTable stored) {
      return new AccessDigests(
          stored.grants().isStored() ? "" : policy.getValue().getDigest(),
          credentials.getCredentials().getAuthoritiesDigest(),
          stored.version());
    }

    void reportProblems(Consumer<ReportedProblem> sink) {
      policy.findError().map(Tls::createRightsProblem).ifPresent(sink);
      credentials.findReloadError().map(Tls::createCredentialsProblem).ifPresent(sink);
    }

    private static ReportedProblem createRightsProblem(String error) {
      return ReportedProblem.ofNode(
          Kind.RIGHTS_INVALID,
          "the previous rights stay in force: " + error,
          "Correct the rights file. The node reloads it by itself, and cannot restart until then.");
    }

    private static ReportedProblem createCredentialsProblem(String error) {
      return ReportedProblem.ofNode(
          Kind.RELOAD_FAILED,
          "the previous certificate and authorities stay in force: " + error,
          "Copy the node's whole credentials directory again. The node reloads it by itself.");
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);

  private final Path configFile;
  private final Identity identity;
  private final SecurityConfig config;
  private final @Nullable Tls tls;
  private final PolicyCache policies = new PolicyCache();
  private volatile Supplier<RightsTable> storedRights = () -> RightsTable.NONE;

  private NodeSecurity(Path configFile, Identity identity) throws IOException {
    this.configFile = configFile;
    this.identity = identity;
    this.config = SecurityConfig.read(configFile, identity.nodeId());
    this.tls = config instanceof SecurityConfig.Tls files ? openTls(files, identity) : null;
  }

  /** Throws a {@link CommandException} unless the node may start with its security settings. */
  public static NodeSecurity open(Path configFile, Role role, NodeConfig node) {
    try {
      var security =
          new NodeSecurity(configFile, new Identity(node.clusterId(), role, node.nodeId()));
      security.checkListenAddress("listen", node.listen());
      return security;
    } catch (IOException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, CommandException.formatMessage(e));
    }
  }

  /** Throws unless the node has TLS, may do without it, or {@code address} is on loopback. */
  public void checkListenAddress(String key, Address address) {
    if (config instanceof SecurityConfig.Plaintext(boolean explicit) && !isLoopback(address)) {
      if (!explicit) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            ("%s: %s=%s is not a loopback address, so it requires TLS. Set credentials_directory"
                    + " (see ./orderbus cluster init --help), or allow_plaintext: true.")
                .formatted(configFile, key, address));
      }
      LOG.warn("{}={} has no TLS: whoever reaches it has every right", key, address);
    }
  }

  public Network createNetwork(NettyRuntime runtime, Duration idleTimeout) {
    return tls == null
        ? runtime.createNetwork(identity, idleTimeout.toNanos())
        : runtime.createNetwork(tls.credentials, idleTimeout.toNanos());
  }

  public boolean usesTls() {
    return tls != null;
  }

  /** Returns the policy of the rights file. */
  public AccessPolicy getPolicy() {
    return tls == null ? AccessPolicy.UNRESTRICTED : tls.policy.getValue();
  }

  /** With TLS, calls {@code listener} now and after each reload, on any thread. */
  public void setPolicyListener(Consumer<AccessPolicy> listener) {
    if (tls != null) {
      tls.policy.setListener(
          policy -> {
            if (storedRights.get().grants().isStored()) {
              LOG.warn("The rights file has no effect until you run: orderbus rights apply FILE");
            }
            listener.accept(policy);
          });
    }
  }

  /**
   * With TLS, returns a context whose engines use the newest credentials. The server must require a
   * client certificate, and call {@link #findMonitorDenial} for each request.
   */
  public Optional<SSLContext> findServerContext() {
    return Optional.ofNullable(tls).map(state -> ReloadingSslContext.create(state.credentials));
  }

  /** Returns why the peer may not read metrics and status. Any node of the cluster may. */
  public Optional<String> findMonitorDenial(SSLSession session) {
    if (tls == null) {
      return Optional.empty();
    }
    try {
      // A session can be resumed, or stay open, after its authority was removed.
      if (!tls.credentials.getCredentials().trustsPeer(session)) {
        return Optional.of("the certificate is not trusted");
      }
      Identity peer = tls.credentials.getCredentials().identifyPeer(session);
      if (peer.role() != Role.CLIENT) {
        return Optional.empty();
      }
      AccessPolicy policy = policies.getPolicy(getPolicy(), storedRights.get());
      return policy
          .findRevocation(peer.nodeId(), Credentials.getPeerSerialNumber(session))
          .or(() -> policy.findDenial(peer.nodeId(), Right.MONITOR));
    } catch (CertificateException e) {
      return Optional.of(CommandException.formatMessage(e));
    }
  }

  /** Enforces the stored rights of {@code node}, and reports what is in force in its condition. */
  public void attachNode(EventLoop loop, Node node) {
    storedRights = node::getStoredRights;
    Tls files = tls;
    if (files != null) {
      loop.execute(
          () -> {
            node.getProblems().addSource(files::reportProblems);
            node.getProblems().setAccessDigests(() -> files.getDigests(node.getStoredRights()));
          });
    }
  }

  public Optional<Instant> findCertificateExpiry() {
    return Optional.ofNullable(tls).map(state -> state.credentials.getCredentials().getExpiry());
  }

  @Override
  public void close() {
    if (tls != null) {
      tls.credentials.close();
      tls.policy.close();
    }
  }

  private static Tls openTls(SecurityConfig.Tls files, Identity identity) throws IOException {
    CredentialStore credentials = CredentialStore.open(files.credentialsDirectory());
    try {
      Identity certified = credentials.getCredentials().getIdentity();
      if (!certified.equals(identity)) {
        throw new IOException(
            "the certificate in %s is for %s, not for %s"
                .formatted(
                    files.credentialsDirectory(),
                    IdentityUri.format(certified),
                    IdentityUri.format(identity)));
      }
      LOG.info("The certificate expires at {}", credentials.getCredentials().getExpiry());
      return new Tls(credentials, watchRights(files.rightsFile()));
    } catch (IOException | RuntimeException e) {
      credentials.close();
      throw e;
    }
  }

  /** Loads {@code rightsFile}, and reloads it about a second after each change. */
  public static FileWatcher<AccessPolicy> watchRights(Path rightsFile) throws IOException {
    return new FileWatcher<>(
        "rights of " + rightsFile,
        List.of(rightsFile),
        () -> AccessPolicy.create(RightsFile.read(rightsFile)));
  }

  public static boolean isLoopback(Address address) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }
}
