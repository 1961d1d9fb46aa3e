package io.orderbus.cli;

import io.orderbus.cli.bucket.AdoptBucketCommand;
import io.orderbus.cli.bucket.RestoreCommand;
import io.orderbus.cli.bucket.VerifyCommand;
import io.orderbus.cli.client.ClientCommand;
import io.orderbus.cli.client.ConsumeCommand;
import io.orderbus.cli.client.OutcomeCommand;
import io.orderbus.cli.client.ProduceCommand;
import io.orderbus.cli.client.QuotaCommand;
import io.orderbus.cli.client.ReaderCommand;
import io.orderbus.cli.client.RightsCommand;
import io.orderbus.cli.client.SnapshotCommand;
import io.orderbus.cli.client.StreamCommand;
import io.orderbus.cli.cluster.ClusterCommand;
import io.orderbus.cli.cluster.NodeCommand;
import io.orderbus.cli.console.CommandNameWriter;
import io.orderbus.cli.local.LocalCommand;
import io.orderbus.client.OrderbusException;
import io.orderbus.server.BrokerCommand;
import io.orderbus.server.ControllerCommand;
import io.orderbus.server.StorageCommand;
import io.orderbus.server.config.Units;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import io.orderbus.server.process.Logging;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code orderbus} command. */
@Command(
    name = "orderbus",
    description = "A strictly ordered, durable order bus.",
    versionProvider = Main.VersionProvider.class,
    footer = {
      "  archive-classes  Make servers start faster. Run it after installing.",
      "  kafka       Serve the streams to Kafka clients.",
      "  demo        Run the main job through a failure (source checkout only).",
      "  workload    Run a workload file on the test rig (source checkout only).",
      "%nExample:",
      "  ./orderbus local start --directory /tmp/bus",
      "  ./orderbus stream create orders --local /tmp/bus",
      "  seq 3 | ./orderbus produce orders --producer gateway-1 --local /tmp/bus",
      "  ./orderbus consume orders --from 0 --count 3 --local /tmp/bus",
      "%nExit codes: 0 success, 1 failure, 2 invalid input, 3 rejected,",
      "4 unknown outcome, 5 cluster unavailable, 6 degraded, 7 still in progress,",
      "8 permission denied, 9 idle, 10 corrupt object, 11 gap in the bucket,",
      "12 expired, 13 data lost, 14 not found, 15 limit exceeded, 16 unreadable,",
      "17 partly committed."
    })
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          LocalCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          StreamCommand.class,
          ProduceCommand.class,
          ConsumeCommand.class,
          ReaderCommand.class,
          ClientCommand.class,
          QuotaCommand.class,
          RightsCommand.class,
          OutcomeCommand.class,
          SnapshotCommand.class,
          VerifyCommand.class,
          RestoreCommand.class,
          AdoptBucketCommand.class,
          BrokerCommand.class,
          StorageCommand.class,
          ControllerCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    runAndExit(selectSubcommands(arguments), arguments);
  }

  /** Runs the one of {@code subcommands} that {@code arguments} name, and ends the process. */
  public static void runAndExit(List<Class<?>> subcommands, String[] arguments) {
    Logging.configure();
    CommandLine command = createCommandLine(subcommands);
    int exitCode = command.execute(arguments);
    command.getOut().flush();
    if (System.out.checkError()) {
      command
          .getErr()
          .println(
              "orderbus: cannot write standard output; the command itself ran, with exit code "
                  + exitCode);
      exitCode = Math.max(exitCode, ExitCode.FAILURE.getValue());
    }
    Logging.flush();
    System.exit(exitCode);
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  /** Reflection on all subcommands would take a quarter of a short command's time. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine root = new CommandLine(new Main());
    subcommands.forEach(root::addSubcommand);
    return root.setOut(CommandNameWriter.wrapWriter(root.getOut()))
        .setErr(CommandNameWriter.wrapWriter(root.getErr()))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Main::convertDuration)
        .registerConverter(URI.class, Main::convertUrl)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, _) -> reportFailure(failure, command.getErr()));
  }

  private static Duration convertDuration(String text) {
    try {
      return Units.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static URI convertUrl(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException _) {
      throw new CommandLine.TypeConversionException("expected a URL, such as https://HOST:PORT");
    }
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println("orderbus: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, errors);
    errors.println("See: ./" + command.getCommandSpec().qualifiedName() + " --help");
    return ExitCode.INVALID_INPUT.getValue();
  }

  private static int reportFailure(Exception failure, PrintWriter errors) throws Exception {
    ExitCode exitCode =
        switch (failure) {
          case CommandException e -> e.getExitCode();
          case OrderbusException e -> ExitCode.of(e);
          case IllegalArgumentException _ -> ExitCode.INVALID_INPUT;
          case IOException _, UncheckedIOException _ -> ExitCode.FAILURE;
          default -> throw failure;
        };
    errors.println("orderbus: " + CommandException.formatMessage(failure));
    return exitCode.getValue();
  }

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"orderbus " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
