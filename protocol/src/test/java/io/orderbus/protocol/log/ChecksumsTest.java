package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, Checksums.MAX_COPY_BYTES, Checksums.MAX_COPY_BYTES + 1})
  void computesCrc32cOfRangeInSlice(int length) {
    byte[] content = new byte[length + 20];
    new Random(1).nextBytes(content);
    CRC32C expected = new CRC32C();
    expected.update(content, 8, length);
    ByteBuf direct = Unpooled.directBuffer().writeBytes(content);
    ByteBuf slice = direct.asReadOnly().slice(3, length + 10);

    assertThat(Checksums.computeChecksum(slice, 5, length)).isEqualTo((int) expected.getValue());
    assertThat(slice.readableBytes()).isEqualTo(length + 10);
    direct.release();
  }
}
