package io.orderbus.broker.role;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.LogReader;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.function.Supplier;

/**
 * The parts of one stream that outlive its roles.
 *
 * @param metadata returns the stream's current metadata
 */
public record StreamContext(
    BrokerContext broker,
    Supplier<StreamMetadata> metadata,
    StreamLog log,
    LogReader reader,
    StreamRole.Listener listener) {

  public StreamMetadata getMetadata() {
    return metadata.get();
  }

  public int getStreamId() {
    return log.getStreamId();
  }
}
