package io.orderbus.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:1, 127.0.0.1, 1",
    "' broker-a:65535\r', broker-a, 65535",
    "[::1]:7000, [::1], 7000"
  })
  void parsesHostAndPort(String text, String expectedHost, int expectedPort) {
    assertThat(Address.parse(text)).isEqualTo(new Address(expectedHost, expectedPort));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "host", "host:", ":7000", "host:0", "host:65536", "host:-1", "host:x"})
  void rejectsInvalidAddress(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parse(text))
        .withMessageStartingWith("address");
  }
}
