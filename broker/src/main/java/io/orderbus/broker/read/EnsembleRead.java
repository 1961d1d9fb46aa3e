package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.transport.Cancellable;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Sends a read to one target after another, until one returns entries. */
final class EnsembleRead implements Cancellable {
  private final Iterator<Target> sources;
  private final ReadEntries request;
  private final Consumer<ByteBuf> onEntries;
  private final Runnable onFailure;
  private Cancellable pending;

  /**
   * Starts the read. One of the callbacks runs in a later task.
   *
   * @param sources not empty
   * @param onEntries gets a buffer that is valid during the call
   */
  EnsembleRead(
      List<Target> sources, ReadEntries request, Consumer<ByteBuf> onEntries, Runnable onFailure) {
    this.sources = sources.iterator();
    this.request = request;
    this.onEntries = onEntries;
    this.onFailure = onFailure;
    this.pending = SegmentReader.read(this.sources.next(), request, this::handleResult);
  }

  @Override
  public void cancel() {
    pending.cancel();
  }

  private void handleResult(Result result) {
    if (result instanceof EntriesRead(ByteBuf entries)) {
      onEntries.accept(entries);
    } else if (sources.hasNext()) {
      pending = SegmentReader.read(sources.next(), request, this::handleResult);
    } else {
      onFailure.run();
    }
  }
}
