package io.orderbus.client.internal.warmup;

import io.orderbus.protocol.Address;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The addresses and networks of the members of one warm-up. With TLS, they share a new key and
 * trust only each other.
 */
public final class LoopbackNetworks implements AutoCloseable {
  /** A member fails only by closing its connections, so silence means that it is starved. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final Map<Identity, CredentialStore> credentials = new HashMap<>();
  private final Map<Address, ServerSocket> reservations = new HashMap<>();
  private @Nullable TemporaryDirectory directory;

  private LoopbackNetworks() {}

  public static LoopbackNetworks create(List<Identity> members, boolean usesTls) {
    LoopbackNetworks networks = new LoopbackNetworks();
    try {
      if (usesTls) {
        networks.createCredentials(members);
      }
      return networks;
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      networks.close();
      throw new IllegalStateException("cannot create temporary credentials: " + e, e);
    }
  }

  /** Binds an ephemeral port of the loopback interface, until {@link #releaseAddress}. */
  public Address reserveAddress() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try {
      ServerSocket socket = new ServerSocket(0, 1, loopback);
      Address address = new Address(loopback.getHostAddress(), socket.getLocalPort());
      reservations.put(address, socket);
      return address;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot bind a port of " + loopback, e);
    }
  }

  /** Frees {@code address} if it is reserved. Call it just before a member listens there. */
  public void releaseAddress(Address address) {
    ServerSocket socket = reservations.remove(address);
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot release " + address, e);
    }
  }

  public Network createNetwork(NettyRuntime runtime, Identity member) {
    CredentialStore store = credentials.get(member);
    return store == null
        ? runtime.createNetwork(member, IDLE_TIMEOUT.toNanos())
        : runtime.createNetwork(store, IDLE_TIMEOUT.toNanos());
  }

  @Override
  public void close() {
    List.copyOf(reservations.keySet()).forEach(this::releaseAddress);
    credentials.values().forEach(CredentialStore::close);
    try {
      if (directory != null) {
        directory.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot remove the temporary credentials", e);
    }
  }

  private void createCredentials(List<Identity> members)
      throws IOException, GeneralSecurityException {
    directory = new TemporaryDirectory();
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    Map<Identity, String> certificates = new HashMap<>();
    for (Identity member : members) {
      certificates.put(
          member, formatPem("CERTIFICATE", SelfSignedCertificate.createCertificate(member, keys)));
    }
    for (Identity member : members) {
      Path files = Files.createDirectory(directory.getPath().resolve(member.nodeId()));
      Files.writeString(
          files.resolve(Credentials.AUTHORITIES_FILE), String.join("", certificates.values()));
      Files.writeString(files.resolve(Credentials.CERTIFICATE_FILE), certificates.get(member));
      Path keyFile = files.resolve(Credentials.KEY_FILE);
      Files.writeString(keyFile, formatPem("PRIVATE KEY", keys.getPrivate().getEncoded()));
      var attributes = Files.getFileAttributeView(keyFile, PosixFileAttributeView.class);
      if (attributes != null) {
        attributes.setPermissions(PosixFilePermissions.fromString("rw-------"));
      }
      credentials.put(member, CredentialStore.open(files));
    }
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }
}
