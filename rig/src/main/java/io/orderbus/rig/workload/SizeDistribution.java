package io.orderbus.rig.workload;

import java.util.Map;
import java.util.SortedMap;

/** A discrete distribution of payload sizes. */
public final class SizeDistribution {
  private final int[] sizes;
  private final double[] cumulativeProbabilities;
  private final double meanBytes;

  /** Creates the distribution from a non-empty map of size in bytes to positive relative weight. */
  public SizeDistribution(SortedMap<Integer, Double> weights) {
    double totalWeight = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    sizes = new int[weights.size()];
    cumulativeProbabilities = new double[weights.size()];
    int index = 0;
    double cumulativeWeight = 0;
    double weightedBytes = 0;
    for (Map.Entry<Integer, Double> entry : weights.entrySet()) {
      cumulativeWeight += entry.getValue();
      weightedBytes += entry.getKey() * entry.getValue();
      sizes[index] = entry.getKey();
      cumulativeProbabilities[index++] = cumulativeWeight / totalWeight;
    }
    meanBytes = weightedBytes / totalWeight;
  }

  /** Returns the size at {@code quantile}, which is in [0, 1). */
  public int getSizeAt(double quantile) {
    int index = 0;
    while (index < sizes.length - 1 && quantile >= cumulativeProbabilities[index]) {
      index++;
    }
    return sizes[index];
  }

  public double getMeanBytes() {
    return meanBytes;
  }

  public int getMaxBytes() {
    return sizes[sizes.length - 1];
  }
}
