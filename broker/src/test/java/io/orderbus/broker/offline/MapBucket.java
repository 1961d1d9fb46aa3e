package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;

/** A {@link Bucket} on a map of contents by key. Its pages are short, so every test has several. */
public class MapBucket implements Bucket {
  private static final int PAGE_KEY_COUNT = 3;

  private final NavigableMap<String, byte[]> objects;

  public MapBucket(NavigableMap<String, byte[]> objects) {
    this.objects = objects;
  }

  public List<StreamReport> verifyCluster(String clusterId) {
    return new BucketVerifier(this, 2, Duration.ZERO).verifyCluster(clusterId, _ -> true);
  }

  @Override
  public synchronized Page listPage(String prefix, String startAfter) {
    List<Summary> matches =
        objects.tailMap(startAfter, false).entrySet().stream()
            .takeWhile(object -> object.getKey().startsWith(prefix))
            .limit(PAGE_KEY_COUNT + 1)
            .map(object -> new Summary(object.getKey(), object.getValue().length))
            .toList();
    return new Page(
        matches.stream().limit(PAGE_KEY_COUNT).toList(), matches.size() > PAGE_KEY_COUNT);
  }

  @Override
  public synchronized <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
    byte[] content = objects.get(object.key());
    if (content == null) {
      throw new NoSuchObjectException(object.key());
    }
    return decoder.apply(Unpooled.wrappedBuffer(content));
  }

  @Override
  public synchronized void writeObject(String key, ByteBuf content) {
    objects.put(key, ByteBufUtil.getBytes(content));
  }
}
