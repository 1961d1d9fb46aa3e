package io.orderbus.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import org.junit.jupiter.api.Test;

class ObjectKeyTest {
  private static final ObjectKey KEY =
      new ObjectKey("venue", 7, new LogPosition(2, 10), new LogPosition(5, 40));
  private static final ObjectKey LARGEST_KEY =
      new ObjectKey(
          "v", Integer.MAX_VALUE, KEY.start(), new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE));

  @Test
  void parsesItsText() {
    assertThat(ObjectKey.parse(KEY.toString())).contains(KEY);
    assertThat(ObjectKey.parse(LARGEST_KEY.toString())).contains(LARGEST_KEY);
  }

  @Test
  void rejectsAnyOtherCharacterAfterTheClusterId() {
    String text = KEY.toString();
    for (int index = KEY.clusterId().length(); index < text.length(); index++) {
      for (char replacement : "/-+:x\u0663".toCharArray()) {
        String changed = text.substring(0, index) + replacement + text.substring(index + 1);
        assertThat(ObjectKey.parse(changed).isPresent())
            .as(changed)
            .isEqualTo(changed.equals(text));
      }
      assertThat(ObjectKey.parse(text.substring(0, index))).isEmpty();
    }
    assertThat(ObjectKey.parse(text + "0")).isEmpty();
    assertThat(ObjectKey.parse(text.substring(KEY.clusterId().length()))).isEmpty();
    assertThat(ObjectKey.parse("other/" + text)).isEmpty();
  }

  @Test
  void rejectsNumbersOutOfRange() {
    String text = LARGEST_KEY.toString();

    assertThat(ObjectKey.parse(text.replace("2147483647", "4294967297"))).isEmpty();
    assertThat(ObjectKey.parse(text.replace("5807", "5808"))).isEmpty();
    assertThat(ObjectKey.parse(text.replace("" + Long.MAX_VALUE, "9".repeat(19)))).isEmpty();
  }
}
