package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.server.process.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class MainTest {
  @Test
  void everyHelpHasAnExampleThatParses() {
    checkExample(Main.createCommandLine());
  }

  @Test
  void everyCommandButTheServersHasJsonOutput() {
    assertThat(
            getLeafCommands(Main.createCommandLine())
                .filter(command -> command.getCommandSpec().findOption("--json") == null))
        .extracting(CommandLine::getCommandName)
        .containsExactlyInAnyOrder("broker", "storage", "controller");
  }

  @Test
  void exitCodesAreDistinct() {
    assertThat(ExitCode.values()).extracting(ExitCode::getValue).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          local                                        | Missing required subcommand
          strem list                                   | Did you mean: orderbus stream
          produce orders --local DIR                   | --producer
          stream list --local DIR                      | holds no local cluster
          local stop --directory DIR                   | holds no local cluster
          stream list --local DIR --bootstrap a:1      | not both
          stream list --bootstrap localhost            | must be HOST:PORT
          stream list --local DIR --timeout 5          | with the unit ms, s, m, h or d
          consume orders --local DIR --count -1        | must not be negative
          outcome a --stream-id 1 --producer p --epoch 0 --sequence 1 | must be positive
          outcome a --producer p --epoch 1 --sequence 1 | --stream-id
          outcome a --stream-id 1 --producer p --epoch 1 --sequence 1 --count 0 | must be positive
          stream create a b/c --local DIR              | stream name must be
          stream set-retention 30d --local DIR         | NAME... DURATION
          stream set-retention a 30d 12h --force       | could be part of the duration
          cluster status --ignore s3_down --local DIR  | OBJECT_STORE_FAILING
          broker --config DIR/absent.yaml              | absent.yaml: file does not exist
          storage --config DIR                         | Is a directory
          """)
  void explainsInvalidInput(String arguments, String expectedMessage, @TempDir Path directory) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(arguments.replace("DIR", directory.toString()).split(" "));

    assertThat(errors.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(2);
  }

  private static void checkExample(CommandLine command) {
    String help = command.getUsageMessage().replace("\\\n", "");
    assertThat(help).contains("Example:");
    String example = help.split("Example:")[1].split("\\./orderbus ")[1].lines().findFirst().get();
    assertThat("orderbus " + example).startsWith(command.getCommandSpec().qualifiedName());
    Main.createCommandLine().parseArgs(example.split(" +"));
    command.getSubcommands().values().forEach(MainTest::checkExample);
  }

  private static Stream<CommandLine> getLeafCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command)
        : command.getSubcommands().values().stream().flatMap(MainTest::getLeafCommands);
  }
}
