package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.io.Serial;
import java.util.function.Function;
import java.util.stream.Stream;

/** The blocking form of {@link ObjectStore}. Thread-safe. */
public interface Bucket {
  /** A request failed repeatedly, which says nothing about the bucket's contents. */
  final class UnavailableException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    UnavailableException(String request, Throwable cause) {
      super("cannot %s: %s".formatted(request, cause.getMessage()), cause);
    }
  }

  Page listPage(String prefix, String startAfter);

  /**
   * Throws {@link ObjectStore.NoSuchObjectException}, {@link ObjectStore.ArchiveTierException}, or
   * the decoder's exception for bad data.
   */
  <T> T readObject(Summary object, Function<ByteBuf, T> decoder);

  /** Stores {@code content}, and does not release it. */
  void writeObject(String key, ByteBuf content);

  /**
   * Returns the objects in key order. Loads each page after the first when it is needed. Only an
   * empty page ends them: see journal/bugs/falsely-complete-listing.md.
   */
  default Stream<Summary> listObjects(String prefix, String startAfter) {
    return Stream.iterate(
            listPage(prefix, startAfter),
            page -> !page.objects().isEmpty(),
            page -> listPage(prefix, page.objects().getLast().key()))
        .flatMap(page -> page.objects().stream());
  }
}
