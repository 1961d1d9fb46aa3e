package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.transport.netty.NettyRuntime;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class LoopQueryTest {
  @Test
  void callersOfAStalledLoopTimeOutAndLeaveItOneTask() throws Exception {
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    AtomicInteger runCount = new AtomicInteger();
    try (NettyRuntime runtime = NettyRuntime.start("loop", stallEnd::completeExceptionally);
        ExecutorService callers = Executors.newCachedThreadPool()) {
      LoopQuery<Integer> query = LoopQuery.of(runtime.getEventLoop(), runCount::incrementAndGet);
      runtime.getEventLoop().execute(stallEnd::join);
      List<Future<Integer>> results =
          callers.invokeAll(Collections.<Callable<Integer>>nCopies(20, query::getResult));
      stallEnd.complete(null);

      assertThat(results)
          .extracting(Future::exceptionNow)
          .hasOnlyElementsOfType(UnavailableException.class);
      assertThat(runtime.invokeAndWait(runCount::get)).isEqualTo(1);
      assertThat(query.getResult()).isEqualTo(2);
    }
  }
}
