package io.orderbus.benchmark.aeron;

import static io.orderbus.benchmark.aeron.AeronSettings.formatChannel;
import static java.util.stream.Collectors.joining;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.ErrorHandler;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member: media driver, archive, consensus module and service in one process. */
public final class AeronNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(AeronNode.class);
  private static final String LOCAL_CHANNEL = "aeron:ipc?term-length=64k";

  private AeronNode() {}

  /**
   * The arguments are the member id, the members' addresses with commas, and the data directory.
   */
  public static void main(String[] arguments) throws IOException {
    AeronSettings.loadProperties();
    int memberId = Integer.parseInt(arguments[0]);
    List<String> addresses = List.of(arguments[1].split(","));
    ConsensusModule.Context consensus = launchMember(memberId, addresses, new File(arguments[2]));
    serveStatus(addresses.get(memberId), consensus);
  }

  private static ConsensusModule.Context launchMember(
      int memberId, List<String> addresses, File dataDirectory) {
    String address = addresses.get(memberId);
    // The mark files of a killed process would block its restart for 10 s.
    File memoryDirectory =
        new File(System.getProperty(AeronSettings.MEMORY_DIRECTORY_PROPERTY), "node-" + memberId);
    IoUtil.delete(memoryDirectory, false);
    String driverDirectory = new File(memoryDirectory, "driver").getPath();
    File clusterDirectory = new File(dataDirectory, "cluster");
    ErrorHandler errorHandler = error -> LOGGER.warn("Aeron reported an error", error);
    AeronArchive.Context archiveClient =
        new AeronArchive.Context()
            .controlRequestChannel(LOCAL_CHANNEL)
            .controlResponseChannel(LOCAL_CHANNEL);
    ConsensusModule.Context consensus =
        new ConsensusModule.Context()
            .clusterMemberId(memberId)
            .clusterMembers(formatMembers(addresses))
            .clusterDir(clusterDirectory)
            .markFileDir(memoryDirectory)
            .replicationChannel(formatChannel(address, 0))
            .archiveContext(archiveClient.clone())
            .random(createNominationOrder(memberId, addresses.size()))
            .errorHandler(errorHandler);
    ClusteredMediaDriver.launch(
        new MediaDriver.Context().aeronDirectoryName(driverDirectory).errorHandler(errorHandler),
        new Archive.Context()
            .archiveDir(new File(dataDirectory, "archive"))
            .markFileDir(memoryDirectory)
            .controlChannel(formatChannel(address, AeronSettings.ARCHIVE_PORT))
            .localControlChannel(LOCAL_CHANNEL)
            .replicationChannel(formatChannel(address, 0))
            .archiveClientContext(
                new AeronArchive.Context().controlResponseChannel(formatChannel(address, 0)))
            .errorHandler(errorHandler),
        consensus);
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(driverDirectory)
            .clusterDir(clusterDirectory)
            .markFileDir(memoryDirectory)
            .archiveContext(archiveClient.clone())
            .clusteredService(new SequencerService())
            .errorHandler(errorHandler));
    return consensus;
  }

  /**
   * Replaces the random delay before a nomination, so that the first leader is in zone a, beside
   * the matcher of stream 0. Unlike an appointed leader, it can be replaced.
   */
  private static Random createNominationOrder(int memberId, int memberCount) {
    return new Random() {
      @Override
      public double nextDouble() {
        return (double) memberId / memberCount;
      }
    };
  }

  private static String formatMembers(List<String> addresses) {
    return IntStream.range(0, addresses.size())
        .mapToObj(
            id ->
                Stream.of(
                        AeronSettings.INGRESS_PORT,
                        AeronSettings.CONSENSUS_PORT,
                        AeronSettings.LOG_PORT,
                        AeronSettings.CATCHUP_PORT,
                        AeronSettings.ARCHIVE_PORT)
                    .map(port -> addresses.get(id) + ":" + port)
                    .collect(joining(",", id + ",", "")))
        .collect(joining("|"));
  }

  private static void serveStatus(String address, ConsensusModule.Context consensus)
      throws IOException {
    try (ServerSocket server =
        new ServerSocket(AeronSettings.STATUS_PORT, 0, InetAddress.getByName(address))) {
      while (true) {
        Socket socket = server.accept();
        try (socket) {
          if (ElectionState.get(consensus.electionStateCounter()) == ElectionState.CLOSED) {
            boolean isLeader =
                Cluster.Role.get(consensus.clusterNodeRoleCounter()) == Cluster.Role.LEADER;
            new NodeStatus(isLeader, consensus.commitPositionCounter().id()).writeTo(socket);
          }
        } catch (IOException e) {
          LOGGER.warn("Cannot answer a status query", e);
        }
      }
    }
  }
}
