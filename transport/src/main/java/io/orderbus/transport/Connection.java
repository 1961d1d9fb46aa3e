package io.orderbus.transport;

import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Declarations;
import io.orderbus.protocol.message.Message;

/** An ordered, reliable sequence of messages in each direction, until it closes. */
public interface Connection {
  /** {@link #isWritable} is false while more than this is queued. */
  int HIGH_WATERMARK_BYTES = 4 << 20;

  /** {@link #isOverflowing} is true while more than this multiple of the watermark is queued. */
  int OVERFLOW_FACTOR = 8;

  /** A connection with more than this queued is aborted. */
  int MAX_QUEUED_BYTES = 128 << 20;

  /** The start of the close reason when either end refused the other's credentials. */
  String AUTHENTICATION_FAILED = "authentication failed: ";

  /** Returns the other end. Valid once the connection has opened. */
  Identity getPeer();

  /** Returns the other end's IP address without its port, or an empty string if it is unknown. */
  default String getPeerHost() {
    return "";
  }

  /**
   * Returns the serial number of the certificate with which the other end has connected, if any.
   */
  default String getPeerSerialNumber() {
    return "";
  }

  /**
   * Returns the highest wire version that both ends support. A sender uses no message of a later
   * version. Valid once the connection has opened. The default is for two ends in one process.
   */
  default int getWireVersion() {
    return WireVersions.CURRENT.max();
  }

  /**
   * Returns whether the peer can decode {@code variant}, a message, command or result. Sending one
   * that it cannot decode closes the connection. In the simulation, sending a client a variant that
   * an older client lacks fails the test, unless the sender has called this method for it.
   */
  default boolean supports(Class<?> variant) {
    return Declarations.getVariantVersion(variant) <= getWireVersion();
  }

  /**
   * Encodes {@code message} at once, so that the caller keeps its buffers, and writes it by the end
   * of the event loop's iteration. Does nothing unless the connection is open. Never calls a
   * handler.
   */
  void send(Message message);

  /**
   * Returns whether the connection is open and its send queue is short. A sender of bulk data stops
   * when it is false, and resumes in {@link ConnectionHandler#handleWritable}.
   */
  boolean isWritable();

  /**
   * Returns whether the connection is closed, or its send queue is longer than the backlog of a
   * failover. A sender that cannot pause the source of its messages drops them while it is true.
   */
  default boolean isOverflowing() {
    return !isWritable();
  }

  /**
   * Raises the read limit of an open connection to {@link ReadLimits#PRIORITIZED_BYTES}. Each
   * iteration handles its input, and writes the resulting output, before it reads the others.
   */
  default void prioritizeInput() {}

  /**
   * Declares that the peer is in another region. Its lateness then says nothing about this cluster,
   * and so does not extend the {@link AdaptiveTimeout}.
   */
  default void markRemote() {}

  /** Returns the measurements, which are 0 unless {@link LinkMeter#isMeasured} holds. */
  default LinkMeter getMeter() {
    return new LinkMeter(/* intervalNanos= */ 0);
  }

  /** Returns how much has arrived of a message that is incomplete, or 0. */
  default int getPartialMessageBytes() {
    return 0;
  }

  /** Returns whether the open connection has received nothing for half of its idle timeout. */
  default boolean isSilent() {
    return false;
  }

  /** The same for {@code durationNanos}, which must exceed the keepalive interval. */
  default boolean isSilentFor(long durationNanos) {
    return false;
  }

  /**
   * Sets whether an outbound connection enters standby whenever this end has nothing to send. In
   * standby, the keepalive interval and the idle timeout of both ends are 100 times as long. So an
   * unused connection costs almost nothing, but may be dead although it is open.
   */
  default void setStandby(boolean standby) {}

  /** Returns whether this end is in {@linkplain #setStandby standby}. */
  default boolean isInStandby() {
    return false;
  }

  /**
   * Records that an outbound connection, open or closed, has reached the wrong process, so that the
   * next dial prefers another address of its host name.
   */
  default void recordWrongPeer() {}

  /**
   * Closes the connection, and passes {@code reason} to the other end's handler if possible. No
   * more messages are received. This end's {@code handleClose} runs later, in a task of its own.
   */
  void close(String reason);
}
