package io.orderbus.rig.distributed;

import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.objectstore.ObjectStoreServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the rig's object store by itself. */
@Command(
    name = "object-store",
    description =
        "Serve the bucket orderbus for a test. It accepts any credentials, and syncs nothing.",
    sortOptions = false,
    footer =
        "%nExample:%n  ./orderbus workload object-store --listen store-1:9000 --directory objects")
public final class ObjectStoreCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The address to bind.")
  InetSocketAddress listenAddress;

  @ArgGroup(multiplicity = "1")
  Backend backend;

  static final class Backend {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        description = "Stores the objects in DIR. Each request takes 50 to 200 ms longer.")
    @Nullable Path directory;

    @Option(
        names = "--shards",
        split = ",",
        paramLabel = "HOST:PORT",
        converter = AddressConverter.class,
        description = "Spreads the objects over these stores. Every router needs the same list.")
    List<InetSocketAddress> shards = new ArrayList<>();
  }

  @Override
  public Integer call() throws InterruptedException {
    Path directory = backend.directory;
    try (ObjectStoreServer server =
        directory == null
            ? new ObjectStoreServer(
                listenAddress,
                backend.shards.stream().map(AddressConverter::createHttpUri).toList())
            : new ObjectStoreServer(
                listenAddress, directory, Duration.ofMillis(50), Duration.ofMillis(200))) {
      System.err.println("listening on port " + server.getPort());
      Thread.currentThread().join();
      throw new AssertionError("a thread cannot outlive itself");
    } catch (IOException e) {
      throw new EnvironmentException("cannot start the object store", e);
    }
  }
}
