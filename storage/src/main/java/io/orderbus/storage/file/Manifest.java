package io.orderbus.storage.file;

import java.util.List;

/**
 * The files that may hold entries. A file that is not listed holds nothing, and the target does not
 * start without a listed file.
 *
 * @param sequence incremented with every write, to identify the newer copy
 * @param runNumber counts the starts of the target, from 1
 * @param lastDamagedRun segments that were written in this run or an earlier one may have lost
 *     entries that {@link Damage} does not describe; 0 if there are none
 * @param lastGeneration the highest generation that was assigned to a file. It is durable before
 *     that file is written.
 * @param walFiles ordered by generation
 */
public record Manifest(
    long sequence,
    int runNumber,
    int lastDamagedRun,
    long lastGeneration,
    List<WalRecord> walFiles,
    List<SpillRecord> spillFiles) {

  /**
   * One use of a WAL file. It is recorded before the first write.
   *
   * @param nonce random, so that neither recycled bytes nor a record's payload can pass as a group
   * @param runNumber the only run that writes this generation
   * @param endPosition the end of the last synced group, or {@link #UNSEALED}
   */
  public record WalRecord(
      long generation, long nonce, int fileNumber, int runNumber, int sizeBytes, int endPosition) {
    public static final int UNSEALED = -1;

    public boolean isSealed() {
      return endPosition != UNSEALED;
    }

    public WalRecord withEndPosition(int newEndPosition) {
      return new WalRecord(generation, nonce, fileNumber, runNumber, sizeBytes, newEndPosition);
    }
  }

  /** A spill file. It is recorded after it is durable. */
  public record SpillRecord(long generation, long nonce, int sizeBytes, int footerPosition) {}
}
