package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.protocol.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore must not omit an intact object of a later format as if it were corrupt. */
class UnsupportedObjectTest {
  private final ArchiveCluster venue = new ArchiveCluster();

  @BeforeEach
  void fillBucket() {
    venue.appendObjects(venue.openProducer("gateway"), 2);
    new SnapshotCluster(venue).storeAsSuccessor("a", new byte[] {1});
    venue.appendObjects(venue.openProducer("gateway"), 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old/streams/", "old/snapshots/0000000001/manifest-"})
  void refusesChecksummedValue(String keyPrefix) {
    ByteBuffer bytes = ByteBuffer.wrap(venue.getObjects().ceilingEntry(keyPrefix).getValue());
    bytes.putInt(8, 99).putInt(0, computeChecksum(bytes.slice(4, bytes.capacity() - 4)));

    verifyRestoreIsRefused();
  }

  @Test
  void refusesLastObjectOfEntries() {
    String key = venue.listKeys().getLast().toString();
    ByteBuffer bytes = ByteBuffer.wrap(venue.getObjects().get(key));
    int checksumPosition = 12 + key.length();
    bytes
        .putShort(4, (short) 99)
        .putInt(checksumPosition, computeChecksum(bytes.slice(0, checksumPosition)));

    verifyRestoreIsRefused();
  }

  private void verifyRestoreIsRefused() {
    assertThatThrownBy(() -> venue.restoreAs("new", GapPolicy.TRUNCATE))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("version=99");
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
