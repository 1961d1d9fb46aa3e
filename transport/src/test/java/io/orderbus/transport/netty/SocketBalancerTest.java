package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SocketBalancerTest {
  private static final int THREAD_COUNT = 3;

  @Test
  void keepsSocketsOfLightLoadOnEventLoop() {
    assertThat(settle(new int[4], 90, 90, 90, 90)).containsOnly(0);
  }

  @Test
  void spreadsBusySocketsAndKeepsQuietOnesOnEventLoop() {
    int[] indexes = settle(new int[6], 340, 340, 340, 340, 10, 1);

    assertThat(Arrays.copyOf(indexes, 4)).containsExactlyInAnyOrder(1, 1, 2, 2);
    assertThat(indexes).endsWith(0, 0);
  }

  @Test
  void usesOnlyAsManyThreadsAsTheLoadNeeds() {
    assertThat(settle(new int[3], 150, 150, 150)).containsExactlyInAnyOrder(0, 0, 1);
  }

  @Test
  void movesNothingWhileLoadVariesAroundThreshold() {
    int[] indexes = settle(new int[3], 150, 150, 150);

    assertThat(settle(indexes, 110, 110, 110)).isEqualTo(indexes);
  }

  @Test
  void returnsSocketsWhenLoadFalls() {
    assertThat(settle(new int[] {1, 2, 1}, 50, 50, 50)).containsOnly(0);
  }

  @Test
  void returnsIdleSocketToBusyEventLoop() {
    assertThat(settle(new int[] {1, 2, 1}, 900, 900, 0)).containsExactly(1, 2, 0);
  }

  /** Returns the thread indexes once the balancer no longer changes them. */
  private static int[] settle(int[] initialIndexes, double... megabytesPerSecond) {
    int[] indexes = initialIndexes;
    for (int round = 0; round < 20; round++) {
      int[] previous = indexes;
      List<SocketPlacement.Load> loads =
          IntStream.range(0, previous.length)
              .mapToObj(
                  socket ->
                      new SocketPlacement.Load(previous[socket], megabytesPerSecond[socket] * 1e6))
              .toList();
      indexes = new SocketBalancer().assignThreads(loads, THREAD_COUNT);
      if (Arrays.equals(indexes, previous)) {
        return indexes;
      }
    }
    throw new AssertionError("the sockets keep moving: indexes=" + Arrays.toString(indexes));
  }
}
