package io.orderbus.simulation.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prints the nodes' logs with simulated time and host, if the system property {@code
 * simulation.log} names a level. {@code TRACE} adds every message but the periodic ones.
 */
final class SimulationLog extends AppenderBase<ILoggingEvent> {
  private static final Logger LOG = LoggerFactory.getLogger(SimulationLog.class);
  private static final ThreadLocal<SimulatedCluster> CLUSTER = new ThreadLocal<>();
  private static final Level LEVEL = Level.toLevel(System.getProperty("simulation.log"), Level.OFF);

  static {
    var logger = ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("io.orderbus");
    SimulationLog appender = new SimulationLog();
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(LEVEL);
  }

  private SimulationLog() {}

  /** Attributes this thread's log events to {@code cluster} from now on. */
  static void attachCluster(SimulatedCluster cluster) {
    CLUSTER.set(cluster);
    if (LEVEL.equals(Level.TRACE)) {
      cluster
          .getNetwork()
          .addObserver((_, destination, message) -> logMessage(destination, message));
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    SimulatedCluster cluster = CLUSTER.get();
    String hostName =
        cluster.getAllHosts().stream()
            .filter(host -> host.isRunning() && host.getEventLoop().isRunningTask())
            .map(Host::getName)
            .findFirst()
            .orElse("-");
    System.out.printf(
        "%10.6f %-12s %-5s %s%n",
        cluster.getTimeNanos() / 1e9, hostName, event.getLevel(), event.getFormattedMessage());
    if (event.getThrowableProxy() != null) {
      System.out.println(ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
  }

  private static void logMessage(String destination, Message message) {
    if (!(message instanceof ControllerMessage.Heartbeat
        || message instanceof ControllerMessage.ControllerPayload)) {
      LOG.trace("to {}: {}", destination, message);
    }
  }
}
