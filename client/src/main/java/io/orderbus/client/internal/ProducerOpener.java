package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SessionStart;
import io.orderbus.transport.Cancellable;

/**
 * Opens the first epoch of a producer instance, conditional on the epoch that it has just read. It
 * is a participant while that request is pending, so that a closing client can end the new epoch.
 */
final class ProducerOpener implements SessionTable.Participant {
  private final ClientContext context;
  private final Operation<Producer> operation;
  private final Route route;
  private final String producerName;
  private final ProducerOptions options;
  private Cancellable openRequest = Cancellable.NONE;
  private Cancellable closeTimer = Cancellable.NONE;

  ProducerOpener(
      ClientContext context,
      Operation<Producer> operation,
      Route route,
      String producerName,
      ProducerOptions options) {
    this.context = context;
    this.operation = operation;
    this.route = route;
    this.producerName = producerName;
    this.options = options;
  }

  void start() {
    operation.call(
        route::getBrokers,
        new Command.DescribeProducer(route.getStreamId(), producerName),
        Result.ProducerInfo.class,
        this::openEpoch);
  }

  /** Returns 0 for a producer without a session timeout. */
  static int getSessionTimeoutMillis(ProducerOptions options) {
    return options.getSessionTimeout().map(timeout -> (int) timeout.toMillis()).orElse(0);
  }

  @Override
  public void handleTick(long nowNanos) {}

  @Override
  public void handleLinkChange(BrokerLink broker) {}

  @Override
  public void beginClose() {
    long graceNanos =
        Math.min(ProducerMachine.CLOSE_GRACE_NANOS, context.getConfig().writeTimeout().toNanos());
    closeTimer = context.getEventLoop().schedule(graceNanos, this::stopWaiting);
  }

  @Override
  public void abort(String message) {
    // The operation has failed already.
  }

  private void stopWaiting() {
    openRequest.cancel();
    closeTimer.cancel();
    context.getSessions().removeParticipant(this);
  }

  private void openEpoch(Result.ProducerInfo previous) {
    if (!context.getSessions().canAddProducerSession()) {
      operation.fail(
          Code.LIMIT_EXCEEDED,
          "a client may have at most %d open producers".formatted(Limits.MAX_PRODUCER_SESSIONS));
      return;
    }
    long nonce = context.getEventLoop().getRandom().nextLong();
    context.getSessions().addParticipant(this);
    openRequest =
        operation.callDetached(
            route::getBrokers,
            new Command.OpenProducer(
                route.getStreamId(),
                producerName,
                previous.producerEpoch(),
                nonce,
                getSessionTimeoutMillis(options),
                options.hasContinuousSession()
                    ? SessionStart.CONTINUOUS
                    : SessionStart.SINGLE_EPOCH),
            this::handleOpenResult);
  }

  private void handleOpenResult(Result result) {
    stopWaiting();
    if (result instanceof Result.ProducerInfo info) {
      Producer producer =
          new ProducerMachine(context, route, producerName, options, info).getHandle();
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
