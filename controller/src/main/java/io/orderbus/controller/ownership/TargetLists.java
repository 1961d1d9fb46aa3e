package io.orderbus.controller.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Interns the lists of reachable targets. Brokers normally all reach the same ones, so the work for
 * each list does not grow with brokers times targets. Only speed depends on the identity.
 */
public final class TargetLists {
  private static final int MAX_LIST_COUNT = 1024;

  private final Map<List<String>, List<String>> internedLists = new HashMap<>();

  public List<String> internList(List<String> targetIds) {
    if (internedLists.size() == MAX_LIST_COUNT) {
      internedLists.clear();
    }
    return internedLists.computeIfAbsent(targetIds, _ -> targetIds);
  }
}
