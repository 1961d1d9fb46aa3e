package io.orderbus.client.internal;

import io.orderbus.client.AppendListener;
import io.orderbus.client.Producer;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import org.jspecify.annotations.Nullable;

/** Opens the first epoch of a producer instance, conditional on the epoch that it has just read. */
final class ProducerOpener {
  private final ClientContext context;
  private final Operation<Producer> operation;
  private final Route route;
  private final String producerName;
  private final @Nullable AppendListener listener;

  ProducerOpener(
      ClientContext context,
      Operation<Producer> operation,
      Route route,
      String producerName,
      @Nullable AppendListener listener) {
    this.context = context;
    this.operation = operation;
    this.route = route;
    this.producerName = producerName;
    this.listener = listener;
  }

  void start() {
    operation.call(
        route::getBrokers,
        new Command.DescribeProducer(route.getStreamId(), producerName),
        Result.ProducerInfo.class,
        this::openEpoch);
  }

  private void openEpoch(Result.ProducerInfo previous) {
    long nonce = context.getEventLoop().getRandom().nextLong();
    operation.call(
        route::getBrokers,
        new Command.OpenProducer(
            route.getStreamId(), producerName, previous.producerEpoch(), nonce),
        this::handleOpenResult);
  }

  private void handleOpenResult(Result result) {
    if (result instanceof Result.ProducerInfo info) {
      Producer producer =
          new ProducerMachine(context, route, producerName, listener, info).getHandle();
      if (!operation.complete(producer)) {
        producer.close();
      }
    } else if (result instanceof Result.Failure failure
        && failure.code() == ErrorCode.PRODUCER_FENCED) {
      // The epoch has changed since it was read. The operation's deadline bounds the repetition.
      start();
    } else {
      operation.fail(result);
    }
  }
}
