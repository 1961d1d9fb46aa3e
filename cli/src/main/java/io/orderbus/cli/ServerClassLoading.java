package io.orderbus.cli;

import io.orderbus.server.ServerClasses;
import io.orderbus.server.process.Logging;
import java.io.IOException;

/** Loads the classes that servers use, and exits. {@code orderbus archive-classes} lists them. */
public final class ServerClassLoading {
  private ServerClassLoading() {}

  public static void main(String[] arguments) throws IOException {
    Logging.configure();
    Main.createCommandLine().parseArgs("broker", "--config", "broker.yaml");
    ServerClasses.loadClasses();
    System.exit(0);
  }
}
