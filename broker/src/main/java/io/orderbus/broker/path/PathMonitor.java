package io.orderbus.broker.path;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Command.ProbeLink;
import io.orderbus.protocol.message.Command.TestPath;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The state of this broker's two paths, for its heartbeats, and its part in other brokers' tests.
 * Heartbeats are small, and pass a path that carries no stream. So the send path is also tested at
 * the start, and when the broker has lost its streams after a fault of that path.
 */
public final class PathMonitor {
  private final BrokerContext broker;
  private final Supplier<List<Link>> getRemoteLinks;
  private final Function<Link, Path.Probe> createProbe;
  private final SyncTimeouts timeouts;
  private final SendPath sendPath;
  private final ReceivePath receivePath;
  private final PathComparison sending;
  private final PathComparison receiving;

  /** When the send path was last congested, or reached no quorum. */
  private long faultNanos;

  private boolean wasOwner;
  private int requestCount;
  private boolean testingForPeer;

  /** {@code getRemoteLinks} returns the connected links to the other zones' running brokers. */
  public PathMonitor(BrokerContext broker, Network network, Supplier<List<Link>> getRemoteLinks) {
    this.broker = broker;
    this.getRemoteLinks = getRemoteLinks;
    createProbe = link -> (rate, callback) -> new LinkProbe(broker, network, link, rate, callback);
    timeouts = SyncTimeouts.of(broker.config());
    sendPath = new SendPath(broker, network, getRemoteLinks, createProbe);
    receivePath = new ReceivePath(broker, getRemoteLinks);
    sending = createComparison("send", sendPath, /* includesReceiving= */ false);
    receiving = createComparison("receive", receivePath, /* includesReceiving= */ true);
    sending.requireTest(PathComparison.MIN_BYTES_PER_SECOND);
  }

  public PathStatus getStatus() {
    return new PathStatus(
        broker.loopMonitor().isSaturated(),
        broker.loopMonitor().isBacklogged(),
        sendPath.isCongested(),
        sending.hasFailed(),
        sending.isOutperformed() || sendPath.isDegraded(),
        receiving.isOutperformed(),
        sendPath.getTotalBytesPerSecond(),
        sendPath.findLateRoutes());
  }

  public void addFollower(Connection follower) {
    receivePath.addFollower(follower);
  }

  public void removeFollower(Connection follower) {
    receivePath.removeFollower(follower);
  }

  public void handleTick(boolean isOwner) {
    double forwardedBytesPerSecond =
        getRemoteLinks.get().stream()
            .mapToDouble(link -> link.getMeter().getSendBytesPerSecond())
            .sum();
    sendPath.handleTick(forwardedBytesPerSecond + receivePath.getSendBytesPerSecond());
    receivePath.handleTick();
    if (sendPath.isCongested() || broker.targets().getMembers().isEmpty()) {
      faultNanos = broker.clock().getTimeNanos();
    }
    if (wasOwner && !isOwner && !broker.clock().hasElapsed(timeouts.failedNanos(), faultNanos)) {
      sending.requireTest(PathComparison.MIN_BYTES_PER_SECOND);
    }
    wasOwner = isOwner;
    // Padding costs less processor time than orders, so it proves nothing against a saturated loop.
    boolean mayCompare = !broker.loopMonitor().isSaturated();
    sending.handleTick(mayCompare && !sendPath.isDegraded());
    // A queue that all input shares also delays the targets' answers.
    receiving.handleTick(mayCompare && !sendPath.isCongested());
  }

  public void handleTestRequest(TestPath request, Consumer<Result> callback) {
    if (testingForPeer || broker.loopMonitor().isSaturated()) {
      callback.accept(Failure.createUnavailable("the broker cannot test its path now"));
      return;
    }
    testingForPeer = true;
    List<Path.Probe> tests =
        request.includesReceiving()
            ? List.of(sending::runTest, receiving::runTest)
            : List.of(sending::runTest);
    ProbeQuorum.start(
        tests,
        tests.size(),
        request.bytesPerSecond(),
        passed -> {
          testingForPeer = false;
          callback.accept(createResult(passed));
        });
  }

  public void handleProbeRequest(String brokerId, ProbeLink request, Consumer<Result> callback) {
    List<Path.Probe> probes =
        getRemoteLinks.get().stream()
            .filter(link -> link.getPeer().nodeId().equals(brokerId))
            .map(createProbe)
            .toList();
    ProbeQuorum.start(
        probes,
        /* requiredCount= */ 1,
        request.bytesPerSecond(),
        passed -> callback.accept(createResult(passed)));
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (sending.hasFailed()) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_SLOW,
              "cannot send %s MB/s to each target without delay, so it gets a stream only if no other broker can."
                  .formatted(sending.getRequiredBytesPerSecond() / 1_000_000),
              "Check its processor, and the bandwidth, packet loss and MTU of its network. It repeats the test by itself."));
    }
    if (receiving.isOutperformed()) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_UNREACHABLE,
              "gets less than %s MB/s from each other zone, so broker %s gets a stream only if no other can."
                  .formatted(
                      receiving.getRequiredBytesPerSecond() / 1_000_000, broker.self().nodeId()),
              "Check the bandwidth and packet loss of the network to its port. It repeats the test by itself."));
    } else if (receiving.hasSlowLink() && receivePath.isCongested()) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_UNREACHABLE,
              "gets the appends of zone %s late, although another zone's link to it is faster."
                  .formatted(String.join(" and ", receivePath.getCongestedZones())),
              "Check the bandwidth and packet loss of the network from that zone's brokers."));
    }
  }

  private PathComparison createComparison(String name, Path path, boolean includesReceiving) {
    return new PathComparison(
        name,
        path,
        (bytesPerSecond, callback) ->
            requestTest(new TestPath(bytesPerSecond, includesReceiving), callback),
        broker.clock(),
        timeouts);
  }

  /** Asks the brokers of the other zones in turn. */
  private void requestTest(TestPath request, Consumer<Boolean> callback) {
    List<Link> links = getRemoteLinks.get();
    if (links.isEmpty()) {
      callback.accept(false);
    } else {
      links
          .get(Math.floorMod(requestCount++, links.size()))
          .call(
              request,
              timeouts.failedNanos(),
              result -> callback.accept(result instanceof Result.Done));
    }
  }

  private static Result createResult(boolean passed) {
    return passed ? new Result.Done() : Failure.createUnavailable("the padding arrived too late");
  }
}
