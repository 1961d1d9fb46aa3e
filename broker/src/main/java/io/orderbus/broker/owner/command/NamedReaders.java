package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.ReaderTable;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.log.ReaderChange.PutReader;
import io.orderbus.protocol.log.ReaderChange.RemoveReader;
import io.orderbus.protocol.message.Command.ReaderCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands.ClaimReader;
import io.orderbus.protocol.message.ReaderCommands.CommitReader;
import io.orderbus.protocol.message.ReaderCommands.DeleteReader;
import io.orderbus.protocol.message.ReaderCommands.ListReaders;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.ReaderStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes the commands of named readers on the owner. A client repeats a command through several
 * brokers, so a copy can arrive after later commands. Each is therefore conditional on the reader's
 * epoch, and a position only rises within an epoch.
 */
public final class NamedReaders {
  private static final int MIN_FEATURE_LEVEL = 4;

  /** From this level on, a row stores its start time and its owner. */
  private static final int EXTENDED_ROW_LEVEL = 6;

  private static final int MAX_RECENT_CHANGE_COUNT = 32;

  private final StreamContext stream;
  private final Sequencer sequencer;

  /** No reader was deleted from this index on. It is 0 before this owner's first command. */
  private long deletionEndIndex;

  /**
   * The latest settings and deletions that took effect. A copy of one can find the row of a later
   * instance, from which its client could not tell that.
   */
  private final LinkedHashMap<ReaderCommand, Result> recentChanges = new LinkedHashMap<>();

  NamedReaders(StreamContext stream, Sequencer sequencer) {
    this.stream = stream;
    this.sequencer = sequencer;
  }

  /** Returns the committed rows of {@code stream}, with their lag. */
  public static List<ReaderStatistics> collectStatistics(StreamContext stream) {
    return stream.log().getProducers().getReaders().listRows().stream()
        .map(row -> new ReaderStatistics(row, computeLag(stream, row)))
        .toList();
  }

  /**
   * Orders the effect of {@code command}. The result is true once a later barrier has committed.
   */
  Supplier<Result> orderCommand(ReaderCommand command) {
    if (deletionEndIndex == 0) {
      deletionEndIndex = sequencer.getNextPosition().index();
    }
    Result earlierResult = recentChanges.get(command);
    if (earlierResult != null) {
      return toSupplier(earlierResult);
    }
    return switch (command) {
      case ClaimReader claim -> toSupplier(orderClaim(claim));
      case CommitReader commit -> toSupplier(orderCommit(commit));
      case DeleteReader delete -> toSupplier(orderDeletion(delete));
      case ListReaders _ -> () -> listReaders(stream);
    };
  }

  static Result listReaders(StreamContext stream) {
    return new Result.ReadersListed(
        stream.getMetadata().getGeneration(),
        collectStatistics(stream),
        stream.log().getCommitIndex() + 1);
  }

  private static Supplier<Result> toSupplier(Result result) {
    return () -> result;
  }

  private ReaderTable getOrderedRows() {
    return sequencer.getProducers().getReaders();
  }

  private Result orderClaim(ClaimReader claim) {
    NamedReaderState row = getOrderedRows().findRow(claim.readerName());
    if (stream.broker().metadata().getFeatureLevel() < MIN_FEATURE_LEVEL) {
      return Failure.createLevelTooLow("named readers", MIN_FEATURE_LEVEL);
    }
    boolean isOpen = !claim.replacesPosition();
    Failure denial = ReaderOwnership.findDenial(row, claim.caller(), isOpen);
    if (denial != null) {
      return denial;
    }
    if (row != null && row.nonce() == claim.nonce()) {
      return new Result.ReaderClaimed(row);
    }
    if (claim.generation() != getGeneration()) {
      return createGenerationFailure(claim.generation());
    }
    if (claim.expectedEpoch() != (row == null ? 0 : row.readerEpoch())) {
      return createFencedFailure(claim.readerName(), row);
    }
    if (row == null && claim.listedIndex() != 0 && claim.listedIndex() < deletionEndIndex) {
      return new Failure(
          ErrorCode.PRODUCER_FENCED,
          "reader %s can have been deleted since it was listed".formatted(claim.readerName()));
    }
    Failure loss = row == null && isOpen ? findLostNameFailure(claim) : null;
    if (loss != null) {
      return loss;
    }
    if (row == null && getOrderedRows().getRowCount() >= Limits.MAX_NAMED_READERS_PER_STREAM) {
      return new Failure(
          ErrorCode.LIMIT_EXCEEDED,
          "a stream may have at most %d named readers; delete one"
              .formatted(Limits.MAX_NAMED_READERS_PER_STREAM));
    }
    NamedReaderState kept = claim.replacesPosition() ? null : row;
    var claimed =
        new NamedReaderState(
            claim.readerName(),
            sequencer.getNextPosition().index(),
            claim.nonce(),
            kept == null ? claim.generation() : kept.generation(),
            kept == null ? claim.offset() : kept.offset(),
            kept == null ? estimateTimestampMicros(claim.offset(), 0) : kept.timestampMicros(),
            getTimeMicros(stream),
            kept != null ? kept.startMicros() : storesExtendedRows() ? claim.startMicros() : 0,
            chooseOwnerDigest(row, claim.caller(), isOpen));
    sequencer.appendReaderChange(new PutReader(claimed));
    var result = new Result.ReaderClaimed(claimed);
    if (claim.replacesPosition()) {
      recordChange(claim, result);
    }
    return result;
  }

  /**
   * A loss takes the names that were created in the lost entries, and such a name looks new. So a
   * new name must not start beyond a resumed offset, unless that start means the same in every
   * history: the first retained record, or a time that has yet to come.
   */
  private @Nullable Failure findLostNameFailure(ClaimReader claim) {
    StreamMetadata metadata = stream.getMetadata();
    long resumedOffset =
        metadata.getResumedOffsets().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    long safeOffset = Math.max(resumedOffset, metadata.getRetainedStart().offset());
    if (claim.offset() <= safeOffset
        || claim.isFromPosition()
        || claim.startMicros() > getTimeMicros(stream)) {
      return null;
    }
    return new Failure(
        ErrorCode.DATA_LOST,
        ("stream %s has no reader %s, but a restore, promotion or accepted loss can have removed"
                + " the name: resumed_offsets=%s. Choose its position with `orderbus reader set`:"
                + " offset %d skips nothing, and a new reader would start at offset %d")
            .formatted(
                metadata.name(),
                claim.readerName(),
                metadata.getResumedOffsets(),
                safeOffset,
                claim.offset()));
  }

  private Result orderCommit(CommitReader commit) {
    if (commit.readerEpoch() < stream.getMetadata().getGenerationStartIndex()) {
      return new Failure(
          ErrorCode.DATA_LOST,
          "reader %s was opened before a restore, promotion or accepted loss of stream %s"
              .formatted(commit.readerName(), stream.getMetadata().name()));
    }
    NamedReaderState row = getOrderedRows().findRow(commit.readerName());
    if (row == null || row.readerEpoch() != commit.readerEpoch()) {
      return createFencedFailure(commit.readerName(), row);
    }
    Failure denial = ReaderOwnership.findDenial(row, commit.caller(), /* isUse= */ true);
    if (denial != null) {
      return denial;
    }
    if (row.generation() != getGeneration()) {
      return createGenerationFailure(row.generation());
    }
    if (commit.offset() > row.offset()) {
      sequencer.appendReaderChange(
          new PutReader(
              new NamedReaderState(
                  row.name(),
                  row.readerEpoch(),
                  row.nonce(),
                  row.generation(),
                  commit.offset(),
                  estimateTimestampMicros(commit.offset(), commit.timestampMicros()),
                  getTimeMicros(stream),
                  commit.keepsStartTime() ? row.startMicros() : 0,
                  chooseOwnerDigest(row, commit.caller(), /* isUse= */ true))));
    }
    return new Result.Done();
  }

  private Result orderDeletion(DeleteReader delete) {
    NamedReaderState row = getOrderedRows().findRow(delete.readerName());
    if (row != null && row.readerEpoch() != delete.readerEpoch()) {
      return createFencedFailure(delete.readerName(), row);
    }
    Failure denial = ReaderOwnership.findDenial(row, delete.caller(), /* isUse= */ false);
    if (denial != null) {
      return denial;
    }
    if (row != null) {
      sequencer.appendReaderChange(new RemoveReader(row.name()));
      deletionEndIndex = sequencer.getNextPosition().index();
      recordChange(delete, new Result.Done());
    }
    return new Result.Done();
  }

  private void recordChange(ReaderCommand command, Result result) {
    recentChanges.put(command, result);
    if (recentChanges.size() > MAX_RECENT_CHANGE_COUNT) {
      recentChanges.pollFirstEntry();
    }
  }

  private boolean storesExtendedRows() {
    return stream.broker().metadata().getFeatureLevel() >= EXTENDED_ROW_LEVEL;
  }

  private long chooseOwnerDigest(
      @Nullable NamedReaderState row, ReaderCaller caller, boolean isUse) {
    return storesExtendedRows() ? ReaderOwnership.chooseOwnerDigest(row, caller, isUse) : 0;
  }

  /** {@code readerMicros} is the timestamp that the reader has reached, or 0. */
  private long estimateTimestampMicros(long offset, long readerMicros) {
    StreamLog log = stream.log();
    if (offset >= log.getCommitOffset()) {
      return getTimeMicros(stream);
    }
    Entry next = log.findEntry(LogPosition.atOffset(offset));
    if (next != null) {
      return next.getTimestampMicros();
    }
    return readerMicros > 0 ? readerMicros : log.getFirstCachedTimestampMicros();
  }

  private int getGeneration() {
    return stream.getMetadata().getGeneration();
  }

  private Failure createGenerationFailure(int generation) {
    return new Failure(
        ErrorCode.DATA_LOST,
        "the position belongs to generation=%d, and stream %s is at generation=%d"
            .formatted(generation, stream.getMetadata().name(), getGeneration()));
  }

  private static Failure createFencedFailure(String name, @Nullable NamedReaderState row) {
    return new Failure(
        ErrorCode.PRODUCER_FENCED,
        "reader %s %s"
            .formatted(
                name,
                row == null ? "was deleted" : "was opened by another instance, or set by command"));
  }

  private static Lag computeLag(StreamContext stream, NamedReaderState row) {
    StreamLog log = stream.log();
    long offset =
        row.generation() == stream.getMetadata().getGeneration()
            ? row.offset()
            : stream.getMetadata().getRetainedStart().offset();
    if (offset >= log.getCommitOffset()) {
      return Lag.NONE;
    }
    Entry next = log.findEntry(LogPosition.atOffset(offset));
    long timestampMicros = next == null ? row.timestampMicros() : next.getTimestampMicros();
    return new Lag(
        log.getCommitOffset() - offset, Math.max(0, getTimeMicros(stream) - timestampMicros));
  }

  private static long getTimeMicros(StreamContext stream) {
    return stream.broker().controllers().getClock().getTimeMicros();
  }
}
