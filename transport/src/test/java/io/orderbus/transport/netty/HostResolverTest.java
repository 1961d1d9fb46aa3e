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
import org.junit.jupiter.api.Test;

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
