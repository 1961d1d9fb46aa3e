package io.orderbus.broker.primary;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command.ReportPeerTerm;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Link.Dialing;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reports this cluster's term to the peer's brokers, one after the other, whatever the peer has
 * answered before. Older metadata can take back its answer, and a peer without a controller quorum
 * can still take appends. See spec/terms.pml.
 */
final class TermReporter {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PrimaryCluster peer;
  private final EventLoop eventLoop;

  private List<Address> addresses = List.of();
  private long peerIncarnation = Incarnation.UNKNOWN;
  private List<PrimaryLink> links = List.of();
  private int linkIndex;
  private Cancellable timer = Cancellable.NONE;

  TermReporter(PrimaryCluster peer, EventLoop eventLoop) {
    this.peer = peer;
    this.eventLoop = eventLoop;
  }

  /** Sends {@code reports} from now on, to the cluster that their term names as the peer. */
  void startReports(Supplier<ReportPeerTerm> reports) {
    long newIncarnation = reports.get().peerTerm().peerIncarnation();
    if (!addresses.equals(peer.listAddresses()) || peerIncarnation != newIncarnation) {
      addresses = peer.listAddresses();
      peerIncarnation = newIncarnation;
      links.forEach(PrimaryLink::close);
      links = peer.createSeparateLinks();
      // The peer can be gone for good.
      links.forEach(link -> link.getLink().setDialing(Dialing.SLOWLY));
      linkIndex = links.isEmpty() ? 0 : eventLoop.getRandom().nextInt(links.size());
    }
    timer.cancel();
    sendReport(reports);
  }

  private void sendReport(Supplier<ReportPeerTerm> reports) {
    for (int count = 0; count < links.size(); count++) {
      linkIndex = (linkIndex + 1) % links.size();
      Link link = links.get(linkIndex).getLink();
      if (link.isConnected()) {
        link.call(reports.get(), REPORT_INTERVAL_NANOS, _ -> {});
        break;
      }
    }
    timer = eventLoop.schedule(REPORT_INTERVAL_NANOS, () -> sendReport(reports));
  }
}
