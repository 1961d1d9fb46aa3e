package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.storage.TestSegment;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Manifest.WalRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, one selected test fuzzes instead. */
class WalFuzzTest {
  private static final WalRecord FILE = new WalRecord(7, 99, 1, 1, 1 << 20, WalRecord.UNSEALED);
  private static final TestSegment SEGMENT = TestSegment.create(1, 1, 0);

  static Stream<byte[]> getSeeds() {
    return Stream.of(createFrames(0), createFrames(1), createFrames(7), createFile())
        .map(ByteBufUtil::getBytes);
  }

  /** The frames get a correct checksum, so that the fuzzer reaches the code behind that check. */
  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void acceptsWholeGroupOrNothing(byte @NotNull [] frames) {
    ByteBuf contents = createGroup(Unpooled.wrappedBuffer(frames), 0);
    ByteBuf rewritten = Unpooled.buffer();
    WalScan scan;
    try {
      scan = WalScan.scanFile(contents, FILE, frame -> rewriteFrame(frame, rewritten));
    } catch (UnsupportedFormatException _) {
      assertThat(rewritten.readableBytes()).isZero();
      return;
    }

    assertThat(scan.endPosition()).isEqualTo(contents.capacity());
    assertThat(ByteBufUtil.getBytes(rewritten)).isEqualTo(frames);
  }

  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void staysWithinArbitraryFile(byte @NotNull [] contents) {
    WalScan scan =
        WalScan.scanFile(
            Unpooled.wrappedBuffer(contents),
            FILE,
            frame -> assertThat(frame.getEnd()).isBetween(frame.start(), contents.length));

    assertThat(scan.endPosition()).isBetween(0, Blocks.roundUp(contents.length));
  }

  @Test
  void detectsEveryBitFlipBeforeLastGroup() {
    ByteBuf contents = createFile();
    int length = WalFormat.checkGroup(contents, FILE, 0);
    assertThat(length).isGreaterThan(WalFormat.GROUP_HEADER_BYTES);
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      byte original = contents.getByte(bit / Byte.SIZE);
      contents.setByte(bit / Byte.SIZE, original ^ (1 << (bit % Byte.SIZE)));
      assertThat(WalScan.scanFile(contents, FILE, _ -> {}).hasHole()).isTrue();
      contents.setByte(bit / Byte.SIZE, original);
    }
  }

  @Test
  void ignoresGroupsOfAnotherGenerationOrNonce() {
    for (WalRecord other :
        List.of(new WalRecord(8, 99, 1, 1, 1 << 20, -1), new WalRecord(7, 98, 1, 1, 1 << 20, -1))) {
      assertThat(WalScan.scanFile(createFile(), other, _ -> {}))
          .isEqualTo(new WalScan(0, List.of(), 0));
    }
  }

  private static void rewriteFrame(WalFormat.Frame frame, ByteBuf output) {
    WalFormat.writeFrame(
        output,
        new StoreEntry(
            frame.getStreamId(),
            frame.getSegmentId(),
            0,
            0,
            frame.getCommitIndex(),
            frame.getCheckpointIndex(),
            true,
            frame.getEntry()));
  }

  private static ByteBuf createFrames(int count) {
    ByteBuf frames = Unpooled.buffer();
    for (int index = 0; index < count; index++) {
      WalFormat.writeFrame(frames, SEGMENT.createMessage(1, SEGMENT.createEntry(index)));
    }
    return frames;
  }

  private static ByteBuf createFile() {
    return Unpooled.copiedBuffer(
        createGroup(createFrames(1), 0), createGroup(createFrames(2), BLOCK_BYTES));
  }

  private static ByteBuf createGroup(ByteBuf frames, int position) {
    ByteBuf group =
        Unpooled.buffer(Blocks.roundUp(WalFormat.GROUP_HEADER_BYTES + frames.readableBytes()));
    WalFormat.finishGroup(
        group.writerIndex(WalFormat.GROUP_HEADER_BYTES).writeBytes(frames), FILE, position, 0);
    return group.writerIndex(group.capacity());
  }
}
