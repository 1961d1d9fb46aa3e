package io.orderbus.transport.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** One consistent version of a credentials directory. Immutable. */
public final class Credentials {
  /** The trusted certificate authorities. */
  public static final String AUTHORITIES_FILE = "ca.crt";

  /** The process's certificate, then any intermediate ones. */
  public static final String CERTIFICATE_FILE = "tls.crt";

  public static final String KEY_FILE = "tls.key";
  public static final String PROTOCOL = "TLSv1.3";

  private final List<X509Certificate> authorities;
  private final String authoritiesDigest;
  private final X509Certificate[] chain;
  private final PrivateKey key;
  private final Identity identity;
  private final X509TrustManager trustManager;
  private final SslContext clientContext;
  private final SslContext serverContext;

  private Credentials(Path directory, SslProvider provider)
      throws IOException, GeneralSecurityException {
    authorities = PemFiles.readCertificates(directory.resolve(AUTHORITIES_FILE));
    authoritiesDigest =
        AccessDigests.computeDigest(
            authorities.stream()
                .map(authority -> HexFormat.of().formatHex(authority.getSignature()))
                .toList());
    chain =
        PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE))
            .toArray(X509Certificate[]::new);
    key = PemFiles.readPrivateKey(directory.resolve(KEY_FILE), chain[0]);
    identity = IdentityUri.parse(chain[0]);
    trustManager = createTrustManager(authorities);
    checkKey(key, chain[0]);
    checkValidity(chain);
    if (!isTrusted(chain)) {
      throw new CertificateException(
          "%s is not signed by a valid authority in %s"
              .formatted(CERTIFICATE_FILE, AUTHORITIES_FILE));
    }
    // A peer is identified by the URI in its certificate, not by its host name.
    clientContext =
        buildContext(
            SslContextBuilder.forClient()
                .sslProvider(provider)
                .keyManager(key, chain)
                .endpointIdentificationAlgorithm(null));
    serverContext =
        buildContext(
            SslContextBuilder.forServer(key, chain)
                .sslProvider(provider)
                .clientAuth(ClientAuth.REQUIRE));
    if (identity.role() != Role.CLIENT) {
      checkServerHandshake();
    }
  }

  /**
   * Reads and verifies the files of {@code directory}. Blocks.
   *
   * @throws IOException with a message for the operator
   */
  public static Credentials load(Path directory) throws IOException {
    return load(directory, SslContext.defaultClientProvider());
  }

  static Credentials load(Path directory, SslProvider provider) throws IOException {
    try {
      return new Credentials(directory, provider);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "invalid credentials in %s: %s".formatted(directory, e.getMessage()), e);
    }
  }

  /** Throws unless the certificate can also authenticate a server. */
  public void checkServerHandshake() throws CertificateException {
    HandshakeCheck.checkHandshake(clientContext, serverContext);
  }

  public Identity getIdentity() {
    return identity;
  }

  /** Returns when the certificate, an intermediate one or their authority expires. */
  public Instant getExpiry() {
    return computeExpiry(chain);
  }

  /** Returns the same as {@link #getExpiry} for the peer of a completed handshake. */
  public Instant getPeerExpiry(SSLSession session) {
    try {
      return computeExpiry(getPeerChain(session));
    } catch (CertificateException e) {
      return Instant.EPOCH;
    }
  }

  /** Returns the serial number in the form that a revocation has. */
  public static String formatSerialNumber(X509Certificate certificate) {
    return certificate.getSerialNumber().abs().toString(16);
  }

  /** Returns the same for the peer of a completed handshake, or an empty string without one. */
  public static String getPeerSerialNumber(SSLSession session) {
    try {
      return formatSerialNumber(getPeerChain(session)[0]);
    } catch (CertificateException e) {
      return "";
    }
  }

  public List<X509Certificate> getAuthorities() {
    return authorities;
  }

  public String getAuthoritiesDigest() {
    return authoritiesDigest;
  }

  /** Returns a context that uses BoringSSL if it is on the class path, and otherwise the JDK. */
  public SslContext getNettyContext(boolean outbound) {
    return outbound ? clientContext : serverContext;
  }

  /** Returns a new context of the JDK. A server that uses it must require a client certificate. */
  public SSLContext createJdkContext() {
    try {
      char[] password = new char[0];
      KeyStore store = createKeyStore();
      store.setKeyEntry("key", key, password, chain);
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(store, password);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keyManagers.getKeyManagers(), new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create an SSLContext", e);
    }
  }

  /**
   * Returns the peer of a completed handshake.
   *
   * @throws CertificateException if it has no valid identity in this cluster
   */
  public Identity identifyPeer(SSLSession session) throws CertificateException {
    X509Certificate[] peerChain = getPeerChain(session);
    // The handshake does not check the certificate of a resumed session.
    checkValidity(peerChain);
    Identity peer = IdentityUri.parse(peerChain[0]);
    if (!peer.clusterId().equals(identity.clusterId())) {
      throw new CertificateException(
          "%s and %s belong to different clusters"
              .formatted(IdentityUri.format(identity), IdentityUri.format(peer)));
    }
    return peer;
  }

  /**
   * Returns whether a handshake with these credentials would accept the peer of {@code session}.
   */
  public boolean trustsPeer(SSLSession session) {
    try {
      return isTrusted(getPeerChain(session));
    } catch (CertificateException e) {
      return false;
    }
  }

  private boolean isTrusted(X509Certificate[] certificates) {
    try {
      trustManager.checkClientTrusted(certificates, "UNKNOWN");
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  private SslContext buildContext(SslContextBuilder builder) throws IOException {
    // The default type, PKCS #12, runs 10,000 rounds of PBKDF2 to encrypt a key that stays in
    // memory.
    return builder.keyStoreType("JKS").protocols(PROTOCOL).trustManager(trustManager).build();
  }

  private static X509Certificate[] getPeerChain(SSLSession session) throws CertificateException {
    try {
      return Arrays.stream(session.getPeerCertificates())
          .map(X509Certificate.class::cast)
          .toArray(X509Certificate[]::new);
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException("the peer has no certificate", e);
    }
  }

  private void checkValidity(X509Certificate[] certificates) throws CertificateException {
    Instant start = certificates[0].getNotBefore().toInstant();
    Instant expiry = computeExpiry(certificates);
    Instant now = Instant.now();
    if (now.isBefore(start) || now.isAfter(expiry)) {
      throw new CertificateException(
          "the certificate is valid only from %s to %s".formatted(start, expiry));
    }
  }

  /** Includes the authority's expiry, which the trust manager ignores. */
  private Instant computeExpiry(X509Certificate[] certificates) {
    Instant expiry = Instant.MAX;
    for (X509Certificate certificate : certificates) {
      expiry = Collections.min(List.of(expiry, certificate.getNotAfter().toInstant()));
      Optional<Instant> authorityExpiry =
          authorities.stream()
              .filter(
                  authority ->
                      authority
                          .getSubjectX500Principal()
                          .equals(certificate.getIssuerX500Principal()))
              .map(authority -> authority.getNotAfter().toInstant())
              .max(Comparator.naturalOrder());
      if (authorityExpiry.isPresent()) {
        return Collections.min(List.of(expiry, authorityExpiry.get()));
      }
    }
    return expiry;
  }

  /** Detects a directory in which only one of the two files has been replaced so far. */
  private static void checkKey(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> throw new CertificateException(KEY_FILE + " must be an EC or RSA key");
            });
    signature.initSign(key);
    signature.update(certificate.getEncoded());
    byte[] proof = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update(certificate.getEncoded());
    if (!signature.verify(proof)) {
      throw new CertificateException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE);
    }
  }

  private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = createKeyStore();
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
