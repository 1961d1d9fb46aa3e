package io.orderbus.benchmark.aeron;

import java.util.List;
import org.agrona.PropertyAction;
import org.agrona.SystemUtil;

/** The settings that nodes and clients share. */
final class AeronSettings {
  static final int STATUS_PORT = 7000;
  static final int INGRESS_PORT = 7001;
  static final int CONSENSUS_PORT = 7002;
  static final int LOG_PORT = 7003;
  static final int CATCHUP_PORT = 7004;
  static final int ARCHIVE_PORT = 7005;

  /** Names a tmpfs directory for the shared memory of media drivers. */
  static final String MEMORY_DIRECTORY_PROPERTY = "orderbus.benchmark.memory.directory";

  static final List<String> JVM_OPTIONS =
      List.of(
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED");

  private AeronSettings() {}

  /** Call it before any Aeron class is initialized. */
  static void loadProperties() {
    SystemUtil.loadPropertiesFile(
        PropertyAction.PRESERVE, "io/orderbus/benchmark/aeron/aeron.properties");
  }

  /** Returns a UDP channel; {@code port} 0 selects a free one. */
  static String formatChannel(String address, int port) {
    return "aeron:udp?endpoint=" + address + ":" + port;
  }
}
