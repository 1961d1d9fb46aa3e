package io.orderbus.broker.session;

import java.util.Comparator;

/** Identifies a {@link ConnectedClient} by the name in its certificate and its source address. */
record ClientKey(String name, String host) {
  static final Comparator<ClientKey> ORDER =
      Comparator.comparing(ClientKey::name).thenComparing(ClientKey::host);
}
