package io.orderbus.kafka.server;

import io.orderbus.kafka.request.Caller;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.server.security.ReloadingSslContext;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.FileWatcher;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/** Mutual TLS with the cluster's authority and rights, both of which it reloads. */
public final class TlsSecurity implements EndpointSecurity {
  private final CredentialStore store;
  private final SSLContext context;
  private final FileWatcher<AccessPolicy> policy;

  private TlsSecurity(CredentialStore store, FileWatcher<AccessPolicy> policy) {
    this.store = store;
    this.context = ReloadingSslContext.create(store);
    this.policy = policy;
  }

  public static TlsSecurity open(Path credentialsDirectory, Path rightsFile) throws IOException {
    CredentialStore store = CredentialStore.open(credentialsDirectory);
    try {
      store.getCredentials().checkServerHandshake();
    } catch (CertificateException e) {
      throw new IOException(
          "%s cannot authenticate a server, so issue it with --host: %s"
              .formatted(credentialsDirectory, e.getMessage()),
          e);
    }
    return new TlsSecurity(store, NodeSecurity.watchRights(rightsFile));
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
      return new Caller(peer.nodeId(), policy.getValue());
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
