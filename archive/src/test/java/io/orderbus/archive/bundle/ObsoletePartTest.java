package io.orderbus.archive.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ObsoletePartTest {
  private static final LogPosition END = new LogPosition(10, 10);

  /** An accepted loss of metadata adds one tombstone, above the ids of all lost streams. */
  @Test
  void keepsThePartOfAStreamThatTheMetadataHasLost() {
    var metadata = new ClusterMetadata();
    var tombstone = DroppedTombstones.NONE.createTombstone(100);
    metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(tombstone), /* featureLevel= */ 4));

    assertThat(TailBundle.isObsolete(metadata, /* streamId= */ 100, END)).isTrue();
    assertThat(TailBundle.isObsolete(metadata, /* streamId= */ 5, END)).isFalse();
  }
}
