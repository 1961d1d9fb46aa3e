package io.orderbus.rig.environment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SandboxExtension.class)
class MachineIT {
  private static final int SILENCE_MILLIS = 1000;

  /** A machine that runs a {@link DiskProbe}, and the test's connection to it. */
  private static final class Fixture {
    final List<Integer> unexpectedExitCodes = new CopyOnWriteArrayList<>();
    final ServerSocket listener = new ServerSocket(0);
    final Machine machine;
    final Path dataDirectory;
    Socket connection;

    Fixture(Consumer<Disk> enableFaults) throws IOException {
      Path directory = SandboxExtension.getDirectory();
      VirtualNetwork network = new VirtualNetwork(directory);
      Disk disk = new Disk(directory.resolve("probe"));
      enableFaults.accept(disk);
      dataDirectory = disk.getDataDirectory();
      Path logFile = directory.resolve("probe.log");
      machine =
          new Machine(network, network.addHost("probe"), disk, logFile, unexpectedExitCodes::add);
      machine.startProcess(
          JavaCommand.buildCommand(
              List.of(),
              DiskProbe.class,
              List.of("10.213.0.1", "" + listener.getLocalPort(), dataDirectory.toString())));
      connection = listener.accept();
    }

    void restartProbe() throws IOException {
      machine.restartProcess();
      connection = listener.accept();
    }

    void sendRequest(String request) throws IOException {
      connection.getOutputStream().write((request + "\n").getBytes(UTF_8));
    }

    Duration readReply() throws IOException {
      return Duration.ofNanos(new DataInputStream(connection.getInputStream()).readLong());
    }

    Duration writeBlock(String request) throws IOException {
      sendRequest(request);
      return readReply();
    }

    int readBlockValue(String fileName) throws IOException {
      return Files.readAllBytes(dataDirectory.resolve(fileName))[DiskProbe.BLOCK_BYTES - 1];
    }

    void assertSilence() throws IOException {
      connection.setSoTimeout(SILENCE_MILLIS);
      assertThatThrownBy(this::readReply).isInstanceOf(SocketTimeoutException.class);
      connection.setSoTimeout(0);
    }
  }

  @Test
  void killClosesConnectionsAndKeepsUnsyncedWrites() throws IOException {
    Fixture fixture = new Fixture(Disk::enablePowerLoss);
    fixture.writeBlock("buffered unsynced 1");
    fixture.machine.killProcess();
    assertThat(fixture.connection.getInputStream().read()).isEqualTo(-1);
    assertThat(fixture.machine.getLogFile()).content().doesNotContain("graceful exit");
    fixture.restartProbe();
    assertThat(fixture.readBlockValue("unsynced")).isEqualTo(1);
    assertThat(fixture.unexpectedExitCodes).isEmpty();
  }

  @Test
  void terminateRunsShutdownHooks() throws IOException {
    Fixture fixture = new Fixture(_ -> {});
    fixture.writeBlock("buffered file 1");
    fixture.machine.terminateProcess();
    await().until(() -> !fixture.machine.isRunning());
    assertThat(fixture.machine.getLogFile()).content().contains("graceful exit");
    assertThat(fixture.unexpectedExitCodes).isEmpty();
  }

  @Test
  void reportsAProcessThatExitsByItself() throws IOException {
    Fixture fixture = new Fixture(_ -> {});
    fixture.sendRequest("buffered missing/file 1");
    await().untilAsserted(() -> assertThat(fixture.unexpectedExitCodes).containsExactly(1));
  }

  @Test
  void pausedProcessAnswersOnTheSameConnectionAfterItResumes() throws IOException {
    Fixture fixture = new Fixture(_ -> {});
    fixture.machine.setPaused(true);
    fixture.machine.takeSnapshot();
    fixture.sendRequest("buffered file 1");
    fixture.assertSilence();
    fixture.machine.setPaused(false);
    assertThat(fixture.readReply()).isPositive();
  }

  @Test
  void powerLossIsSilentAndTheRestartedHostResetsOldConnections() throws IOException {
    Fixture fixture = new Fixture(_ -> {});
    fixture.machine.powerOff();
    assertThat(fixture.machine.isRunning()).isFalse();
    fixture.assertSilence();

    fixture.machine.restartProcess();
    fixture.assertSilence();
    fixture.sendRequest("buffered file 1");
    assertThatThrownBy(fixture::readReply).isInstanceOf(SocketException.class);
    fixture.connection = fixture.listener.accept();
    assertThat(fixture.writeBlock("buffered file 1")).isPositive();
  }

  @Test
  void powerLossDropsExactlyTheUnsyncedWrites() throws IOException {
    Fixture fixture = new Fixture(Disk::enablePowerLoss);
    for (int value = 1; value <= 2; value++) {
      fixture.writeBlock("direct wal " + value);
      fixture.writeBlock("fsync synced " + value);
      fixture.writeBlock("buffered synced 99");
      fixture.writeBlock("buffered unsynced 99");
      fixture.machine.powerOff();
      fixture.restartProbe();
      assertThat(fixture.readBlockValue("wal")).isEqualTo(value);
      assertThat(fixture.readBlockValue("synced")).isEqualTo(value);
      assertThat(fixture.dataDirectory.resolve("unsynced").toFile().length()).isZero();
    }
  }

  @Test
  void slowDiskDelaysEveryKindOfSyncAndNothingElse() throws IOException {
    Fixture fixture = new Fixture(Disk::enableSyncDelay);
    Duration delay = Duration.ofSeconds(2);
    fixture.machine.getDisk().setSyncDelay(delay);
    for (String method : List.of("direct", "fsync", "fdatasync")) {
      assertThat(fixture.writeBlock(method + " file 1")).as(method).isGreaterThanOrEqualTo(delay);
    }
    assertThat(fixture.writeBlock("buffered file 1")).isLessThan(delay);
    fixture.machine.getDisk().setSyncDelay(Duration.ZERO);
    assertThat(fixture.writeBlock("direct file 1")).isLessThan(delay);
  }

  @Test
  void erasedDiskIsEmpty() throws IOException {
    Fixture fixture = new Fixture(Disk::enablePowerLoss);
    fixture.writeBlock("fsync file 1");
    fixture.machine.powerOff();
    fixture.machine.eraseDisk();
    fixture.restartProbe();
    assertThat(fixture.dataDirectory).isEmptyDirectory();
  }

  @Test
  void restoredDiskHasTheContentsOfTheSnapshotInstant() throws IOException {
    Fixture fixture = new Fixture(_ -> {});
    fixture.writeBlock("direct wal 1");
    fixture.writeBlock("fsync unchanged 1");
    fixture.writeBlock("fsync deleted 1");
    // Ages the files, so that the snapshot has to detect the overwrite below.
    Polling.sleepUntil(System.nanoTime() + Duration.ofMillis(1100).toNanos());
    fixture.machine.prepareSnapshot();
    fixture.writeBlock("direct wal 2");
    Files.delete(fixture.dataDirectory.resolve("deleted"));
    fixture.machine.takeSnapshot();
    fixture.writeBlock("direct wal 3");
    fixture.writeBlock("fsync later 3");
    fixture.machine.killProcess();
    fixture.machine.restoreSnapshot();
    assertThat(fixture.dataDirectory.toFile().list()).containsExactlyInAnyOrder("wal", "unchanged");
    assertThat(fixture.readBlockValue("wal")).isEqualTo(2);
    assertThat(fixture.readBlockValue("unchanged")).isEqualTo(1);
  }
}
