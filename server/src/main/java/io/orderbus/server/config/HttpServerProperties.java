package io.orderbus.server.config;

import java.util.Map;

/**
 * The settings of the JDK's HTTP server, which reads them once, when a process creates its first.
 */
public final class HttpServerProperties {
  /** Times are in seconds. Without nodelay, a body waits for the acknowledgement of its headers. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "jdk.httpserver.maxConnections", "64",
          "sun.net.httpserver.maxReqHeaderSize", "16384",
          "sun.net.httpserver.maxReqTime", "10",
          "sun.net.httpserver.maxRspTime", "30",
          "sun.net.httpserver.nodelay", "true");

  private HttpServerProperties() {}

  /** Sets the system properties that are not set. Call it before creating any HTTP server. */
  public static void applyDefaults() {
    DEFAULTS.forEach(System.getProperties()::putIfAbsent);
  }
}
