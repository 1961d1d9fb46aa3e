package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.broker.offline.Problem.Kind;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.assertj.core.api.AbstractListAssert;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Damages copies of one bucket, whose stream has five objects of ten records. */
class VerifyTest {
  private static NavigableMap<String, byte[]> intactObjects;
  private static List<ObjectKey> keys;

  private final NavigableMap<String, byte[]> objects = new TreeMap<>(intactObjects);

  @BeforeAll
  static void writeBucket() {
    ArchiveCluster venue = new ArchiveCluster();
    venue.appendObjects(venue.openProducer("gateway"), 5);
    intactObjects = venue.getObjects();
    keys = venue.listKeys();
  }

  @Test
  void describesAnIntactStream() {
    long sizeBytes = keys.stream().mapToLong(key -> objects.get(key.toString()).length).sum();

    assertThat(new MapBucket(objects).verifyCluster("old"))
        .containsExactly(new StreamReport("orders", 1, 0, 50, 5, sizeBytes, List.of()));
  }

  @Test
  void findsAFlippedBitThroughoutAnObjectAndADescriptor() {
    for (String key : List.of(keys.get(2).toString(), objects.lastKey())) {
      for (int index = 0; index < intactObjects.get(key).length; index += 3) {
        byte[] content = intactObjects.get(key).clone();
        content[index] ^= (byte) (1 << index % Byte.SIZE);
        objects.put(key, content);

        assertThat(findProblems()).anyMatch(problem -> key.equals(problem.key()));
      }
      objects.put(key, intactObjects.get(key));
    }
  }

  @Test
  void reportsEachGapWithItsOffsets() {
    List.of(0, 2, 3).forEach(index -> objects.remove(keys.get(index).toString()));

    assertProblems().containsExactly(tuple(Kind.GAP, 0L, 10L), tuple(Kind.GAP, 20L, 40L));
  }

  @Test
  void reportsAnObjectUnderAnotherKeyAndAnEmptyOne() {
    objects.put(keys.get(1).toString(), objects.get(keys.get(0).toString()));
    objects.put(keys.get(4).toString(), new byte[0]);

    assertProblems()
        .containsExactly(
            tuple(Kind.CORRUPT, 10L, 20L),
            tuple(Kind.CORRUPT, 40L, 50L),
            tuple(Kind.GAP, 10L, 20L),
            tuple(Kind.GAP, 40L, 50L));
  }

  @Test
  void reportsADataEntryWithoutRecords() {
    storeEmptyEntry(EntryType.DATA, keys.getLast().end());

    assertProblems().contains(tuple(Kind.CORRUPT, 50L, 50L));
  }

  @Test
  void reportsObjectsOfTwoDifferentLogs() {
    storeEmptyEntry(EntryType.BARRIER, new LogPosition(keys.getLast().end().index(), 77));

    assertProblems().containsExactly(tuple(Kind.CONFLICT, 50L, 77L));
  }

  @Test
  void acceptsAGapThatAnUploadFillsMeanwhile() {
    String lateKey = keys.get(3).toString();
    objects.remove(lateKey);
    MapBucket bucket =
        new MapBucket(objects) {
          @Override
          public synchronized <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
            if (object.key().equals(keys.getLast().toString())) {
              objects.put(lateKey, intactObjects.get(lateKey));
            }
            return super.readObject(object, decoder);
          }
        };

    assertThat(bucket.verifyCluster("old"))
        .extracting(StreamReport::objectCount, StreamReport::problems)
        .containsExactly(tuple(5L, List.of()));
  }

  private void storeEmptyEntry(EntryType type, LogPosition start) {
    Entry entry =
        Entry.create(
            new UnpooledByteBufAllocator(false),
            type,
            start.index(),
            start.offset(),
            0,
            0,
            Unpooled.EMPTY_BUFFER);
    ObjectKey key = new ObjectKey("old", 1, start, entry.getNextPosition());
    objects.put(key.toString(), ByteBufUtil.getBytes(ArchivedObject.encode(key, entry.bytes())));
  }

  private List<Problem> findProblems() {
    return new MapBucket(objects).verifyCluster("old").getFirst().problems();
  }

  private AbstractListAssert<?, List<? extends Tuple>, Tuple, ?> assertProblems() {
    return assertThat(findProblems())
        .extracting(Problem::kind, Problem::startOffset, Problem::endOffset);
  }
}
