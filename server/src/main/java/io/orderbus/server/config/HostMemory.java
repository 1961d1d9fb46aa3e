package io.orderbus.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What a server needs of its machine's or container's memory. The kernel would kill a server that
 * lacks it, without a message.
 *
 * @param heapBytes the heap that is normally resident
 * @param directBytes the buffers of a loaded server
 */
public record HostMemory(long heapBytes, long directBytes, boolean usesWarmUp) {
  /** Classes, compiled code, thread stacks and the collector's tables. */
  private static final long JVM_BYTES = 256L << 20;

  /**
   * The private cluster's buffers, and the compilers' memory. A broker's measured use is 545 MiB.
   */
  private static final long WARM_UP_BYTES = 640L << 20;

  /** Throws {@link IllegalArgumentException} if this process has too little memory. */
  public static void checkProcess(String nodeId, long directBytes, boolean usesWarmUp) {
    new HostMemory(getResidentHeapBytes(), directBytes, usesWarmUp)
        .checkLimit(
            nodeId,
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  void checkLimit(String nodeId, long limitBytes) {
    long jvmBytes = JVM_BYTES + (usesWarmUp ? WARM_UP_BYTES : 0);
    long requiredBytes = heapBytes + directBytes + jvmBytes;
    if (requiredBytes > limitBytes) {
      throw new IllegalArgumentException(
          ("%s needs %dMiB of memory (heap %d, buffers %d, JVM and warm-up %d), but the host or"
                  + " container has %dMiB. Raise that limit, or lower a broker's cache_size.")
              .formatted(
                  nodeId,
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  heapBytes >> 20,
                  directBytes >> 20,
                  jvmBytes >> 20,
                  limitBytes >> 20));
    }
  }

  /** The collector fills the heap to its soft maximum, if the launcher has set one. */
  private static long getResidentHeapBytes() {
    long softMaxBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("SoftMaxHeapSize")
                .getValue());
    Runtime runtime = Runtime.getRuntime();
    return Math.max(runtime.totalMemory(), softMaxBytes < runtime.maxMemory() ? softMaxBytes : 0);
  }
}
