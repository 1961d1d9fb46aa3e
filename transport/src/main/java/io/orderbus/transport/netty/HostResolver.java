package io.orderbus.transport.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.orderbus.protocol.Address;
import io.orderbus.transport.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Resolves host names outside the event loop, on daemon threads that exit when they are idle. Of a
 * name's IP addresses, it selects the first that has not failed, or else the one that failed
 * earliest. So repeated dials try all of them, in whatever order DNS lists them. Each address has
 * at most one lookup, on a thread of its own, so a hung one delays no other. While the lookups of a
 * name fail or hang, its last addresses are used.
 */
final class HostResolver {
  private static final int MAX_QUEUED_LOOKUPS = 65_536;
  private static final int MAX_FAILED_ADDRESSES = 1024;

  /** How long a dial waits for the lookup of a name that has resolved before. */
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop eventLoop;
  private final Function<Address, List<InetSocketAddress>> nameService;
  private final ThreadPoolExecutor executor;

  /** The dials that wait for each running lookup. Only the event loop uses it. */
  private final Map<Address, Queue<Consumer<List<InetSocketAddress>>>> callbacksByAddress =
      new HashMap<>();

  /** The result of each address's last successful lookup. Only the event loop uses it. */
  private final Map<Address, List<InetSocketAddress>> lastResults = new HashMap<>();

  /** In the order of their latest failure. Only the event loop uses it. */
  private final List<InetSocketAddress> failedAddresses = new ArrayList<>();

  HostResolver(String threadName, EventLoop eventLoop) {
    this(threadName, eventLoop, HostResolver::lookUpAddresses);
  }

  HostResolver(
      String threadName,
      EventLoop eventLoop,
      Function<Address, List<InetSocketAddress>> nameService) {
    this.nameService = nameService;
    this.eventLoop = eventLoop;
    this.executor =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory(threadName, /* daemon= */ true));
  }

  /**
   * Passes the result, which is unresolved if no lookup has succeeded, to {@code callback} in a
   * later task of the loop. A lookup can hang or be discarded, so the caller needs a timeout.
   */
  void resolve(Address address, Consumer<InetSocketAddress> callback) {
    startLookup(address, candidates -> callback.accept(selectAddress(candidates)));
  }

  /** See {@link io.orderbus.transport.Network#listAddresses}. */
  void listAddresses(Address address, Consumer<List<Address>> callback) {
    startLookup(
        address,
        candidates ->
            callback.accept(
                candidates.stream()
                    .filter(candidate -> !candidate.isUnresolved())
                    .map(InetSocketAddress::getAddress)
                    .filter(host -> host.getClass() == candidates.get(0).getAddress().getClass())
                    .map(host -> new Address(host.getHostAddress(), address.port()))
                    .toList()));
  }

  private void startLookup(Address address, Consumer<List<InetSocketAddress>> callback) {
    boolean isRunning = callbacksByAddress.containsKey(address);
    boolean isLiteral =
        NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host());
    Queue<Consumer<List<InetSocketAddress>>> callbacks =
        callbacksByAddress.computeIfAbsent(address, unused -> new ArrayDeque<>());
    callbacks.add(callback);
    if (callbacks.size() > MAX_QUEUED_LOOKUPS) {
      callbacks.remove();
    }
    List<InetSocketAddress> lastResult = lastResults.get(address);
    if (lastResult != null) {
      eventLoop.schedule(
          REFRESH_TIMEOUT_NANOS,
          () -> {
            if (callbacks.remove(callback)) {
              callback.accept(lastResult);
            }
          });
    }
    if (isRunning) {
      return;
    }
    Runnable lookup =
        () -> {
          List<InetSocketAddress> candidates = nameService.apply(address);
          eventLoop.execute(
              () -> {
                callbacksByAddress.remove(address);
                if (!isLiteral && !candidates.get(0).isUnresolved()) {
                  lastResults.put(address, candidates);
                }
                while (!callbacks.isEmpty()) {
                  callbacks.remove().accept(lastResults.getOrDefault(address, candidates));
                }
              });
        };
    if (isLiteral) {
      lookup.run();
    } else {
      executor.execute(lookup);
    }
  }

  /** Records that a connection to {@code address} failed to open, or reached the wrong process. */
  void recordFailure(InetSocketAddress address) {
    if (!failedAddresses.remove(address) && failedAddresses.size() == MAX_FAILED_ADDRESSES) {
      failedAddresses.remove(0);
    }
    failedAddresses.add(address);
  }

  private InetSocketAddress selectAddress(List<InetSocketAddress> candidates) {
    return Collections.min(candidates, Comparator.comparingInt(failedAddresses::indexOf));
  }

  private static List<InetSocketAddress> lookUpAddresses(Address address) {
    try {
      return Stream.of(InetAddress.getAllByName(address.host()))
          .map(host -> new InetSocketAddress(host, address.port()))
          .toList();
    } catch (UnknownHostException e) {
      return List.of(InetSocketAddress.createUnresolved(address.host(), address.port()));
    }
  }
}
