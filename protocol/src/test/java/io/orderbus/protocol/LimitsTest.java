package io.orderbus.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  @Test
  void acceptsNamesUpToMaximumLength() {
    String longest = "Orders-1.a_".repeat(20).substring(0, Limits.MAX_NAME_LENGTH);

    assertThat(Limits.checkName("stream name", longest)).isEqualTo(longest);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Limits.checkName("stream name", longest + "a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "-a", "a/b", "a b", "a\n", "\u00fc"})
  void rejectsInvalidNameInOneLine(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Limits.checkName("stream name", name))
        .withMessageStartingWith("stream name must be")
        .withMessageNotContaining("\n");
  }
}
