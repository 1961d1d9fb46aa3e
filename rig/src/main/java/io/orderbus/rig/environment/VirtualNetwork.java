package io.orderbus.rig.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Hosts in a star around the sandbox's own network namespace, which routes between them.
 *
 * <p>The router has one routing table per source host. A destination in that table is either a
 * blackhole (a cut) or the delay line (delay or loss); any other packet is forwarded directly and
 * never enters user space. The process that owns this object runs in the router, so it reaches
 * every connected host without delay, whatever the conditions. Thread-safe.
 */
public final class VirtualNetwork {
  private static final String ROUTER_ADDRESS = "10.213.0.1";
  private static final String ROUTER_MAC_ADDRESS = "02:00:00:00:00:01";
  private static final String HOST_MAC_ADDRESS = "02:00:00:00:00:02";
  private static final int MAX_HOST_COUNT = 250;

  /** The delay line's cost is per packet, so packets are as large as on loopback. */
  private static final int MTU = 65_000;

  private static final int TUN_QUEUE_LENGTH = 16_384;

  /** Reno, because BBR paces with a timer per connection on a kernel without the fq qdisc. */
  private static final String HOST_SETUP_SCRIPT =
      "echo reno > /proc/sys/net/ipv4/tcp_congestion_control && ip -batch -";

  private record Link(Host source, Host destination) {}

  private final Path directory;
  private final DelayLine delayLine;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Link, LinkCondition> conditions = new HashMap<>();

  /** Configures the current network namespace, which must be a sandbox's, as the router. */
  public VirtualNetwork(Path directory) {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("VirtualNetwork requires process 1 of a Sandbox");
    }
    this.directory = directory;
    writeKernelParameter("ip_forward", "1");
    // A delayed packet reenters on the TUN device, not on the route back to its source.
    writeKernelParameter("conf/all/rp_filter", "0");
    writeKernelParameter("conf/default/rp_filter", "0");
    writeKernelParameter("conf/all/accept_local", "1");
    // The default route makes a disconnected host silent instead of unreachable.
    runIpCommands(
        """
        link set lo up
        address add %s/32 dev lo
        route add blackhole default
        """
            .formatted(ROUTER_ADDRESS));
    delayLine = new DelayLine(directory);
  }

  /** Adds a connected host with direct links to all others. */
  public synchronized Host addHost(String name) {
    if (hosts.size() == MAX_HOST_COUNT) {
      throw new EnvironmentException(
          "cannot add host %s: the limit is %d hosts".formatted(name, MAX_HOST_COUNT));
    }
    Host host = new Host(name, hosts.size() + 1, directory.resolve(name + ".netns"));
    Commands.runCommand("touch", host.namespaceFile().toString());
    runIpCommands("rule add iif " + getVethDevice(host) + " table " + host.index() + "\n");
    delayLine.addDestination(host);
    runIpCommands(
        "link set %s mtu %s txqueuelen %s up\n"
            .formatted(DelayLine.getDevice(host), MTU, TUN_QUEUE_LENGTH));
    connectHost(host);
    hosts.add(host);
    return host;
  }

  /** Gives a disconnected {@code host} a new network stack, with no memory of any connection. */
  public void connectHost(Host host) {
    Commands.runCommand("unshare", "--net=" + host.namespaceFile(), "true");
    // Neighbor entries are permanent: dynamic ones count against a limit shared by all namespaces.
    Commands.runWithInput(
        """
        link set lo up
        link add eth0 address %1$s mtu %2$s type veth peer name %3$s address %4$s mtu %2$s netns 1
        link set eth0 up
        address add %5$s peer %6$s dev eth0
        neighbor add %6$s lladdr %4$s dev eth0 nud permanent
        route add default via %6$s
        """
            .formatted(
                HOST_MAC_ADDRESS,
                MTU,
                getVethDevice(host),
                ROUTER_MAC_ADDRESS,
                host.getAddress(),
                ROUTER_ADDRESS),
        List.of("nsenter", "--net=" + host.namespaceFile(), "sh", "-c", HOST_SETUP_SCRIPT));
    runIpCommands(
        """
        link set %1$s up
        neighbor add %2$s lladdr %3$s dev %1$s nud permanent
        route add %2$s dev %1$s src %4$s
        """
            .formatted(getVethDevice(host), host.getAddress(), HOST_MAC_ADDRESS, ROUTER_ADDRESS));
  }

  /** Removes the network stack of {@code host}. Its peers get neither a FIN nor an ICMP error. */
  public void disconnectHost(Host host) {
    runIpCommands("link delete " + getVethDevice(host) + "\n");
    Commands.runCommand("umount", "--lazy", host.namespaceFile().toString());
  }

  /** Sets every link to the condition that the function returns for (source, destination). */
  public synchronized void setConditions(BiFunction<Host, Host, LinkCondition> getCondition) {
    StringBuilder routeChanges = new StringBuilder();
    for (Host source : hosts) {
      for (Host destination : hosts) {
        if (!source.equals(destination)) {
          routeChanges.append(
              updateLink(source, destination, getCondition.apply(source, destination)));
        }
      }
    }
    delayLine.flushCommands();
    runIpCommands(routeChanges.toString());
  }

  /** Returns the count of packets that the delay line dropped because a queue was full. */
  public synchronized long getOverflowPacketCount() {
    return delayLine.flushCommands();
  }

  /** Returns the CPU time that the delay line has used. */
  public Duration getDelayLineCpuTime() {
    return delayLine.getProcess().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** Returns the {@code ip} command that completes the change, or "" if there is none. */
  private String updateLink(Host source, Host destination, LinkCondition condition) {
    Link link = new Link(source, destination);
    if (condition.equals(conditions.getOrDefault(link, LinkCondition.DIRECT))) {
      return "";
    }
    conditions.put(link, condition);
    String route = destination.getAddress() + " table " + source.index();
    if (condition.equals(LinkCondition.DIRECT)) {
      return "route delete " + route + "\n";
    }
    if (condition.isCut()) {
      return "route replace blackhole " + route + "\n";
    }
    delayLine.setLink(source, destination, condition);
    return "route replace " + route + " dev " + DelayLine.getDevice(destination) + "\n";
  }

  private static String getVethDevice(Host host) {
    return "veth" + host.index();
  }

  private static void runIpCommands(String commands) {
    if (!commands.isEmpty()) {
      Commands.runWithInput(commands, List.of("ip", "-batch", "-"));
    }
  }

  private static void writeKernelParameter(String name, String value) {
    Path file = Path.of("/proc/sys/net/ipv4", name);
    try {
      Files.writeString(file, value);
    } catch (IOException e) {
      throw new EnvironmentException("cannot write " + file, e);
    }
  }
}
