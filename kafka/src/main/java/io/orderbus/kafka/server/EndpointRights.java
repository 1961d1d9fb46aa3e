package io.orderbus.kafka.server;

import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Rights;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.PolicyCache;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rights that an endpoint enforces. The cluster does not know its endpoints, so each uses a
 * copy only for {@link RightsAdmin#LEASE}, for which every change waits. Thread-safe.
 */
public final class EndpointRights {
  private static final Logger LOG = LoggerFactory.getLogger(EndpointRights.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private record Lease(RightsTable stored, long endNanos) {}

  private final RightsAdmin admin;
  private final Supplier<AccessPolicy> filePolicy;
  private final PolicyCache policies = new PolicyCache();
  private volatile Lease lease = new Lease(RightsTable.NONE, System.nanoTime());
  private volatile String pollFailure = "";

  /** Starts a daemon thread. {@code filePolicy} is in force while the cluster stores no grants. */
  public EndpointRights(RightsAdmin admin, Supplier<AccessPolicy> filePolicy) {
    this.admin = admin;
    this.filePolicy = filePolicy;
    Thread.ofPlatform().name("rights").daemon().start(this::pollRights);
  }

  /** Waits while the lease has ended, and fails after {@link #MAX_WAIT}. */
  AccessPolicy getPolicy() throws IOException {
    Lease current = lease;
    if (current.endNanos - System.nanoTime() <= 0) {
      current = waitForLease();
    }
    return policies.getPolicy(filePolicy.get(), current.stored);
  }

  private synchronized Lease waitForLease() throws IOException {
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    while (lease.endNanos - System.nanoTime() <= 0) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new IOException("no broker confirms the clients' rights: " + pollFailure);
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        throw new InterruptedIOException("interrupted while waiting for the clients' rights");
      }
    }
    return lease;
  }

  private void pollRights() {
    try {
      for (Rights rights = null; ; Thread.sleep(POLL_INTERVAL)) {
        rights = renewLease(rights);
      }
    } catch (InterruptedException _) {
      // The process ends.
    }
  }

  /** Returns the rights of the lease, which were {@code previous}. */
  @SuppressWarnings("ReferenceEquality") // A poll without a change returns the same instance.
  private @Nullable Rights renewLease(@Nullable Rights previous) throws InterruptedException {
    long endNanos = System.nanoTime() + RightsAdmin.LEASE.toNanos();
    try {
      Rights rights = admin.pollRightsAsync().get();
      synchronized (this) {
        lease = new Lease(rights == previous ? lease.stored : toTable(rights), endNanos);
        notifyAll();
      }
      pollFailure = "";
      return rights;
    } catch (ExecutionException e) {
      if (pollFailure.isEmpty()) {
        LOG.warn("Serving no client until a broker confirms the rights: {}", e.getMessage());
      }
      pollFailure = String.valueOf(e.getMessage());
      return previous;
    }
  }

  private static RightsTable toTable(Rights rights) {
    return new RightsTable(
        new RightsTable.Grants(
            rights.changeTime().map(Instant::toEpochMilli).orElse(0L),
            /* nonce= */ 0,
            rights.clients().stream()
                .map(
                    each ->
                        new ClientGrants(
                            each.clientName(),
                            each.append(),
                            each.read(),
                            each.administer(),
                            each.monitor()))
                .toList()),
        rights.revoked().stream()
            .map(each -> new Revocation(each.clientName(), each.serialNumber()))
            .toList(),
        /* version= */ 0);
  }
}
