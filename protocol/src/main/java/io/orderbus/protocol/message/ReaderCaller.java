package io.orderbus.protocol.message;

import io.orderbus.protocol.Limits;

/**
 * Who changes a named reader. The client's own broker replaces the first two fields.
 *
 * @param clientName from its certificate; empty without TLS, or for a node
 * @param isAdministrator whether it has {@code administer} on the stream
 * @param kafkaClientName the client for which a Kafka endpoint acts, or empty
 */
public record ReaderCaller(String clientName, boolean isAdministrator, String kafkaClientName) {
  public static final ReaderCaller NONE = new ReaderCaller("", false, "");

  public ReaderCaller {
    if (!kafkaClientName.isEmpty()) {
      Limits.checkName("client name", kafkaClientName);
    }
  }
}
