package io.orderbus.broker.owner.takeover;

import static io.orderbus.protocol.message.Readability.READABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FenceRepliesTest {
  private static final String LOST_ID = "lost";
  private static final long DISK_ID = 1;
  private static final long BOOT_ID = 2;
  private static final long OTHER_ID = 3;

  private final FenceReplies replies = createReplies("a", "b", "c");

  @Test
  void acceptsTwoOfThreeMembersThatStillRun() {
    replies.add("a", createRunningReply(7));
    assertThat(replies.isSufficient()).isFalse();

    replies.add("b", createRunningReply(9));
    assertThat(replies.isSufficient()).isTrue();
    assertThat(replies.getLastIndex()).isEqualTo(9);
    assertThat(replies.getHolders(8)).extracting(Member::targetId).containsExactly("b");
  }

  @Test
  void dropsTailThatAllOtherRunningMembersLack() {
    replies.add("a", createRunningReply(100));
    replies.add("b", createRunningReply(7));
    replies.add("c", createRunningReply(9));

    assertThat(replies.getLastIndex()).isEqualTo(9);
  }

  @Test
  void keepsTailThatRestartedMemberMayHaveLost() {
    replies.add("a", createRunningReply(100));
    replies.add("b", createRunningReply(7));
    replies.add("c", createReply(DISK_ID, true, 9));

    assertThat(replies.getLastIndex()).isEqualTo(100);
  }

  @Test
  void commitsOnlyEntriesThatTwoRunningMembersHave() {
    replies.add("a", createRunningReply(100));
    replies.add("c", createReply(DISK_ID, true, 90));
    assertThat(replies.getCommitIndex()).isZero();

    replies.add("b", createRunningReply(7));
    assertThat(replies.getCommitIndex()).isEqualTo(7);
  }

  @Test
  void acceptsOneOfTwoMembersThatStillRuns() {
    FenceReplies pair = createReplies("a", "b");
    pair.add("b", createRunningReply(7));

    assertThat(pair.isSufficient()).isTrue();
  }

  @Test
  void waitsForAllMembersWhenOneHasRestarted() {
    replies.add("a", createRunningReply(7));
    replies.add("b", createReply(DISK_ID, true, 3));
    assertThat(replies.isSufficient()).isFalse();

    replies.add("c", createReply(DISK_ID, true, 9));
    assertThat(replies.isSufficient()).isTrue();
    assertThat(replies.getLastIndex()).isEqualTo(9);
  }

  @Test
  void refusesTwoBadDisks() {
    replies.add("a", createRunningReply(7));
    replies.add("b", createReply(OTHER_ID, true, -1));
    replies.add("c", createReply(DISK_ID, false, 5));

    assertThat(replies.isSufficient()).isFalse();
  }

  @Test
  void treatsMemberWithUnreadableEntryAsBadDisk() {
    replies.markDamaged("a");
    replies.add("a", createRunningReply(9));
    replies.add("b", createRunningReply(7));
    assertThat(replies.isSufficient()).isFalse();

    replies.add("c", createRunningReply(8));
    assertThat(replies.isSufficient()).isTrue();
    assertThat(replies.getLastIndex()).isEqualTo(8);
  }

  @Test
  void countsLostMemberAsOneBadDisk() {
    FenceReplies replies = createReplies("a", "b", LOST_ID);
    SegmentStatus restarted = new SegmentStatus(DISK_ID, BOOT_ID + 1, true, 5, 0, 0, 0, READABLE);
    replies.add("a", restarted);
    assertThat(replies.isSufficient()).isFalse();
    replies.add("b", new SegmentStatus(DISK_ID + 1, BOOT_ID + 1, true, -1, -1, -1, 0, READABLE));
    assertThat(replies.isSufficient()).isFalse();
    replies.add("b", restarted);
    assertThat(replies.isSufficient()).isTrue();
  }

  private static FenceReplies createReplies(String... zones) {
    return new FenceReplies(
        Arrays.stream(zones).map(zone -> new Member(zone, zone, DISK_ID, BOOT_ID)).toList(),
        LOST_ID::equals);
  }

  private static SegmentStatus createRunningReply(long lastIndex) {
    return new SegmentStatus(DISK_ID, BOOT_ID, true, lastIndex, 0, 0, 0, READABLE);
  }

  private static SegmentStatus createReply(long diskId, boolean intact, long lastIndex) {
    return new SegmentStatus(diskId, OTHER_ID, intact, lastIndex, 0, 0, 0, READABLE);
  }
}
