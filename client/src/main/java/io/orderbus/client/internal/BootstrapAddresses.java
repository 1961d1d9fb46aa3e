package io.orderbus.client.internal;

import io.orderbus.protocol.Address;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a client lists only the one cluster that has answered it. An address that does
 * not answer may lead to that cluster's primary, so each needs a proof.
 */
final class BootstrapAddresses {
  private final List<Address> names;
  private final Map<Address, List<Address>> addressesByName = new HashMap<>();

  /** The addresses that have answered, or that the cluster has announced as its brokers'. */
  private final Set<Address> identifiedAddresses = new HashSet<>();

  BootstrapAddresses(List<Address> names) {
    this.names = names;
  }

  void recordLookup(Address name, List<Address> addresses) {
    if (!addresses.isEmpty()) {
      addressesByName.put(name, addresses);
    }
  }

  void markIdentified(List<Address> addresses) {
    identifiedAddresses.addAll(addresses);
  }

  /** Returns a listed address that may belong to another cluster. */
  Optional<Address> findUnidentifiedAddress() {
    return names.stream().flatMap(name -> listUnidentifiedAddresses(name).stream()).findFirst();
  }

  /** An answer at a name with several addresses identifies only one of them. */
  private List<Address> listUnidentifiedAddresses(Address name) {
    List<Address> addresses = addressesByName.getOrDefault(name, List.of(name));
    return addresses.size() == 1 && identifiedAddresses.contains(name)
        ? List.of()
        : addresses.stream().filter(address -> !identifiedAddresses.contains(address)).toList();
  }
}
