package io.orderbus.rig.environment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Opens sockets in the network namespace of a host, for use by the test's own threads. */
public final class HostSockets {
  private HostSockets() {}

  public static <T> T openInHost(Host host, Callable<T> openSocket) {
    CompletableFuture<T> socket = new CompletableFuture<>();
    Thread.ofPlatform()
        .start(
            () -> {
              try (Arena arena = Arena.ofConfined()) {
                Object path = arena.allocateFrom(host.namespaceFile().toString());
                int descriptor = callFunction("open", ADDRESS, path);
                assertThat(callFunction("setns", JAVA_INT, descriptor)).isZero();
                socket.complete(openSocket.call());
              } catch (Throwable e) {
                socket.completeExceptionally(e);
              }
            });
    return socket.join();
  }

  /** Calls {@code int name(argument, 0)}. */
  private static int callFunction(String name, MemoryLayout layout, Object argument)
      throws Throwable {
    Linker linker = Linker.nativeLinker();
    return (int)
        linker
            .downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, layout, JAVA_INT))
            .invokeWithArguments(argument, 0);
  }
}
