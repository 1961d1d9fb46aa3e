package io.orderbus.protocol;

import java.util.regex.Pattern;

/** The host and TCP port at which a node listens. */
public record Address(String host, int port) {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile(
          "([\\w.-]+|\\[[\\w:.%-]+]|[\\p{XDigit}:]*:[\\p{XDigit}]*:[\\w.%-]*):([0-9]{1,5})");

  public Address {
    if (host.isEmpty() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "address needs a host and a port from 1 to 65535: host=\"%s\", port=%d"
              .formatted(host, port));
    }
  }

  /** Parses {@code HOST:PORT}. */
  public static Address parse(String text) {
    var matcher = HOST_AND_PORT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address must be HOST:PORT: \"%s\"".formatted(text));
    }
    return new Address(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
