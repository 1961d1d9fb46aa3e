package io.orderbus.storage;

import static io.orderbus.storage.TargetFixture.FILE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemReserveTest {
  /** With small entries a WAL file is mostly padding, so each spill file is small. */
  @ParameterizedTest
  @ValueSource(ints = {10, 3000})
  void leavesTwoWalFilesOfItsFileSystemFree(int entryBytes) {
    TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
    target.disk.setCapacityBytes(25L * FILE_BYTES / 2);
    target.start();
    TestSegment segment =
        new TestSegment(1, TestSegment.create(1, 1, 0).segmentId(), 0, entryBytes);

    for (int index = 0;
        target.notices.stream().noneMatch(StoreRejected.class::isInstance);
        index++) {
      target.notices.clear();
      target.sendEntries(segment, index, index);
      target.runForMillis(10);
      assertThat(target.disk.getFreeBytes(TargetFixture.DIRECTORY))
          .isGreaterThanOrEqualTo(2L * FILE_BYTES);
    }
  }
}
