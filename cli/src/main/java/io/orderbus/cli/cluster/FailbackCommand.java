package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.client.RecordExport;
import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.server.process.ExitCode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "failback",
    description = {
      "Export the records that a fenced old primary alone has, discard them, and make it the standby.",
      "Give only the old primary's addresses. It needs the right to read every stream."
    },
    footer =
        "%nExample:%n  ./orderbus cluster failback --export lost.jsonl --force --bootstrap 10.0.1.2:7100")
final class FailbackCommand implements Callable<Integer> {
  record ExportedStream(String name, int streamId, long startOffset, long recordCount) {}

  @Option(
      names = "--export",
      required = true,
      paramLabel = "FILE",
      description =
          "A new file for those records, with one JSON object in each line. The snapshots go to FILE.snapshots.")
  Path exportFile;

  @Mixin ForceOption force;
  @Mixin WaitOption wait;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    force.requireConfirmation(
        "The records that the promoted cluster lacks would be removed from this one, and remain only in "
            + exportFile
            + ".");
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      List<UnreplicatedRecords> unreplicated = admin.listUnreplicatedRecords();
      List<ExportedStream> exported = exportRecords(client, unreplicated);
      var snapshots =
          new SnapshotExport(client.getSnapshotStore(), Path.of(exportFile + ".snapshots"), output);
      int snapshotCount =
          snapshots.exportSnapshots(
              unreplicated.stream().map(UnreplicatedRecords::streamName).toList());
      Optional<String> pendingWork =
          wait.pollUntilDone(output, () -> tryFailback(admin, unreplicated), pending -> pending);
      output.printTable(exported);
      output.printText(
          pendingWork.orElse(
              "the cluster is a standby. The records from each START_OFFSET on are in "
                  + exportFile));
      if (snapshotCount > 0) {
        output.printText("its snapshots are in " + snapshots.directory());
      }
      return (pendingWork.isPresent() ? ExitCode.IN_PROGRESS : ExitCode.SUCCESS).getValue();
    }
  }

  /** The file and its name are durable before any record is discarded. */
  private List<ExportedStream> exportRecords(
      OrderbusClient client, List<UnreplicatedRecords> unreplicated) throws IOException {
    List<ExportedStream> exported = new ArrayList<>();
    try (FileChannel file =
            FileChannel.open(exportFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        FileChannel directory = FileChannel.open(exportFile.toAbsolutePath().getParent())) {
      var lines = new BufferedOutputStream(Channels.newOutputStream(file));
      for (UnreplicatedRecords records : unreplicated) {
        long recordCount =
            RecordExport.exportRecords(client, records.streamName(), records.startOffset(), lines);
        exported.add(
            new ExportedStream(
                records.streamName(), records.streamId(), records.startOffset(), recordCount));
      }
      file.force(/* metaData= */ true);
      directory.force(/* metaData= */ true);
    }
    return exported;
  }

  /** Returns what the failback waits for, if it is not complete. */
  private static Optional<String> tryFailback(Admin admin, List<UnreplicatedRecords> exported) {
    try {
      admin.failBack(exported);
      return Optional.empty();
    } catch (OrderbusException e) {
      if (e.getCode() != OrderbusException.Code.UNAVAILABLE) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
