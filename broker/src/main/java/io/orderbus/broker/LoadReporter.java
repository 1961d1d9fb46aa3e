package io.orderbus.broker;

import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.StreamRate;
import java.util.ArrayList;
import java.util.List;

/** Tells the controllers the rates of the streams that this broker owns, in one message. */
final class LoadReporter {
  /** Far below the rate from which a stream weighs more than an idle one. */
  private static final long MIN_BYTES_PER_SECOND = 8 << 10;

  private final BrokerContext broker;
  private final StreamRegistry streams;
  private long reportNanos;

  LoadReporter(BrokerContext broker, StreamRegistry streams) {
    this.broker = broker;
    this.streams = streams;
    this.reportNanos = broker.eventLoop().getTimeNanos();
  }

  void sendReportIfDue() {
    long elapsedNanos = broker.eventLoop().getTimeNanos() - reportNanos;
    if (elapsedNanos < LoadReport.INTERVAL_NANOS) {
      return;
    }
    reportNanos += elapsedNanos;
    List<StreamRate> rates = new ArrayList<>();
    for (Owner owner : streams.takeRecentOwners()) {
      long byteCount = owner.takeOrderedBytes();
      if (byteCount * 1e9 >= (double) MIN_BYTES_PER_SECOND * elapsedNanos) {
        rates.add(new StreamRate(owner.getStreamId(), (long) (byteCount * 1e9 / elapsedNanos)));
      }
    }
    // A single stream has the same load wherever it is.
    if (!rates.isEmpty() && broker.metadata().getStreams().size() > 1) {
      broker.controllers().broadcast(new LoadReport(rates));
    }
  }
}
