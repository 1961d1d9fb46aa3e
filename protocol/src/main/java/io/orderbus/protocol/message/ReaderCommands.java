package io.orderbus.protocol.message;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.ReaderCommand;

/** The {@link Command}s about a stream's named readers. */
public final class ReaderCommands {
  private ReaderCommands() {}

  /** Result: {@link Result.ReadersListed}. */
  @Since(4)
  @TypeId(172)
  public record ListReaders(int streamId) implements ReaderCommand {}

  /**
   * Starts a new epoch of a named reader, which fences its previous instance. Result: {@link
   * Result.ReaderClaimed}, or {@link ErrorCode#PRODUCER_FENCED} if it is at another epoch.
   *
   * @param expectedEpoch the reader's current epoch, or 0 for a new name
   * @param nonce random, and the same in each retry
   * @param generation of the stream's route
   * @param offset the position of a new name, and with {@code replacesPosition} of an existing one
   * @param startMicros the start time that belongs to {@code offset}, or 0
   * @param isFromPosition whether {@code offset} is from a position of this generation. Otherwise a
   *     new name that would start beyond a resumed offset gets {@link ErrorCode#DATA_LOST}.
   * @param listedIndex from the {@link Result.ReadersListed} that lacked a new name, or 0. The
   *     claim is fenced if the name can have been deleted since.
   */
  @Since(4)
  @TypeId(173)
  public record ClaimReader(
      int streamId,
      String readerName,
      long expectedEpoch,
      long nonce,
      int generation,
      long offset,
      boolean replacesPosition,
      @Since(6) long startMicros,
      @Since(6) boolean isFromPosition,
      @Since(6) long listedIndex,
      @Since(value = 6, fallback = "NONE") ReaderCaller caller)
      implements ReaderCommand {
    public ClaimReader {
      Limits.checkName("reader name", readerName);
      Limits.checkOffset(offset);
    }

    public ClaimReader withCaller(ReaderCaller newCaller) {
      return new ClaimReader(
          streamId,
          readerName,
          expectedEpoch,
          nonce,
          generation,
          offset,
          replacesPosition,
          startMicros,
          isFromPosition,
          listedIndex,
          newCaller);
    }
  }

  /**
   * Raises a named reader's position to {@code offset}. Result: {@link Result.Done}, or {@link
   * ErrorCode#PRODUCER_FENCED} if {@code readerEpoch} has ended.
   *
   * @param timestampMicros that of the last entry which the reader has polled, or 0
   * @param keepsStartTime whether nothing below {@code offset} has reached the reader's start time
   */
  @Since(4)
  @TypeId(174)
  public record CommitReader(
      int streamId,
      String readerName,
      long readerEpoch,
      long offset,
      long timestampMicros,
      @Since(6) boolean keepsStartTime,
      @Since(value = 6, fallback = "NONE") ReaderCaller caller)
      implements ReaderCommand {
    public CommitReader {
      Limits.checkName("reader name", readerName);
    }

    public CommitReader withCaller(ReaderCaller newCaller) {
      return new CommitReader(
          streamId, readerName, readerEpoch, offset, timestampMicros, keepsStartTime, newCaller);
    }
  }

  /**
   * Removes a named reader, if it exists. Result: {@link Result.Done}, or {@link
   * ErrorCode#PRODUCER_FENCED} if it is at another epoch than {@code readerEpoch}.
   */
  @Since(4)
  @TypeId(175)
  public record DeleteReader(
      int streamId,
      String readerName,
      long readerEpoch,
      @Since(value = 6, fallback = "NONE") ReaderCaller caller)
      implements ReaderCommand {
    public DeleteReader {
      Limits.checkName("reader name", readerName);
    }

    public DeleteReader withCaller(ReaderCaller newCaller) {
      return new DeleteReader(streamId, readerName, readerEpoch, newCaller);
    }
  }
}
