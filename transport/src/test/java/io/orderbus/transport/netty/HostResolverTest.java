package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostResolverTest {
  private static final int HUNG_HOST_COUNT = 8;
  private static final int DIAL_COUNT = 5;

  private final CompletableFuture<Boolean> nameServerAnswers = new CompletableFuture<>();
  private final BlockingQueue<InetSocketAddress> results = new LinkedBlockingQueue<>();

  @Test
  void resolvesANameWhileLookupsOfOtherNamesHang() throws InterruptedException {
    try (TestRuntime runtime = new TestRuntime(SocketDriver.NIO, /* hasSocketThread= */ false)) {
      HostResolver resolver = new HostResolver("test-resolver", runtime.eventLoop, this::lookUp);
      runtime.runOnLoop(
          () -> {
            for (int index = 0; index < HUNG_HOST_COUNT * DIAL_COUNT; index++) {
              resolver.resolve(new Address("hung-" + index % HUNG_HOST_COUNT, 1), results::add);
            }
            resolver.resolve(new Address("healthy", 2), results::add);
          });

      assertThat(results.poll(10, TimeUnit.SECONDS)).isEqualTo(createLoopbackAddress(2));
      nameServerAnswers.complete(true);
      for (int index = 0; index < HUNG_HOST_COUNT * DIAL_COUNT; index++) {
        assertThat(results.poll(10, TimeUnit.SECONDS)).isEqualTo(createLoopbackAddress(1));
      }
    } finally {
      nameServerAnswers.complete(true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheLastAddressesOnlyDuringAnOutage(boolean lookupHangs) throws InterruptedException {
    var lookupCount = new AtomicInteger();
    var oldAddress = new InetSocketAddress("127.0.0.2", 1);
    var newAddress = new InetSocketAddress("127.0.0.3", 1);
    try (TestRuntime runtime = new TestRuntime(SocketDriver.NIO, /* hasSocketThread= */ false)) {
      var resolver =
          new HostResolver(
              "test-resolver",
              runtime.eventLoop,
              name -> {
                if (lookupCount.incrementAndGet() == 1) {
                  return List.of(oldAddress);
                }
                return lookupHangs || nameServerAnswers.isDone()
                    ? nameServerAnswers.thenApply(answers -> List.of(newAddress)).join()
                    : List.of(InetSocketAddress.createUnresolved(name.host(), name.port()));
              });
      for (int index = 0; index < DIAL_COUNT; index++) {
        assertThat(resolveName(runtime, resolver)).isEqualTo(oldAddress);
      }

      nameServerAnswers.complete(true);
      InetSocketAddress result = oldAddress;
      for (int index = 0; index < 100 && oldAddress.equals(result); index++) {
        result = resolveName(runtime, resolver);
      }
      assertThat(result).isEqualTo(newAddress);
      assertThat(results).isEmpty();
    } finally {
      nameServerAnswers.complete(true);
    }
  }

  @Test
  void listsTheAddressesOfTheFirstFamily() {
    assertThat(
            listAddresses(
                new InetSocketAddress("127.0.0.2", 1),
                new InetSocketAddress("::1", 1),
                new InetSocketAddress("127.0.0.3", 1)))
        .containsExactly(new Address("127.0.0.2", 1), new Address("127.0.0.3", 1));
    assertThat(listAddresses(InetSocketAddress.createUnresolved("brokers", 1))).isEmpty();
  }

  private InetSocketAddress resolveName(TestRuntime runtime, HostResolver resolver)
      throws InterruptedException {
    runtime.runOnLoop(() -> resolver.resolve(new Address("broker", 1), results::add));
    return results.poll(10, TimeUnit.SECONDS);
  }

  private static List<Address> listAddresses(InetSocketAddress... candidates) {
    try (TestRuntime runtime = new TestRuntime(SocketDriver.NIO, /* hasSocketThread= */ false)) {
      var resolver =
          new HostResolver("test-resolver", runtime.eventLoop, name -> List.of(candidates));
      CompletableFuture<List<Address>> result = new CompletableFuture<>();
      runtime.runOnLoop(() -> resolver.listAddresses(new Address("brokers", 1), result::complete));
      return result.orTimeout(10, TimeUnit.SECONDS).join();
    }
  }

  private List<InetSocketAddress> lookUp(Address address) {
    if (address.host().startsWith("hung-")) {
      nameServerAnswers.join();
    }
    return List.of(createLoopbackAddress(address.port()));
  }

  private static InetSocketAddress createLoopbackAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
