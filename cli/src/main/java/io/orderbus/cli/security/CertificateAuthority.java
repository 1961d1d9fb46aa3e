package io.orderbus.cli.security;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.IdentityUri;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs certificates, all with ECDSA on P-256. */
final class CertificateAuthority {
  /** A private key and its certificate. */
  record CertifiedKey(PrivateKey key, X509Certificate certificate) {
    /** Omits the key. */
    @Override
    public String toString() {
      return certificate.getSubjectX500Principal().toString();
    }
  }

  static final Duration VALIDITY = Duration.ofDays(3650);

  /** A new certificate is valid on a machine whose clock is behind by less than this. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private static final int MAX_COMMON_NAME_LENGTH = 64;
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final CertifiedKey root;

  CertificateAuthority(CertifiedKey root) {
    this.root = root;
  }

  static CertificateAuthority create() throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    // Two authorities that are trusted together must have different names.
    X500Name name = new X500Name("CN=orderbus CA %016x".formatted(RANDOM.nextLong()));
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, Instant.now().plus(VALIDITY))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(
        new CertifiedKey(keys.getPrivate(), signCertificate(builder, keys.getPrivate())));
  }

  CertifiedKey getRoot() {
    return root;
  }

  boolean hasIssued(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().equals(root.certificate.getSubjectX500Principal());
  }

  /**
   * Returns a new key and its certificate. A client's can authenticate a server only if it has
   * hosts.
   *
   * @param hosts the names and addresses that HTTP and Kafka clients compare with their own setting
   * @param expiry is lowered to the authority's, after which no chain through it is valid
   */
  CertifiedKey issueCertificate(Identity identity, List<String> hosts, Instant expiry)
      throws GeneralSecurityException, IOException {
    Instant authorityExpiry = root.certificate.getNotAfter().toInstant();
    if (authorityExpiry.isBefore(Instant.now())) {
      throw new CommandException(
          ExitCode.REJECTED,
          "the authority expired at %s; first run: cluster certificate rotate-ca add"
              .formatted(authorityExpiry));
    }
    List<GeneralName> names = new ArrayList<>();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, IdentityUri.format(identity)));
    for (String host : hosts) {
      names.add(
          new GeneralName(
              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    KeyPurposeId[] purposes =
        identity.role() == Role.CLIENT && hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    String name = identity.nodeId();
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(
                X500Name.getInstance(root.certificate.getSubjectX500Principal().getEncoded()),
                new X500Name(
                    "CN=" + name.substring(0, Math.min(name.length(), MAX_COMMON_NAME_LENGTH))),
                keys,
                expiry.isBefore(authorityExpiry) ? expiry : authorityExpiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(root.certificate.getPublicKey()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)));
    return new CertifiedKey(keys.getPrivate(), signCertificate(builder, root.key));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Instant expiry)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM).add(BigInteger.ONE),
            Date.from(Instant.now().minus(MAX_CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with the authority's key", e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }
}
