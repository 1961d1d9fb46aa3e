package io.orderbus.broker.read;

import io.orderbus.broker.log.ProducerTable;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.transport.Cancellable;
import java.util.function.Consumer;

/** Reads the producer table of the first retained checkpoint. It calls back in a later task. */
public final class RetainedTableRead implements Cancellable {
  private final LogReader reader;
  private final Consumer<ProducerTable> callback;
  private final Consumer<UnreadableRange> onUnreadable;
  private Cancellable cursor = Cancellable.NONE;

  public RetainedTableRead(
      LogReader reader, Consumer<ProducerTable> callback, Consumer<UnreadableRange> onUnreadable) {
    this.reader = reader;
    this.callback = callback;
    this.onUnreadable = onUnreadable;
    startRead();
  }

  @Override
  public void cancel() {
    cursor.cancel();
  }

  private void startRead() {
    cursor.cancel();
    LogCursor opened =
        reader.openCursor(
            reader.getRetainedStart(),
            this::visitEntry,
            this::startRead,
            range -> {
              cursor.cancel();
              onUnreadable.accept(range);
            });
    cursor = opened;
    opened.resumeLater();
  }

  private boolean visitEntry(Entry entry) {
    if (entry.getType() != EntryType.CHECKPOINT) {
      return true;
    }
    var table = new ProducerTable(Checkpoint.decodeEntry(entry));
    cursor.cancel();
    callback.accept(table);
    return false;
  }
}
