package io.orderbus.server.process;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one line per event to standard error, from a thread of its own. When standard error
 * blocks, events are dropped, so logging never stalls an event loop.
 */
public final class Logging {
  /** Threads with this prefix run the nodes of the warm-up. Their events are dropped. */
  public static final String WARM_UP_THREAD_PREFIX = "warm-up-loop";

  private static final String LEVEL_VARIABLE = "ORDERBUS_LOG_LEVEL";
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}:"
          + " %replace(%replace(%msg %ex){'\\s+$', ''}){'\\R\\s*', ' | '}%nopex%n";
  private static final int QUEUE_EVENT_COUNT = 8192;
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

  private Logging() {}

  /** Starts logging, with only errors enabled. */
  public static void configure() {
    LoggerContext context = getContext();
    context.reset();

    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(PATTERN);
    encoder.start();

    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(context);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();

    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setQueueSize(QUEUE_EVENT_COUNT);
    queue.setNeverBlock(true);
    queue.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return event.getThreadName().startsWith(WARM_UP_THREAD_PREFIX)
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        });
    queue.addAppender(console);
    queue.start();

    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.ERROR);
    setProductLevel(Level.ERROR);
  }

  /** Enables the events that an operator follows. Libraries stay at errors. */
  public static void enableServerEvents() {
    setProductLevel(Level.INFO);
  }

  /** Writes the queued events and stops logging. Returns in time even if standard error blocks. */
  public static void flush() {
    try {
      Thread.ofPlatform().daemon().start(getContext()::stop).join(FLUSH_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void setProductLevel(Level defaultLevel) {
    getContext()
        .getLogger("io.orderbus")
        .setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), defaultLevel));
  }

  private static LoggerContext getContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
