package io.orderbus.server.process;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's {@code SoftMaxHeapSize} above the live heap. A small limit keeps the heap in resident
 * memory, but the collector runs without a pause once the live objects approach it.
 */
public final class SoftHeapLimit {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final int LIVE_FACTOR = 3;

  private SoftHeapLimit() {}

  /** Sets the limit after each major collection, never below its initial value. */
  public static void followLiveHeap() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long minBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    long maxBytes = Runtime.getRuntime().maxMemory();
    for (var collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
      if (collector.getName().equals("ZGC Major Cycles")
          && collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener(
            (_, _) -> {
              MemoryUsage live =
                  collector.getLastGcInfo().getMemoryUsageAfterGc().get("ZGC Old Generation");
              if (live != null) {
                long limitBytes = Math.clamp(LIVE_FACTOR * live.getUsed(), minBytes, maxBytes);
                options.setVMOption(OPTION, Long.toString(limitBytes));
              }
            },
            null,
            null);
      }
    }
  }
}
