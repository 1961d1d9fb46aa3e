package io.orderbus.benchmark;

import io.orderbus.rig.bus.BusClient;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A client that retries each write until it commits, and so gives the rig no write id to query. */
public interface PeerClient extends BusClient {
  @Override
  default CompletableFuture<OptionalLong> queryOutcome(
      String streamName, String producerName, long writeId) {
    throw new IllegalArgumentException("writeId=" + writeId + " was not issued by this client");
  }
}
