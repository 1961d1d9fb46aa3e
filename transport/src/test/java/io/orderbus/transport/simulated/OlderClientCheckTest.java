package io.orderbus.transport.simulated;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import org.junit.jupiter.api.Test;

class OlderClientCheckTest {
  private static final Message NEW_RESPONSE =
      new Message.Response(1, new Result.UpgradeFinalized(4));

  private final OlderClientCheck check = new OlderClientCheck();

  @Test
  void refusesANewResultOfAnOldCommandUntilTheSenderHasAsked() {
    check.recordReceivedMessage(new Message.Request(1, new Command.DescribeCluster(0)));

    assertThatThrownBy(() -> check.checkSentMessage(NEW_RESPONSE))
        .hasMessageContaining("cannot decode UpgradeFinalized");

    check.recordQuery(Result.UpgradeFinalized.class);
    assertThatNoException().isThrownBy(() -> check.checkSentMessage(NEW_RESPONSE));
  }

  @Test
  void acceptsANewResultOfANewCommand() {
    check.recordReceivedMessage(new Message.Request(1, new Command.FinalizeUpgrade(0)));

    assertThatNoException().isThrownBy(() -> check.checkSentMessage(NEW_RESPONSE));
  }
}
