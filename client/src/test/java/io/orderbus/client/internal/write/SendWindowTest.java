package io.orderbus.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SendWindowTest {
  private static final int BATCH_BYTES = 64 << 10;

  /** At twice the venue's peak, the hottest matcher appends 85 MB/s at latencies of up to 50 ms. */
  @ParameterizedTest
  @CsvSource({"0, 2097152", "20, 2097152", "85, 5100000", "1000, 8388608"})
  void followsTheCommitRateWithinItsBounds(int megabytesPerSecond, int expectedBytes) {
    var window = new SendWindow();
    window.setCommitRate(megabytesPerSecond / 1e3);

    while (window.hasCapacity()) {
      window.handleSent(BATCH_BYTES, /* endPosition= */ 0);
    }

    assertThat(window.getSentBytes()).isBetween(expectedBytes, expectedBytes + BATCH_BYTES - 1);
  }
}
