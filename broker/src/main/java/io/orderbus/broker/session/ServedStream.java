package io.orderbus.broker.session;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;

/** A stream, as its clients' sessions and subscriptions use it. */
public interface ServedStream {
  StreamContext getContext();

  StreamRole getRole();

  StreamClients getClients();
}
