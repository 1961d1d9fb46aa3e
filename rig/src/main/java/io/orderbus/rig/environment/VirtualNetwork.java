package io.orderbus.rig.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Hosts in a star around the sandbox's own network namespace, which routes between them.
 *
 * <p>The router has one routing table per source host. A cut is a blackhole route in that table. A
 * link with delay or loss has a netfilter rule that passes its packets to the delay line. The
 * process that owns this object runs in the router, so it reaches every connected host without
 * delay, whatever the conditions. Thread-safe.
 */
public final class VirtualNetwork {
  private static final String ROUTER_ADDRESS = "10.213.0.1";
  private static final String ROUTER_MAC_ADDRESS = "02:00:00:00:00:01";
  private static final String HOST_MAC_ADDRESS = "02:00:00:00:00:02";
  private static final int MAX_HOST_COUNT = 250;

  /** The delay line's cost is per packet, so packets are as large as on loopback. */
  private static final int MTU = 65_000;

  /** Reno, because BBR paces with a timer per connection on a kernel without the fq qdisc. */
  private static final String HOST_SETUP_SCRIPT =
      "echo reno > /proc/sys/net/ipv4/tcp_congestion_control && ip -batch -";

  /** One connection moves at most one buffer in each round trip; see docs/standby.md. */
  private static final String LARGE_BUFFER_SCRIPT =
      "echo 4096 16384 33554432 > /proc/sys/net/ipv4/tcp_wmem"
          + " && echo 4096 131072 33554432 > /proc/sys/net/ipv4/tcp_rmem";

  private record Link(Host source, Host destination) {}

  private final Path directory;
  private final DelayLine delayLine;
  private final List<Host> hosts = new ArrayList<>();
  private final Set<Host> sourcesWithTable = new HashSet<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Set<Link> delayedLinks = new LinkedHashSet<>();
  private volatile boolean hasLargeBuffers;

  /** Configures the current network namespace, which must be a sandbox's, as the router. */
  public VirtualNetwork(Path directory) {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("VirtualNetwork requires process 1 of a Sandbox");
    }
    this.directory = directory;
    writeKernelParameter("ip_forward", "1");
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
        createShellCommand(host, HOST_SETUP_SCRIPT));
    if (hasLargeBuffers) {
      enlargeHostBuffers(host);
    }
    runIpCommands(
        """
        link set %1$s up
        neighbor add %2$s lladdr %3$s dev %1$s nud permanent
        route add %2$s dev %1$s src %4$s
        """
            .formatted(getVethDevice(host), host.getAddress(), HOST_MAC_ADDRESS, ROUTER_ADDRESS));
  }

  /** Lets the TCP buffers of all hosts grow to 32 MiB, which links between regions need. */
  public synchronized void enlargeBuffers() {
    hasLargeBuffers = true;
    hosts.forEach(VirtualNetwork::enlargeHostBuffers);
  }

  private static void enlargeHostBuffers(Host host) {
    Commands.runWithInput("", createShellCommand(host, LARGE_BUFFER_SCRIPT));
  }

  private static List<String> createShellCommand(Host host, String script) {
    return List.of("nsenter", "--net=" + host.namespaceFile(), "sh", "-c", script);
  }

  /** Removes the network stack of {@code host}. Its peers get neither a FIN nor an ICMP error. */
  public void disconnectHost(Host host) {
    runIpCommands("link delete " + getVethDevice(host) + "\n");
    Commands.runCommand("umount", "--lazy", host.namespaceFile().toString());
  }

  /** Sets every link to the condition that the function returns for (source, destination). */
  public synchronized void setConditions(BiFunction<Host, Host, LinkCondition> getCondition) {
    Set<Link> previousDelayedLinks = Set.copyOf(delayedLinks);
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
    if (!delayedLinks.equals(previousDelayedLinks)) {
      replaceQueueRules();
    }
    runIpCommands(routeChanges.toString());
  }

  /** Returns the count of packets that the delay line dropped because a queue was full. */
  public synchronized long getOverflowPacketCount() {
    return delayLine.flushCommands();
  }

  /** Returns the count of delayed packets since the last call, by their time past the deadline. */
  public synchronized Map<Duration, Long> takeLatenessCounts() {
    return delayLine.takeLatenessCounts();
  }

  public int getDelayLineThreadCount() {
    return delayLine.getThreadCount();
  }

  public long getDelayLineProcessId() {
    return delayLine.getProcess().pid();
  }

  /** Returns the count of packets from {@code host} since it was connected, or 0 if it is not. */
  public long getSentPacketCount(Host host) {
    List<Long> counters = ProcFiles.readRow("/proc/net/dev", getVethDevice(host) + ":");
    return counters.isEmpty() ? 0 : counters.get(1);
  }

  /** Returns the {@code ip} commands that complete the change, or "" if there are none. */
  private String updateLink(Host source, Host destination, LinkCondition condition) {
    Link link = new Link(source, destination);
    String route = "blackhole " + destination.getAddress() + " table " + source.index() + "\n";
    if (condition.isCut()) {
      // Every packet passes the list of rules, so a source gets one only with its first cut.
      String rule =
          sourcesWithTable.add(source)
              ? "rule add iif " + getVethDevice(source) + " table " + source.index() + "\n"
              : "";
      return cutLinks.add(link) ? rule + "route add " + route : "";
    }
    delayLine.setLink(source, destination, condition);
    if (condition.equals(LinkCondition.DIRECT)) {
      delayedLinks.remove(link);
    } else {
      delayedLinks.add(link);
    }
    return cutLinks.remove(link) ? "route delete " + route : "";
  }

  /** Without {@code --noflush}, the table would be recreated, which drops the queued packets. */
  private void replaceQueueRules() {
    StringBuilder rules = new StringBuilder("*filter\n");
    hosts.forEach(host -> rules.append(":from%s - [0:0]\n".formatted(host.index())));
    rules.append("-F FORWARD\n");
    for (Host host : hosts) {
      rules.append("-A FORWARD -s %s -g from%s\n".formatted(host.getAddress(), host.index()));
    }
    for (Link link : delayedLinks) {
      rules.append(
          "-A from%s -d %s -j NFQUEUE --queue-num %s\n"
              .formatted(
                  link.source.index(),
                  link.destination.getAddress(),
                  DelayLine.getQueueNumber(link.source)));
    }
    Commands.runWithInput(rules + "COMMIT\n", List.of("iptables-restore", "--wait", "--noflush"));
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
