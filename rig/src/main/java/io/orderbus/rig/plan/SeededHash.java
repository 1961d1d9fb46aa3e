package io.orderbus.rig.plan;

/** Random access to seeded pseudo-random values, built on the SplitMix64 finalizer. */
final class SeededHash {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private SeededHash() {}

  /** Returns the {@code index}-th value of the sequence {@code seed}; usable as another seed. */
  static long computeHash(long seed, long index) {
    long bits = seed + (index + 1) * GOLDEN_GAMMA;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Returns {@link #computeHash} mapped uniformly to [0, 1). */
  static double computeFraction(long seed, long index) {
    return (computeHash(seed, index) >>> 11) * 0x1.0p-53;
  }
}
