package io.orderbus.broker.owner.repair;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.read.GapFinder;
import io.orderbus.broker.read.GapFinder.Finding;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.StreamChange.ClearGapIfUnchanged;
import io.orderbus.protocol.message.StreamChange.RecordGapIfUnchanged;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.transport.Cancellable;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Records in the metadata the earliest gap that the owner's offload, repair or readers have met,
 * and clears it when its first entry is back.
 */
final class GapMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private Cancellable search = Cancellable.NONE;
  private boolean searching;
  private long checkNanos;

  GapMonitor(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.checkNanos = stream.broker().clock().getTimeNanos();
  }

  void update() {
    GapFinder finder = stream.reader().getGapFinder();
    if (searching
        || (!finder.hasFoundGap() && findRecordedGap().isEmpty())
        || !stream.timer().hasElapsed(INTERVAL_NANOS, checkNanos)) {
      return;
    }
    checkNanos = stream.broker().clock().getTimeNanos();
    Optional<Gap> earliest =
        Stream.concat(findRecordedGap().stream(), finder.takeFoundGap().stream())
            .min(Comparator.comparingLong(gap -> gap.start().offset()));
    if (earliest.isPresent()) {
      searching = true;
      search = finder.startSearch(earliest.get().start(), this::handleFinding);
    }
  }

  void cancel() {
    search.cancel();
  }

  private void handleFinding(Finding finding) {
    searching = false;
    stream.timer().requestTick();
    Optional<Gap> recorded = findRecordedGap();
    long streamVersion = stream.getMetadata().version();
    if (finding instanceof Finding.Missing(Gap gap) && !recorded.equals(Optional.of(gap))) {
      proposer.propose(new RecordGapIfUnchanged(streamVersion, gap));
    } else if (finding instanceof Finding.Present && recorded.isPresent()) {
      proposer.propose(new ClearGapIfUnchanged(streamVersion));
    }
  }

  private Optional<Gap> findRecordedGap() {
    return stream.getMetadata().findAttribute(Gap.class);
  }
}
