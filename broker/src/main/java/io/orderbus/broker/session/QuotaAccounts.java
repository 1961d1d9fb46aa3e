package io.orderbus.broker.session;

import io.orderbus.protocol.message.ClientCommands.ChargeQuotas;
import io.orderbus.protocol.message.ClientCommands.QuotaCharge;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a broker's copies of the quotas' balances in step with those of the other brokers and of
 * the clients. An unused quota costs nothing. See journal/quotas.md.
 */
final class QuotaAccounts {
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final EventLoop eventLoop;
  private final Consumer<ChargeQuotas> broadcaster;
  private final Consumer<QuotaAccount> notifier;
  private final Map<String, QuotaAccount> accountsByName = new HashMap<>();

  /** Those that were charged since the last update, or have a waiter. */
  private final Set<QuotaAccount> activeAccounts = new LinkedHashSet<>();

  /**
   * @param broadcaster sends a command to all other brokers
   * @param notifier tells the account's clients its balance
   */
  QuotaAccounts(
      EventLoop eventLoop, Consumer<ChargeQuotas> broadcaster, Consumer<QuotaAccount> notifier) {
    this.eventLoop = eventLoop;
    this.broadcaster = broadcaster;
    this.notifier = notifier;
  }

  @Nullable QuotaAccount findAccount(String clientName) {
    return accountsByName.get(clientName);
  }

  QuotaAccount putQuota(ClientQuota quota, boolean hasClients) {
    QuotaAccount account =
        accountsByName.computeIfAbsent(
            quota.clientName(), _ -> new QuotaAccount(eventLoop, quota, this::activateAccount));
    account.setQuota(quota, hasClients);
    return account;
  }

  void applyRemoteCharges(ChargeQuotas report) {
    for (QuotaCharge charge : report.charges()) {
      QuotaAccount account = findAccount(charge.clientName());
      if (account != null) {
        account.getAppends().chargeBytes(charge.appendBytes());
        account.getReplays().chargeBytes(charge.replayBytes());
      }
    }
  }

  private void activateAccount(QuotaAccount account) {
    if (activeAccounts.add(account) && activeAccounts.size() == 1) {
      eventLoop.schedule(UPDATE_INTERVAL_NANOS, this::updateAccounts);
    }
  }

  private void updateAccounts() {
    List<QuotaAccount> accounts = List.copyOf(activeAccounts);
    activeAccounts.clear();
    List<QuotaCharge> charges = new ArrayList<>();
    for (QuotaAccount account : accounts) {
      boolean hasProducerWaiting = account.getAppends().resumeWaiters();
      boolean hasReaderWaiting = account.getReplays().resumeWaiters();
      if (hasProducerWaiting || hasReaderWaiting) {
        activateAccount(account);
      }
      long appendBytes = account.getAppends().takeUnreportedBytes();
      long replayBytes = account.getReplays().takeUnreportedBytes();
      if (appendBytes > 0 || replayBytes > 0) {
        charges.add(new QuotaCharge(account.getClientName(), appendBytes, replayBytes));
      }
      if (account.getAppends().hasLessThan(ClientQuota.BURST_NANOS / 2)) {
        notifier.accept(account);
      }
    }
    if (!charges.isEmpty()) {
      broadcaster.accept(new ChargeQuotas(charges));
    }
  }
}
