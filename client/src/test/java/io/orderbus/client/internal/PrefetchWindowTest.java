package io.orderbus.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrefetchWindowTest {
  private static final long ROUND_TRIP_NANOS = 50_000_000;

  @Test
  void growsWhileItLimitsTheReaderAndShrinksWhenTheReaderStops() {
    PrefetchWindow window = new PrefetchWindow(0, /* otherReaderCount= */ 0);
    long consumedBytes = 0;
    int sizeBytes = window.updateSize(0, 0);
    assertThat(sizeBytes).isEqualTo(PrefetchWindow.MIN_BYTES);

    for (int roundTripCount = 1; roundTripCount <= 10; roundTripCount++) {
      consumedBytes += sizeBytes;
      sizeBytes = window.updateSize(consumedBytes, roundTripCount * ROUND_TRIP_NANOS);
    }

    assertThat(sizeBytes).isEqualTo(PrefetchWindow.MAX_BYTES);
    assertThat(window.updateSize(consumedBytes, 12 * ROUND_TRIP_NANOS))
        .isEqualTo(PrefetchWindow.MIN_BYTES);
  }
}
