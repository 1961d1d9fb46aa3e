package io.orderbus.archive.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntSupplier;

/**
 * Offers the core to other threads during a long transfer. Linux can queue a woken event loop
 * behind the transfer until the next timer tick, which is up to 4 ms away. See
 * journal/background-threads.md.
 */
final class YieldingInputStream extends FilterInputStream {
  /** Hashing or sending this much takes about 50 microseconds. */
  private static final int BYTES_PER_YIELD = 64 << 10;

  /** On a virtual thread, {@link Thread#yield} does not reach the kernel. */
  private static final IntSupplier SCHED_YIELD = linkSchedYield();

  private int bytesSinceYield;

  YieldingInputStream(InputStream input) {
    super(input);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (bytesSinceYield >= BYTES_PER_YIELD) {
      bytesSinceYield = 0;
      int _ = SCHED_YIELD.getAsInt();
    }
    int byteCount = super.read(bytes, offset, Math.min(length, BYTES_PER_YIELD));
    bytesSinceYield += byteCount;
    return byteCount;
  }

  @SuppressWarnings("restricted")
  private static IntSupplier linkSchedYield() {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sched_yield"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT));
    return MethodHandleProxies.asInterfaceInstance(IntSupplier.class, function);
  }
}
