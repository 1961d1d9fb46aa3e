package io.orderbus.storage.spill;

import io.orderbus.storage.file.Catalog;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Supplies generations that the durable manifest covers. So a start can tell a spill file that a
 * crash has left from one that an older copy of the manifest omits.
 */
final class GenerationReserve {
  private final Catalog catalog;
  private OptionalLong reserved = OptionalLong.empty();

  GenerationReserve(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Passes a generation to {@code callback}, and reserves one so that the next call need not wait.
   */
  void takeGeneration(LongConsumer callback) {
    reserved.ifPresentOrElse(callback, () -> allocateDurably(callback));
    dropReservation();
    allocateDurably(generation -> reserved = OptionalLong.of(generation));
  }

  /** Makes the next generation newer than any copy of the manifest that exists now. */
  void dropReservation() {
    reserved = OptionalLong.empty();
  }

  private void allocateDurably(LongConsumer callback) {
    long generation = catalog.allocateGeneration();
    catalog.runWhenDurable(() -> callback.accept(generation));
  }
}
