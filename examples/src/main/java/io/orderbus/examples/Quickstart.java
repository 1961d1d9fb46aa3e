package io.orderbus.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import java.time.Duration;

/** The README's example: appends one record to the stream {@code orders}, and reads it back. */
public final class Quickstart {
  private Quickstart() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      throw new IllegalArgumentException("expected one argument: the brokers, as HOST:PORT,...");
    }
    try (OrderbusClient client = OrderbusClient.builder().bootstrap(arguments[0]).build();
        Producer producer = client.openProducer("orders", "quickstart");
        StreamReader reader = client.openReader("orders", client.getEndOffset("orders"))) {
      AppendResult result = producer.appendRecordAsync(UTF_8.encode("BUY 100 @ 42")).join();
      System.out.println(result); // Committed, Rejected or Unknown.
      reader.pollRecords(
          (offset, timestampMicros, payload) ->
              System.out.println(offset + ": " + UTF_8.decode(payload)),
          100,
          Duration.ofSeconds(1));
    }
  }
}
