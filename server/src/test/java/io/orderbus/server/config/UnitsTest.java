package io.orderbus.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({
    "2GiB, 2147483648",
    "2Gi, 2147483648",
    "2gib, 2147483648",
    "2g, 2147483648",
    "2GB, 2000000000",
    "2\u00a0gb, 2000000000",
    "512M, 536870912",
    ".5 KiB, 512",
    "100 bytes, 100"
  })
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Units.parseBytes(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({
    "200MS, PT0.2S, 200ms",
    "1.5 sec, PT1.5S, 1500ms",
    "5 MIN, PT5M, 5m",
    "1h30m, PT90M, 90m",
    "1d 12H, PT36H, 36h",
    "30 Days, P30D, 30d"
  })
  void parsesAndFormatsDurations(String text, Duration expected, String expectedText) {
    assertThat(Units.parseDuration(text)).isEqualTo(expected);
    assertThat(Units.formatDuration(expected)).isEqualTo(expectedText);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "200", "m", "-1m", "1,5m", "1,000m", "1 000m", "1.2.3m", "1m30", "1e3m", "1y"})
  void refusesOtherText(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("with the unit ms,");
    assertThatThrownBy(() -> Units.parseBytes(text)).hasMessageContaining("with the unit B,");
  }

  @ParameterizedTest
  @ValueSource(strings = {"6M", "6 M", "1M15d"})
  void refusesAUnitThatMayMeanMonths(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("ambiguous");
  }

  @Test
  void formatsADurationWhoseNanosecondsOverflow() {
    assertThat(Units.formatDuration(Duration.ofMillis(Long.MAX_VALUE)))
        .isEqualTo(Long.MAX_VALUE + "ms");
  }
}
