package io.orderbus.kafka.server;

import io.orderbus.kafka.request.Caller;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.security.ReloadingSslContext;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/** Mutual TLS with the cluster's authority, which it reloads, and its rights. */
public final class TlsSecurity implements EndpointSecurity {
  private final CredentialStore store;
  private final SSLContext context;
  private final EndpointRights rights;

  private TlsSecurity(CredentialStore store, EndpointRights rights) {
    this.store = store;
    this.context = ReloadingSslContext.create(store);
    this.rights = rights;
  }

  public static TlsSecurity open(Path credentialsDirectory, EndpointRights rights)
      throws IOException {
    CredentialStore store = CredentialStore.open(credentialsDirectory);
    try {
      store.getCredentials().checkServerHandshake();
    } catch (CertificateException e) {
      throw new IOException(
          "%s cannot authenticate a server, so issue it with --host: %s"
              .formatted(credentialsDirectory, e.getMessage()),
          e);
    }
    return new TlsSecurity(store, rights);
  }

  @Override
  public String getClusterId() {
    return store.getCredentials().getIdentity().clusterId();
  }

  @Override
  public Socket secureSocket(Socket socket, boolean outbound) throws IOException {
    var secured =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(socket, null, socket.getPort(), /* autoClose= */ true);
    secured.setUseClientMode(outbound);
    secured.setNeedClientAuth(true);
    secured.setEnabledProtocols(new String[] {Credentials.PROTOCOL});
    secured.startHandshake();
    return secured;
  }

  @Override
  public Caller identifyPeer(Socket socket) throws IOException {
    SSLSession session = ((SSLSocket) socket).getSession();
    Credentials credentials = store.getCredentials();
    try {
      Identity peer = credentials.identifyPeer(session);
      if (peer.role() != Role.CLIENT || !credentials.trustsPeer(session)) {
        throw new CertificateException(
            "the certificate of %s is not that of a trusted client".formatted(peer.nodeId()));
      }
      AccessPolicy policy = rights.getPolicy();
      Optional<String> revocation =
          policy.findRevocation(peer.nodeId(), Credentials.getPeerSerialNumber(session));
      if (revocation.isPresent()) {
        throw new CertificateException(revocation.get());
      }
      return new Caller(peer.nodeId(), policy);
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each change creates a new policy.
  public boolean hasCurrentPolicy(Caller caller) throws IOException {
    return caller.policy() == rights.getPolicy();
  }
}
