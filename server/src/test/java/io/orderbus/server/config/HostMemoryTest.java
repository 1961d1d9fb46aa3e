package io.orderbus.server.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class HostMemoryTest {
  private static final long MEBIBYTE = 1 << 20;

  private final HostMemory memory =
      new HostMemory(512 * MEBIBYTE, 600 * MEBIBYTE, /* usesWarmUp= */ true);

  @Test
  void refusesLimitThatHoldsTheBuffersButNotTheHeap() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> memory.checkLimit("broker-a", 1280 * MEBIBYTE))
        .withMessageContainingAll("broker-a needs 2008MiB", "heap 512", "has 1280MiB");
  }

  @Test
  void acceptsTheSizeThatItReports() {
    assertThatCode(() -> memory.checkLimit("broker-a", 2008 * MEBIBYTE)).doesNotThrowAnyException();
  }

  @Test
  void readsTheLimitOfThisProcess() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HostMemory.checkProcess("broker-a", 1L << 50, /* usesWarmUp= */ false));
  }
}
