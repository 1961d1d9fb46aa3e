package io.orderbus.broker.read;

import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerPage;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.function.Consumer;

/** Reads the rows of one committed {@link ProducerPage} from the log. */
public final class PageRead implements Cancellable {
  private final ProducerPage page;
  private final Consumer<List<ProducerState>> callback;
  private final Consumer<Failure> onFailure;
  private final LogCursor cursor;

  /** Starts the read. One of the callbacks runs once, in a later task. */
  public PageRead(
      LogReader reader,
      ProducerPage page,
      Consumer<List<ProducerState>> callback,
      Consumer<Failure> onFailure) {
    this.page = page;
    this.callback = callback;
    this.onFailure = onFailure;
    this.cursor =
        reader.openCursor(
            page.position(),
            this::visitEntry,
            () -> reportFailure(ErrorCode.EXPIRED, "it has expired"),
            range -> reportFailure(ErrorCode.UNREADABLE, range.cause()));
    cursor.resumeLater();
  }

  static List<ProducerState> decodeRows(Entry entry) {
    return switch (PagingChange.CODEC.decode(entry.getBody())) {
      case PagingChange.EvictRows eviction -> eviction.rows();
      case PagingChange.CopyPage copy -> copy.rows();
      case PagingChange.LoadRow _ ->
          throw new InvariantViolationError("no producer page is at index=" + entry.getIndex());
    };
  }

  @Override
  public void cancel() {
    cursor.cancel();
  }

  private boolean visitEntry(Entry entry) {
    List<ProducerState> rows = decodeRows(entry);
    cancel();
    callback.accept(rows);
    return false;
  }

  private void reportFailure(ErrorCode code, String cause) {
    cancel();
    onFailure.accept(
        new Failure(
            code,
            "cannot read the state of evicted producers at offset %d: %s"
                .formatted(page.position().offset(), cause)));
  }
}
