package io.orderbus.client;

import io.orderbus.protocol.Limits;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The settings of one {@link Producer}. Immutable. */
public final class ProducerOptions {
  /** No listener and no session timeout. */
  public static final ProducerOptions DEFAULT = new ProducerOptions(null, null, false, false);

  private static final Duration MIN_SESSION_TIMEOUT =
      Duration.ofMillis(Limits.MIN_SESSION_TIMEOUT_MILLIS);
  private static final Duration MAX_SESSION_TIMEOUT =
      Duration.ofMillis(Limits.MAX_SESSION_TIMEOUT_MILLIS);

  private final @Nullable AppendListener listener;
  private final @Nullable Duration sessionTimeout;
  private final boolean continuousSession;
  private final boolean applicationHeartbeats;

  private ProducerOptions(
      @Nullable AppendListener listener,
      @Nullable Duration sessionTimeout,
      boolean continuousSession,
      boolean applicationHeartbeats) {
    this.listener = listener;
    this.sessionTimeout = sessionTimeout;
    this.continuousSession = continuousSession;
    this.applicationHeartbeats = applicationHeartbeats;
  }

  /** Sets the listener to which the {@code try} appends report. */
  public ProducerOptions withListener(AppendListener listener) {
    return new ProducerOptions(listener, sessionTimeout, continuousSession, applicationHeartbeats);
  }

  /**
   * Makes the cluster end the producer's epoch, with a {@link ProducerEvent}, once it has got
   * nothing from the client for {@code sessionTimeout}. The client's thread sends heartbeats, so an
   * idle producer stays open. An instance that returns after a timeout opens a new epoch by itself.
   *
   * @throws IllegalArgumentException unless it is from 1 s to 1 day
   */
  public ProducerOptions withSessionTimeout(Duration sessionTimeout) {
    if (sessionTimeout.compareTo(MIN_SESSION_TIMEOUT) < 0
        || sessionTimeout.compareTo(MAX_SESSION_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "sessionTimeout=%s must be from 1 s to 1 day".formatted(sessionTimeout));
    }
    return new ProducerOptions(listener, sessionTimeout, continuousSession, applicationHeartbeats);
  }

  /**
   * Keeps the session when an epoch ends only to decide a write, so that a stall of the cluster is
   * no {@linkplain ProducerEvent#isSessionEnd disconnect}. Readers of release 0.3.0 cannot decode
   * this producer's events.
   *
   * @throws IllegalStateException unless {@link #withSessionTimeout} was called before
   */
  public ProducerOptions withContinuousSession() {
    checkHasSessionTimeout();
    return new ProducerOptions(listener, sessionTimeout, true, applicationHeartbeats);
  }

  /**
   * Sends heartbeats only while the application has appended or called {@link
   * Producer#confirmLiveness} within half the session timeout. So the session of a thread that
   * hangs ends too.
   *
   * @throws IllegalStateException unless {@link #withSessionTimeout} was called before
   */
  public ProducerOptions withApplicationHeartbeats() {
    checkHasSessionTimeout();
    return new ProducerOptions(listener, sessionTimeout, continuousSession, true);
  }

  public boolean hasContinuousSession() {
    return continuousSession;
  }

  public boolean hasApplicationHeartbeats() {
    return applicationHeartbeats;
  }

  public Optional<AppendListener> getListener() {
    return Optional.ofNullable(listener);
  }

  public Optional<Duration> getSessionTimeout() {
    return Optional.ofNullable(sessionTimeout);
  }

  private void checkHasSessionTimeout() {
    if (sessionTimeout == null) {
      throw new IllegalStateException(
          "this option needs a session timeout; call withSessionTimeout first");
    }
  }
}
