package io.orderbus.simulation.random;

import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;

/** Keeps one producer name under load, and replaces its instance when that dies or is fenced. */
final class ProducerDriver {
  /** Keeps what queues up during a stall small enough for one entry in a scaled WAL file. */
  private static final int BYTES_PER_SECOND = 8 << 10;

  static final int MAX_SESSION_TIMEOUT_MILLIS = 2000;

  private final Sampler sampler;
  private final StreamHistory stream;
  private final String producerName;
  private final boolean usesCursor;
  private final boolean usesTags;
  private final ProducerOptions options;
  private final long meanIntervalNanos;
  private final int maxRecordCount;
  private RecordingProducer instance;
  private SimulatedEventLoop eventLoop;

  ProducerDriver(
      Sampler sampler,
      StreamHistory stream,
      String producerName,
      ClientHost host,
      boolean prefersContinuousSession) {
    this.sampler = sampler;
    this.stream = stream;
    this.producerName = producerName;
    usesCursor = sampler.drawBoolean(0.35);
    usesTags = sampler.drawBoolean(0.6);
    ProducerOptions drawn =
        sampler.drawBoolean(0.5)
            ? ProducerOptions.DEFAULT.withSessionTimeout(
                Duration.ofNanos(sampler.drawNanos(1000, MAX_SESSION_TIMEOUT_MILLIS)))
            : ProducerOptions.DEFAULT;
    options =
        prefersContinuousSession && drawn.getSessionTimeout().isPresent()
            ? drawn.withContinuousSession()
            : drawn;
    meanIntervalNanos = sampler.drawNanos(4, 150);
    maxRecordCount = sampler.drawElement(List.of(1, 1, 4));
    openInstance(host);
  }

  RecordingProducer getInstance() {
    return instance;
  }

  String getProducerName() {
    return producerName;
  }

  boolean hasSessionTimeout() {
    return options.getSessionTimeout().isPresent();
  }

  /** Opens a new instance on {@code host}. The previous one appends until it is fenced. */
  void openInstance(ClientHost host) {
    eventLoop = host.getEventLoop();
    instance = host.openProducer(stream, producerName, usesCursor, options);
    if (usesTags) {
      instance.enableTags();
    }
    scheduleAppend(instance, eventLoop);
  }

  /** Closes the instance, or leaves it to compete, and opens another on {@code host}. */
  void replaceInstance(ClientHost host) {
    if (sampler.drawBoolean(0.5)) {
      instance.close();
    }
    openInstance(host);
  }

  /** Opens a new instance if the current one can never append again. */
  void restoreInstance() {
    ClientHost host = instance.getHost();
    if (host.isRunning() && (eventLoop.isStopped() || hasEnded(instance))) {
      openInstance(host);
    }
  }

  private void scheduleAppend(RecordingProducer producer, SimulatedEventLoop producerLoop) {
    long delayNanos = meanIntervalNanos * sampler.drawInt(0, 200) / 100;
    producerLoop.schedule(
        delayNanos,
        () -> {
          if (hasEnded(producer)) {
            producer.close();
          } else if (!producer.isLoadStopped()) {
            if (producer.isOpen()) {
              appendWrite(producer);
            }
            scheduleAppend(producer, producerLoop);
          }
        });
  }

  private void appendWrite(RecordingProducer producer) {
    int recordCount = sampler.drawInt(1, maxRecordCount);
    int maxBytes = (int) (meanIntervalNanos * BYTES_PER_SECOND / 1_000_000_000 / recordCount);
    producer.append(recordCount, Write.MIN_RECORD_BYTES + sampler.drawInt(0, maxBytes));
  }

  private static boolean hasEnded(RecordingProducer instance) {
    Producer producer = instance.getProducer();
    return producer != null
        && (producer.getState() == Producer.State.FENCED
            || producer.getState() == Producer.State.CLOSED);
  }
}
