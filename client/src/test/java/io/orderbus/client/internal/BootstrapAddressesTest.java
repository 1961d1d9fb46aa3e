package io.orderbus.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BootstrapAddressesTest {
  private static final Address NAME = new Address("brokers.example", 7100);
  private static final Address FIRST = new Address("10.0.0.1", 7100);
  private static final Address SECOND = new Address("10.1.0.1", 7100);

  private final BootstrapAddresses bootstrap = new BootstrapAddresses(List.of(NAME));

  @Test
  void answerAtANameWithSeveralAddressesIdentifiesNoOther() {
    bootstrap.recordLookup(NAME, List.of(FIRST, SECOND));
    bootstrap.markIdentified(List.of(NAME, FIRST));
    assertThat(bootstrap.findUnidentifiedAddress()).contains(SECOND);

    bootstrap.markIdentified(List.of(SECOND));
    assertThat(bootstrap.findUnidentifiedAddress()).isEmpty();
  }

  @Test
  void announcedAddressIdentifiesItsName() {
    bootstrap.markIdentified(List.of(FIRST));
    assertThat(bootstrap.findUnidentifiedAddress()).contains(NAME);

    bootstrap.recordLookup(NAME, List.of(FIRST));
    assertThat(bootstrap.findUnidentifiedAddress()).isEmpty();
  }

  @Test
  void failedLookupIdentifiesNothing() {
    bootstrap.recordLookup(NAME, List.of());

    assertThat(bootstrap.findUnidentifiedAddress()).contains(NAME);
  }
}
