package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A script must be able to tell an existing stream from each other refusal. */
class ExitCodeTest {
  @ParameterizedTest
  @CsvSource({"STREAM_EXISTS,3", "PERMISSION_DENIED,8", "LIMIT_EXCEEDED,15"})
  void givesEachRefusalOfStreamCreateItsOwnCode(ErrorCode error, int expected) throws IOException {
    int exitCode =
        ScriptedBroker.runCommand(
            "stream create orders", _ -> new Result.Failure(error, "refused"));

    assertThat(exitCode).isEqualTo(expected);
  }
}
