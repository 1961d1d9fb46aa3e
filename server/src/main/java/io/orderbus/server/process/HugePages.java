package io.orderbus.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap to huge pages. That heap is shared memory, for which a default Linux ignores
 * {@code -XX:+UseTransparentHugePages}. Since Linux 6.1, a process can request them for a range
 * without privileges. See journal/loop-cost.md.
 */
public final class HugePages {
  /** libc's {@code madvise}. */
  public interface AdviceCall {
    int call(long address, long length, int advice);
  }

  private static final Logger LOG = LoggerFactory.getLogger(HugePages.class);
  private static final Path MODE_FILE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw.* /memfd:java_heap.*");
  private static final int MADV_COLLAPSE = 25;
  private static final long PAGE_BYTES = 2 << 20;

  private HugePages() {}

  /**
   * Converts the heap that is resident now, and returns the converted size. Blocks. Does nothing if
   * the host lacks or disables transparent huge pages.
   */
  public static long collapseHeap() {
    long collapsedBytes = 0;
    try {
      if (!Files.exists(MODE_FILE) || Files.readString(MODE_FILE).contains("[never]")) {
        return 0;
      }
      AdviceCall madvise = linkAdviceCall();
      for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
        Matcher mapping = HEAP_MAPPING.matcher(line);
        if (mapping.matches()) {
          long end = Long.parseLong(mapping.group(2), 16);
          // One page at a time, because a call stops at a page that it cannot convert.
          for (long page = Long.parseLong(mapping.group(1), 16); page < end; page += PAGE_BYTES) {
            collapsedBytes += madvise.call(page, PAGE_BYTES, MADV_COLLAPSE) == 0 ? PAGE_BYTES : 0;
          }
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot request huge pages for the heap", e);
    }
    return collapsedBytes;
  }

  @SuppressWarnings("restricted") // The launchers enable native access.
  private static AdviceCall linkAdviceCall() {
    Linker linker = Linker.nativeLinker();
    return MethodHandleProxies.asInterfaceInstance(
        AdviceCall.class,
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)));
  }
}
