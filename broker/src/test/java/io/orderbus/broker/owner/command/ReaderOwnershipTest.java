package io.orderbus.broker.owner.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.message.ReaderCaller;
import org.junit.jupiter.api.Test;

/** Below feature level 6, every row has the {@code ownerDigest} 0. */
class ReaderOwnershipTest {
  private static final ReaderCaller CLIENT = new ReaderCaller("copy", false, "");
  private static final ReaderCaller OTHER = new ReaderCaller("other", false, "");
  private static final ReaderCaller ADMINISTRATOR = new ReaderCaller("admin", true, "");

  @Test
  void letsAClientSetANameOfAnEarlierLevelAndThenOwnIt() {
    NamedReaderState row = createRow(0);
    assertThat(ReaderOwnership.findDenial(row, CLIENT, /* isUse= */ false)).isNull();

    row = createRow(ReaderOwnership.chooseOwnerDigest(row, CLIENT, /* isUse= */ false));

    assertThat(ReaderOwnership.findDenial(row, CLIENT, /* isUse= */ false)).isNull();
    assertThat(ReaderOwnership.findDenial(row, OTHER, /* isUse= */ true)).isNotNull();
  }

  @Test
  void reservesAnAdministratorsNewNameForItsFirstOpen() {
    NamedReaderState row =
        createRow(ReaderOwnership.chooseOwnerDigest(null, ADMINISTRATOR, /* isUse= */ false));
    assertThat(ReaderOwnership.findDenial(row, OTHER, /* isUse= */ false)).isNotNull();
    assertThat(ReaderOwnership.findDenial(row, CLIENT, /* isUse= */ true)).isNull();

    row = createRow(ReaderOwnership.chooseOwnerDigest(row, CLIENT, /* isUse= */ true));

    assertThat(ReaderOwnership.findDenial(row, CLIENT, /* isUse= */ false)).isNull();
    assertThat(ReaderOwnership.findDenial(row, OTHER, /* isUse= */ true)).isNotNull();
  }

  private static NamedReaderState createRow(long ownerDigest) {
    return new NamedReaderState("drop-copy", 1, 0, 0, 0, 0, 0, 0, ownerDigest);
  }
}
