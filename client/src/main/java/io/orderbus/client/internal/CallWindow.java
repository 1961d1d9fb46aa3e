package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the unanswered requests on one link. Otherwise thousands of them would time out in the
 * broker's queue, and their repetitions would keep it full.
 *
 * <p>The newest waiting request goes first. In an overload, the oldest is about to be cancelled.
 */
final class CallWindow {
  static final int MAX_SENT_COUNT = 256;

  private final Link link;
  private final Deque<Call> waitingCalls = new ArrayDeque<>();
  private int sentCount;

  CallWindow(Link link) {
    this.link = link;
  }

  /** Like {@link Link#call}. The timeout starts when the request is sent. */
  Cancellable call(Command command, long timeoutNanos, Consumer<Result> callback) {
    while (!waitingCalls.isEmpty() && waitingCalls.getFirst().ended) {
      waitingCalls.removeFirst();
    }
    Call call = new Call(command, timeoutNanos, callback);
    waitingCalls.addLast(call);
    sendWaitingCalls();
    return call;
  }

  private void sendWaitingCalls() {
    while (sentCount < MAX_SENT_COUNT && !waitingCalls.isEmpty()) {
      Call call = waitingCalls.removeLast();
      if (!call.ended) {
        sentCount++;
        call.sent = link.call(call.command, call.timeoutNanos, call::handleResult);
      }
    }
  }

  private final class Call implements Cancellable {
    final Command command;
    final long timeoutNanos;
    final Consumer<Result> callback;
    @Nullable Cancellable sent;
    boolean ended;

    Call(Command command, long timeoutNanos, Consumer<Result> callback) {
      this.command = command;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
    }

    @Override
    public void cancel() {
      if (!ended && sent != null) {
        sent.cancel();
        sentCount--;
        sendWaitingCalls();
      }
      ended = true;
    }

    void handleResult(Result result) {
      ended = true;
      sentCount--;
      sendWaitingCalls();
      callback.accept(result);
    }
  }
}
