package io.orderbus.kafka.server;

import io.orderbus.client.OrderbusClient;
import io.orderbus.kafka.fetch.FetchHandler;
import io.orderbus.kafka.group.GroupSession;
import io.orderbus.kafka.produce.ProduceSession;

/** What the handlers keep between the requests of one connection. For its reading thread. */
record ConnectionState(FetchHandler fetches, ProduceSession appends, GroupSession offsets)
    implements AutoCloseable {
  ConnectionState(OrderbusClient client) {
    this(new FetchHandler(client), new ProduceSession(), new GroupSession());
  }

  @Override
  public void close() {
    fetches.close();
    appends.close();
  }
}
