package io.orderbus.rig.environment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** The Linux system calls that the JDK does not offer. Thread-safe. */
final class SystemCalls {
  static final int SIGCONT = 18;
  static final int SIGSTOP = 19;

  private static final int O_RDONLY = 0;
  private static final int CLONE_NEWNET = 0x40000000;
  private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;

  private static final MethodHandle KILL = findFunction("kill", JAVA_INT, JAVA_INT);
  private static final MethodHandle OPEN = findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle IOCTL = findFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SETNS = findFunction("setns", JAVA_INT, JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", JAVA_INT);
  private static final MethodHandle SCHED_SETAFFINITY =
      findFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

  private SystemCalls() {}

  /** Does nothing if the thread has exited. */
  static void setAffinity(int threadId, List<Integer> coreNumbers) {
    BitSet mask = new BitSet();
    coreNumbers.forEach(mask::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocateFrom(JAVA_LONG, mask.toLongArray());
      callFunction(SCHED_SETAFFINITY, threadId, words.byteSize(), words);
    }
  }

  /** Does nothing if {@code process} has exited. */
  static void sendSignal(Process process, int signal) {
    if (process.isAlive()) {
      callFunction(KILL, Math.toIntExact(process.pid()), signal);
    }
  }

  /** Stops all I/O of the ext4 file system at {@code mountPoint}, without writing its caches. */
  static void shutDownFileSystem(Path mountPoint) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = callFunction(OPEN, arena.allocateFrom(mountPoint.toString()), O_RDONLY);
      int result =
          callFunction(
              IOCTL,
              descriptor,
              EXT4_IOC_SHUTDOWN,
              arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
      callFunction(CLOSE, descriptor);
      if (result != 0) {
        throw new EnvironmentException("EXT4_IOC_SHUTDOWN failed: mountPoint=" + mountPoint);
      }
    }
  }

  /** Moves the calling thread to the network namespace at {@code namespaceFile}. */
  static void enterNetworkNamespace(Path namespaceFile) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = callFunction(OPEN, arena.allocateFrom(namespaceFile.toString()), O_RDONLY);
      int result = callFunction(SETNS, descriptor, CLONE_NEWNET);
      callFunction(CLOSE, descriptor);
      if (result != 0) {
        throw new EnvironmentException("setns failed: namespaceFile=" + namespaceFile);
      }
    }
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new EnvironmentException("native call failed", e);
    }
  }
}
