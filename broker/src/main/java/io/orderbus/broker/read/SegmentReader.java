package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Cancellable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads entries from one member of a segment's ensemble, and checks what it returns. */
public final class SegmentReader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  private SegmentReader() {}

  /**
   * Sends {@code request} to {@code target}. The result is a {@link Failure}, or {@link
   * EntriesRead} with intact, consecutive entries that start at the requested position.
   */
  public static Cancellable read(Target target, ReadEntries request, Consumer<Result> callback) {
    return target.sendRead(request, result -> callback.accept(check(target, request, result)));
  }

  private static Result check(Target target, ReadEntries request, Result result) {
    try {
      switch (result) {
        case EntriesRead(ByteBuf entries) -> checkEntries(request, entries.duplicate());
        case Failure _ -> {}
        default -> throw MalformedDataException.createUnexpected(result);
      }
      return result;
    } catch (MalformedDataException e) {
      LOG.error("Target {} answered {} wrongly: {}", target.getId(), request, e.getMessage());
      return new Failure(ErrorCode.ENTRY_NOT_FOUND, String.valueOf(e.getMessage()));
    }
  }

  private static void checkEntries(ReadEntries request, ByteBuf entries) {
    LogPosition position = request.position();
    do {
      Entry entry = Entry.read(entries).verify();
      if (!position.isAt(entry) || entry.getIndex() > request.lastIndex()) {
        throw new MalformedDataException(
            "entry with index=%d where %s was expected".formatted(entry.getIndex(), position));
      }
      position = entry.getNextPosition();
    } while (entries.isReadable());
  }
}
