package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.StreamDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Shows the {@link OriginCopies} of one stream under their original keys. */
record OriginCopyBucket(Bucket bucket, OriginCopies copies) implements Bucket {
  OriginCopyBucket(Bucket bucket, StreamDescriptor stream) {
    this(bucket, OriginCopies.of(stream.clusterId(), stream.streamId(), stream.origins()));
  }

  @Override
  public Page listPage(String prefix, String startAfter) {
    List<String> directories = copies.listDirectories(prefix);
    return OriginCopies.mergePages(
        directories,
        directories.stream()
            .map(directory -> bucket.listPage(directory + prefix, directory + startAfter))
            .toList());
  }

  @Override
  public <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
    List<RuntimeException> failures = new ArrayList<>();
    for (String directory : copies.listDirectories(object.key())) {
      try {
        return bucket.readObject(
            new Summary(directory + object.key(), object.sizeBytes(), object.isArchived()),
            decoder);
      } catch (RuntimeException e) {
        if (!ObjectStore.isObjectFailure(e)) {
          throw e;
        }
        failures.add(e);
      }
    }
    throw failures.stream().reduce(OriginCopies::selectFailure).orElseThrow();
  }

  @Override
  public void writeObject(String key, ByteBuf content) {
    bucket.writeObject(key, content);
  }
}
