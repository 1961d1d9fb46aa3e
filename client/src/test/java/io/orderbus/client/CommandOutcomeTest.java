package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker's denial does not cover the attempts that it has not seen. */
class CommandOutcomeTest extends SimulatedClientTestBase {
  @ParameterizedTest
  @CsvSource({
    "PERMISSION_DENIED,false,PERMISSION_DENIED",
    "UNAVAILABLE,false,UNAVAILABLE",
    "PERMISSION_DENIED,true,UNAVAILABLE"
  })
  void reportsDenialOnlyIfEveryAttemptIsDenied(
      ErrorCode firstCode, boolean dropsFirstResponse, Code expectedCode) {
    var isFirstAttempt = new AtomicBoolean(true);
    for (ScriptedBroker broker : brokers) {
      broker.adminHandler =
          command -> {
            if (command instanceof Command.DescribeCluster) {
              return new Result.ClusterDescribed(
                  "controller-a", new MetadataUpdate(0, 1, List.of(), List.of()));
            }
            boolean isFirst = isFirstAttempt.getAndSet(false);
            broker.dropsResponses = isFirst && dropsFirstResponse;
            return new Result.Failure(isFirst ? firstCode : ErrorCode.PERMISSION_DENIED, "denied");
          };
    }

    CompletableFuture<Void> drain = client.getAdmin().drainNodeAsync("broker-1");
    runForMillis(2000);

    assertThat(drain.handle((result, failure) -> failure).getNow(null))
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
