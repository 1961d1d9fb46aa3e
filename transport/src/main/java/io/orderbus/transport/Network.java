package io.orderbus.transport;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.WireVersions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Opens and accepts connections for one {@link Identity}.
 *
 * <p>Each end of a connection sends a keepalive when it has sent nothing else for a while, and
 * aborts the connection when it has received nothing for its idle timeout. Time during which this
 * process was paused does not count. Connecting and the handshake have the same timeout.
 */
public interface Network {
  /**
   * The longest that an open connection stays silent while its event loop runs, except in standby.
   */
  long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Starts to connect. Later, {@code handler} gets {@code handleOpen} or {@code handleClose}. Never
   * blocks, also not to resolve the host name.
   */
  Connection connect(Address address, ConnectionHandler handler);

  /**
   * Passes on the IP addresses of {@code address}'s host that have the family of its first, in a
   * later task of the loop. They are empty if the lookup has failed. A lookup can hang, and a
   * network without host names never answers.
   */
  default void listAddresses(Address address, Consumer<List<Address>> callback) {}

  /**
   * Accepts connections, and gives each to {@code handler} after its handshake.
   *
   * @throws java.io.UncheckedIOException if {@code address} cannot be bound
   */
  Cancellable listen(Address address, ConnectionHandler handler);

  /** Returns the {@linkplain AdaptiveTimeout factor} by which timeouts are extended now. */
  double getTimeoutFactor();

  /** Returns the wire versions of this node. The highest is also its highest feature level. */
  default WireVersions getWireVersions() {
    return WireVersions.CURRENT;
  }

  /** Describes each peer that was refused for its wire version within the last seconds. */
  default List<String> listVersionMismatches() {
    return List.of();
  }

  /** Returns the total size of what has left the send queues of all connections. */
  long getSentBytes();
}
