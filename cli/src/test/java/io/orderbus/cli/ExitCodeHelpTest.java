package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.server.process.ExitCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ExitCodeHelpTest {
  @ParameterizedTest
  @EnumSource(ExitCode.class)
  void listsEachExitCode(ExitCode exitCode) {
    assertThat(Main.createCommandLine().getUsageMessage())
        .containsPattern("(?s)Exit codes:.*\\b" + exitCode.getValue() + " [a-z]");
  }
}
