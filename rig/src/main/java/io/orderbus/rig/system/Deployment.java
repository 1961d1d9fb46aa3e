package io.orderbus.rig.system;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * What the rig provides to the servers of one run.
 *
 * @param memoryDirectory a tmpfs that is freed after the run
 * @param objectStoreEndpoint takes path-style requests with any credentials
 * @param walCapacityBytes the most that the WALs of one zone may hold together
 */
public record Deployment(
    List<Server> servers,
    Path configurationDirectory,
    Path memoryDirectory,
    URI objectStoreEndpoint,
    String bucketName,
    long walCapacityBytes) {

  /** A planned server on its own host, where every port is free. */
  public record Server(ServerPlan plan, String address, Path dataDirectory) {}

  public Deployment withServers(List<Server> newServers, URI newEndpoint) {
    return new Deployment(
        newServers,
        configurationDirectory,
        memoryDirectory,
        newEndpoint,
        bucketName,
        walCapacityBytes);
  }

  public List<Server> getServers(ServerPlan.Kind kind) {
    return servers.stream().filter(server -> server.plan().kind() == kind).toList();
  }
}
