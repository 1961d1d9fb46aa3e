package io.orderbus.archive.identity;

import io.orderbus.archive.ObjectStore;
import java.util.Optional;

/**
 * Keeps a broker from voting in two servers behind one endpoint. A vote can also be deleted, so it
 * is repeated once a burst of listings shows that the endpoint leads to no server that has it. See
 * journal/bugs/deleted-votes-delay-offload.md.
 */
final class BrokerVote {
  /** A server that gets half of the requests misses all of them once in 4 billion bursts. */
  private static final int PROBE_COUNT = 32;

  private final String brokerId;

  /** The vote, or the claim once a listing has shown it. Empty if the broker may vote. */
  private Optional<String> evidenceKey = Optional.empty();

  /** Identifies the latest evidence, so that earlier probes do not count against it. */
  private long evidenceNumber;

  private boolean isPutPending;
  private int pendingProbeCount;
  private int missCount;

  BrokerVote(String brokerId) {
    this.brokerId = brokerId;
  }

  String getBrokerId() {
    return brokerId;
  }

  boolean isCast() {
    return isPutPending || evidenceKey.isPresent();
  }

  /** Records that a server has {@code key}, which is the vote or the claim. */
  void recordEvidence(String key) {
    evidenceKey = Optional.of(key);
    evidenceNumber++;
    missCount = 0;
  }

  void recordPutStart() {
    isPutPending = true;
  }

  void recordPutEnd() {
    isPutPending = false;
  }

  /**
   * Clears the vote after {@link #PROBE_COUNT} responses without its evidence. The listings are
   * concurrent, because a load balancer can select a server for each connection.
   */
  void probeServers(ObjectStore store) {
    if (evidenceKey.isEmpty() || isPutPending || pendingProbeCount > 0) {
      return;
    }
    String key = evidenceKey.get();
    String prefix = key.substring(0, key.length() - 1);
    long probedNumber = evidenceNumber;
    pendingProbeCount = PROBE_COUNT - missCount;
    for (int index = missCount; index < PROBE_COUNT; index++) {
      store.list(
          prefix,
          prefix,
          ObjectStore.MAX_PAGE_KEY_COUNT,
          page -> {
            pendingProbeCount--;
            if (page.objects().stream().anyMatch(object -> object.key().equals(key))) {
              recordEvidence(key);
            } else if (probedNumber == evidenceNumber && ++missCount == PROBE_COUNT) {
              evidenceKey = Optional.empty();
            }
          },
          _ -> pendingProbeCount--);
    }
  }
}
