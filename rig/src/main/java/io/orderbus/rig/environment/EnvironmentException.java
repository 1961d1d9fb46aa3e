package io.orderbus.rig.environment;

/** The environment could not be built or changed. The message is written for the user. */
public final class EnvironmentException extends RuntimeException {
  public EnvironmentException(String message) {
    super(message);
  }

  public EnvironmentException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
