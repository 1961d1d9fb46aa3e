package io.orderbus.client.internal.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.IdentityUri;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.util.HexFormat;

/** Encodes a minimal X.509 certificate in DER. The JDK has no public API for that. */
final class SelfSignedCertificate {
  private static final int BIT_STRING = 0x03;
  private static final int OCTET_STRING = 0x04;
  private static final int UTF8_STRING = 0x0c;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final int SET = 0x31;
  private static final int URI_NAME = 0x86;
  private static final int EXTENSIONS = 0xa3;

  private static final byte[] VERSION_3 = HexFormat.of().parseHex("a003020102");
  private static final byte[] SERIAL_NUMBER_1 = HexFormat.of().parseHex("020101");
  private static final byte[] ECDSA_WITH_SHA256 =
      HexFormat.of().parseHex("300a06082a8648ce3d040302");
  private static final byte[] COMMON_NAME_OID = HexFormat.of().parseHex("0603550403");
  private static final byte[] ALTERNATIVE_NAME_OID = HexFormat.of().parseHex("0603551d11");

  private SelfSignedCertificate() {}

  /** Returns a certificate of {@code identity} that never expires. {@code keys} are EC keys. */
  static byte[] createCertificate(Identity identity, KeyPair keys) throws GeneralSecurityException {
    byte[] commonName =
        encodeValue(SEQUENCE, COMMON_NAME_OID, encodeText(UTF8_STRING, identity.nodeId()));
    byte[] name = encodeValue(SEQUENCE, encodeValue(SET, commonName));
    byte[] validity =
        encodeValue(
            SEQUENCE,
            encodeText(UTC_TIME, "700101000000Z"),
            encodeText(GENERALIZED_TIME, "99991231235959Z"));
    byte[] uris = encodeValue(SEQUENCE, encodeText(URI_NAME, IdentityUri.format(identity)));
    byte[] extension = encodeValue(SEQUENCE, ALTERNATIVE_NAME_OID, encodeValue(OCTET_STRING, uris));
    byte[] signedPart =
        encodeValue(
            SEQUENCE,
            VERSION_3,
            SERIAL_NUMBER_1,
            ECDSA_WITH_SHA256,
            name,
            validity,
            name,
            keys.getPublic().getEncoded(),
            encodeValue(EXTENSIONS, encodeValue(SEQUENCE, extension)));
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(keys.getPrivate());
    signer.update(signedPart);
    byte[] unusedBitCount = {0};
    byte[] signature = encodeValue(BIT_STRING, unusedBitCount, signer.sign());
    return encodeValue(SEQUENCE, signedPart, ECDSA_WITH_SHA256, signature);
  }

  private static byte[] encodeText(int tag, String text) {
    return encodeValue(tag, text.getBytes(US_ASCII));
  }

  /** Encodes a value whose {@code parts} total less than 64 KiB. */
  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length > 0xff) {
      output.write(0x82);
      output.write(length >> Byte.SIZE);
    } else if (length > 0x7f) {
      output.write(0x81);
    }
    output.write(length);
    for (byte[] part : parts) {
      output.writeBytes(part);
    }
    return output.toByteArray();
  }
}
