package io.orderbus.node.access;

import io.orderbus.protocol.metadata.RightsTable;

/** Combines a rights file and the stored rights once for each change of either. Thread-safe. */
public final class PolicyCache {
  private record Entry(AccessPolicy file, RightsTable stored, AccessPolicy policy) {}

  private volatile Entry entry =
      new Entry(AccessPolicy.UNRESTRICTED, RightsTable.NONE, AccessPolicy.UNRESTRICTED);

  @SuppressWarnings("ReferenceEquality") // A comparison of the contents would cost as much.
  public AccessPolicy getPolicy(AccessPolicy file, RightsTable stored) {
    Entry current = entry;
    if (current.file != file || current.stored != stored) {
      current = new Entry(file, stored, file.withStoredRights(stored));
      entry = current;
    }
    return current.policy;
  }
}
