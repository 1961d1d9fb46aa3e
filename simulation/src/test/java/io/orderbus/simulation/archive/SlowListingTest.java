package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old delete markers keep each listing from the start of a stream's prefix from ending. */
final class SlowListingTest {
  private final List<Callable<?>> slowListings = new ArrayList<>();
  private ArchiveCluster venue = new ArchiveCluster();
  private boolean isSlow = true;

  @BeforeEach
  void offloadRecords() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesExpiredObjectsAfterAChangeOfOwner(boolean isRestored) {
    if (isRestored) {
      venue = venue.restoreAs("new", GapPolicy.FAIL);
      venue.appendObjects(venue.openProducer("gateway"), 1);
    }
    venue.expireAllRecords();
    restartWithSlowListings();

    for (int round = 0; round < 2; round++) {
      venue.appendObjects(venue.openProducer("gateway"), 2);
      venue.expireAllRecords();

      assertThat(venue.listKeys()).allMatch(key -> key.start().offset() == venue.getStartOffset());
    }
    assertThat(slowListings).isNotEmpty();
  }

  @Test
  void deletesWhatAnEarlierOwnerHasLeftOnceTheListingEnds() throws Exception {
    ObjectKey leftoverKey = venue.listKeys().getFirst();
    byte[] content = venue.getObjects().get(leftoverKey.toString());
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.expireAllRecords();
    restartWithSlowListings();
    venue.getObjects().put(leftoverKey.toString(), content);
    venue.cluster.runFor(ofSeconds(100));
    assertThat(slowListings).hasSize(1);

    isSlow = false;
    slowListings.getFirst().call();
    venue.cluster.runFor(ofSeconds(2));

    assertThat(venue.listKeys()).doesNotContain(leftoverKey);
  }

  /** The listing of each sweep takes over a minute, and the start advances meanwhile. */
  @Test
  void deletesExpiredObjectsOfAnActiveStreamIfEachListingIsSlow() {
    ObjectKey firstKey = venue.listKeys().getFirst();
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(store -> delayListings(broker, store, ofSeconds(70)));
    }
    venue.restartBrokers();
    Producer producer = venue.openProducer("gateway");
    venue.setRetention(ofSeconds(10));

    for (int count = 0; count < 40; count++) {
      venue.appendRecords(producer, 1);
      venue.cluster.runFor(ofSeconds(4));
    }

    assertThat(venue.getStartOffset()).isGreaterThan(30);
    assertThat(venue.listKeys()).doesNotContain(firstKey);
  }

  private static ObjectStore delayListings(ServerHost broker, ObjectStore store, Duration delay) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("list")
                  || !arguments[0].equals("old/0000000001/")
                  || !arguments[2].equals(ObjectStore.ALL_KEYS)) {
                return method.invoke(store, arguments);
              }
              broker
                  .getEventLoop()
                  .schedule(
                      delay.toNanos(),
                      () ->
                          assertThatNoException()
                              .isThrownBy(() -> method.invoke(store, arguments)));
              return null;
            });
  }

  private void restartWithSlowListings() {
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (isSlow
                            && method.getName().equals("list")
                            && arguments[0].equals(arguments[1])
                            && arguments[0].toString().matches("[a-z].*/0000000001[/-]")) {
                          slowListings.add(() -> method.invoke(store, arguments));
                          return null;
                        }
                        return method.invoke(store, arguments);
                      }));
    }
    venue.restartBrokers();
  }
}
