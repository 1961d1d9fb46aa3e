package io.orderbus.broker.session;

import io.orderbus.protocol.message.ClientMessage.AppendQuota;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.transport.EventLoop;
import java.util.function.Consumer;

/** The quota of one client name, and what is left of it. It outlives the name's connections. */
final class QuotaAccount {
  private final QuotaBucket appends;
  private final QuotaBucket replays;
  private ClientQuota quota;

  /** {@code onUse} runs when either bucket is charged, or gets a waiter. */
  QuotaAccount(EventLoop eventLoop, ClientQuota quota, Consumer<QuotaAccount> onUse) {
    this.appends = new QuotaBucket(eventLoop, () -> onUse.accept(this));
    this.replays = new QuotaBucket(eventLoop, () -> onUse.accept(this));
    this.quota = quota;
  }

  String getClientName() {
    return quota.clientName();
  }

  QuotaBucket getAppends() {
    return appends;
  }

  QuotaBucket getReplays() {
    return replays;
  }

  /** {@code hasClients} tells whether writes can have been accepted under the previous quota. */
  void setQuota(ClientQuota newQuota, boolean hasClients) {
    quota = newQuota;
    if (hasClients && appends.isAboveRate(quota.appendBytesPerSecond())) {
      appends.recordReduction();
    }
    appends.setRate(quota.appendBytesPerSecond());
    replays.setRate(quota.replayBytesPerSecond());
  }

  AppendQuota createNotice() {
    return new AppendQuota(
        quota.version(), quota.appendBytesPerSecond(), appends.getBalanceBytes());
  }
}
