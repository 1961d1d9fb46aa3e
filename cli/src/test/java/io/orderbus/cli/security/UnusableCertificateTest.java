package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusableCertificateTest {
  private static final Identity BROKER = new Identity("venue", Role.BROKER, "broker-a");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"521, true", "256, false"})
  void refusesANodeCertificateThatFailsAHandshake(int keyBits, boolean hasServerUsage)
      throws Exception {
    writeCredentials("EC", keyBits, hasServerUsage);

    assertThatThrownBy(() -> Credentials.load(directory))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("a TLS handshake with tls.crt fails");
  }

  @ParameterizedTest
  @CsvSource({"EC, 384", "RSA, 2048"})
  void acceptsOtherKeys(String algorithm, int keyBits) throws Exception {
    writeCredentials(algorithm, keyBits, /* hasServerUsage= */ true);

    assertThat(Credentials.load(directory).getIdentity().nodeId()).isEqualTo(BROKER.nodeId());
  }

  private void writeCredentials(String algorithm, int keyBits, boolean hasServerUsage)
      throws Exception {
    CertificateAuthority authority = CertificateAuthority.create();
    var root = authority.getRoot();
    var template = authority.issueCertificate(BROKER, List.of(), Instant.MAX).certificate();
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    KeyPair keys = generator.generateKeyPair();
    var builder =
        new JcaX509v3CertificateBuilder(
                root.certificate(),
                template.getSerialNumber(),
                template.getNotBefore(),
                template.getNotAfter(),
                template.getSubjectX500Principal(),
                keys.getPublic())
            .copyAndAddExtension(Extension.subjectAlternativeName, false, template);
    if (!hasServerUsage) {
      builder.addExtension(
          Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
    }
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(root.key());
    writePem(Credentials.AUTHORITIES_FILE, "CERTIFICATE", root.certificate().getEncoded());
    writePem(Credentials.CERTIFICATE_FILE, "CERTIFICATE", builder.build(signer).getEncoded());
    writePem(Credentials.KEY_FILE, "PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private void writePem(String fileName, String label, byte[] content) throws IOException {
    String text =
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
    Files.setPosixFilePermissions(
        Files.writeString(directory.resolve(fileName), text),
        PosixFilePermissions.fromString("rw-------"));
  }
}
