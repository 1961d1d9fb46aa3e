package io.orderbus.protocol.health;

import io.orderbus.protocol.codec.Since;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HexFormat;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Digests of the clients' rights and of the trusted authorities that are in force on a node.
 *
 * @param rights of the rights file, or empty once the stored rights replace it
 * @param rightsVersion of the stored rights, or 0
 */
public record AccessDigests(String rights, String authorities, @Since(5) long rightsVersion) {
  /** For a node without TLS. */
  public static final AccessDigests NONE = new AccessDigests("", "", 0);

  /** Returns a checksum of {@code lines}, which ignores their order and repetitions. */
  public static String computeDigest(Collection<String> lines) {
    CRC32C checksum = new CRC32C();
    checksum.update(String.join("\n", new TreeSet<>(lines)).getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
