package io.orderbus.cli;

import io.orderbus.server.ServerClasses;
import io.orderbus.server.process.Logging;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Loads the classes that servers use, and exits. {@code orderbus archive-classes} lists them. */
public final class ServerClassLoading {
  private ServerClassLoading() {}

  public static void main(String[] arguments) throws IOException {
    Logging.configure();
    Main.createCommandLine().parseArgs("broker", "--config", "broker.yaml");
    try {
      ServerClasses.loadClasses();
    } catch (CompletionException e) {
      // A starved machine misses the private cluster's timeouts. A partial archive is still valid.
      System.err.println(
          "orderbus: the archive will lack some classes, because the private cluster failed: "
              + e.getCause());
    }
    System.exit(0);
  }
}
