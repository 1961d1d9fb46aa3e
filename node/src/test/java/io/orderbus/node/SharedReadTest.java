package io.orderbus.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedReadTest {
  private final List<Consumer<String>> reads = new ArrayList<>();
  private final List<String> results = new ArrayList<>();
  private final SharedRead<String> read = new SharedRead<>(reads::add, "failure"::equals);

  @Test
  void givesLaterCallersOneReadThatStartsAfterTheirCalls() {
    IntStream.range(0, 3).forEach(_ -> read.readValue(results::add));
    assertThat(reads).hasSize(1);

    reads.getFirst().accept("old");
    reads.getLast().accept("new");

    assertThat(reads).hasSize(2);
    assertThat(results).containsExactly("old", "new", "new");
  }

  @Test
  void failsWaitingCallersWithReadInFlight() {
    IntStream.range(0, 2).forEach(_ -> read.readValue(results::add));

    reads.getFirst().accept("failure");

    assertThat(reads).hasSize(1);
    assertThat(results).containsExactly("failure", "failure");
  }
}
