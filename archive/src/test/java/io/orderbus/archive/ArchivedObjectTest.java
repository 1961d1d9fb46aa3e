package io.orderbus.archive;

import static io.orderbus.archive.SampleLog.getKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.MalformedDataException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ArchivedObjectTest {
  private static final SampleLog LOG = new SampleLog(10);
  private static final ObjectKey KEY = getKey(7, 2, 6);

  @Test
  void keepsTheKeyLayout() {
    String text =
        "test/0000000007/0000000000000000009-0000000000000000006"
            + "-0000000000000000003-0000000000000000002";

    assertThat(KEY).hasToString(text);
    assertThat(ObjectKey.parse(text)).contains(KEY);
    assertThat(ObjectKey.parse(text.replace('0', '9'))).isEmpty();
  }

  @Test
  void rejectsEveryFlippedBitAndEveryOtherLength() {
    byte[] content = LOG.createObject(7, 2, 6);
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] corrupt = content.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertRejected(corrupt);
    }
    for (int length = 0; length < content.length; length++) {
      assertRejected(Arrays.copyOf(content, length));
    }
    assertRejected(Arrays.copyOf(content, content.length + 1));
  }

  @Test
  void rejectsTheObjectOfAnotherStream() {
    assertRejected(LOG.createObject(8, 2, 6));
  }

  @Test
  void refusesToEncodeEntriesThatDifferFromTheKey() {
    ByteBuf[] invalidEntries = {
      LOG.createEntries(7, 2, 5),
      LOG.createEntries(7, 1, 6),
      Unpooled.wrappedBuffer(LOG.createEntries(7, 2, 3), LOG.createEntries(7, 4, 6))
    };
    for (ByteBuf entries : invalidEntries) {
      assertThatThrownBy(() -> ArchivedObject.encode(KEY, entries))
          .isInstanceOf(InvariantViolationError.class);
      entries.release();
    }
  }

  private static void assertRejected(byte[] content) {
    assertThatThrownBy(() -> ArchivedObject.decode(KEY, Unpooled.wrappedBuffer(content)))
        .isInstanceOf(MalformedDataException.class);
  }
}
