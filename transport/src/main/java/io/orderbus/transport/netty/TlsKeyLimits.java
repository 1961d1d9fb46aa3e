package io.orderbus.transport.netty;

import java.security.Security;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * How many bytes of TLS records one key may protect in one direction. RFC 8446, section 5.5, limits
 * AES-GCM to 2^24.5 full records, which is 389 GB. See journal/tls-key-limits.md.
 *
 * @param jdkUpdateBytes after this much input, an end with the JDK's engine requests a key update
 * @param renewalBytes after this much, the dialing end replaces the TLS session
 * @param closeBytes after this much, either end closes the connection
 */
record TlsKeyLimits(long jdkUpdateBytes, long renewalBytes, long closeBytes) {
  /**
   * At its own limit, the JDK requests an update for each further record until the answer arrives
   * (JDK-8329548), and BoringSSL closes the connection at the 33rd request in a row. So the one
   * request comes early enough for the input that is in flight.
   */
  static final TlsKeyLimits DEFAULT =
      new TlsKeyLimits(
          parseJdkLimit(Objects.requireNonNullElse(Security.getProperty("jdk.tls.keyLimits"), ""))
              / 8,
          1L << 36,
          1L << 38);

  /** Returns the lowest limit in {@code property}, like "AES/GCM/NoPadding KeyUpdate 2^37". */
  static long parseJdkLimit(String property) {
    return Pattern.compile("(?i)KeyUpdate\\s+(2\\^)?(\\d{1,18})")
        .matcher(property)
        .results()
        .mapToLong(
            limit -> {
              long number = Long.parseLong(limit.group(2));
              return limit.group(1) == null ? number : (long) Math.pow(2, (double) number);
            })
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
