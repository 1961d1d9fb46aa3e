package io.orderbus.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoreLayoutTest {
  @Test
  void givesEachPinnedThreadOfABrokerItsOwnCore() {
    var layout = new CoreLayout(createSet(0, 2, 3, 4, 5), false, createSet(0, 1, 2));

    assertThat(IntStream.range(0, 3).mapToObj(layout::getIoThreadCores))
        .containsExactly(createSet(0), createSet(2), createSet(3));
    assertThat(layout.getBackgroundCores()).isEqualTo(createSet(4, 5));
  }

  @Test
  void leavesTheCoreOfAnIdleSocketThreadToTheBackground() {
    var layout = new CoreLayout(createSet(0, 2, 3, 4, 5), false, createSet(0, 1));

    assertThat(layout.getIoThreadCores(2)).isEqualTo(layout.cores());
    assertThat(layout.getBackgroundCores()).isEqualTo(createSet(3, 4, 5));
  }

  @Test
  void pinsTheSocketThreadsOfATargetFromItsLastCore() {
    var layout = new CoreLayout(createSet(1, 2, 3, 4, 5), true, createSet(0, 1, 2));

    assertThat(IntStream.range(0, 3).mapToObj(layout::getIoThreadCores))
        .containsExactly(createSet(1), createSet(5), createSet(4));
  }

  @Test
  void keepsACoreForTheBackgroundAfterTheCpusetHasShrunk() {
    var layout = new CoreLayout(createSet(0, 1, 2), false, createSet(0, 1, 2, 3, 4));

    assertThat(layout.getIoThreadCores(4)).isEqualTo(layout.cores());
    assertThat(layout.getBackgroundCores()).isEqualTo(createSet(1, 2));
  }

  @Test
  void pinsALoopWithoutLoadedSocketThreadsOnlyOnThreeCores() {
    assertThat(new CoreLayout(createSet(1, 2, 3), false, createSet(0)).getIoThreadCores(0))
        .isEqualTo(createSet(1));
    assertThat(new CoreLayout(createSet(1, 2, 3, 4), false, createSet(0)).getIoThreadCores(0))
        .isEqualTo(createSet(1, 2, 3, 4));
  }

  @Test
  void pinsTheWalWriterOnlyOnThreeCores() {
    assertThat(new CoreLayout(createSet(1, 2, 3), true, createSet(0)).getWalWriterCores())
        .isEqualTo(createSet(1));
    assertThat(new CoreLayout(createSet(1, 2, 3, 4), true, createSet(0)).getWalWriterCores())
        .isEqualTo(createSet(1, 2, 3, 4));
  }

  private static BitSet createSet(int... numbers) {
    return IntStream.of(numbers).collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
