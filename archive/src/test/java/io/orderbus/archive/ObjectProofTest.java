package io.orderbus.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server with the marker answers every request, except perhaps the copy of the object. */
class ObjectProofTest {
  private static final String MARKER_KEY = "marker";
  private static final String OBJECT_KEY = "object";

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      new SimulatedEventLoop(
          simulator,
          failure -> {
            throw new AssertionError(failure);
          });
  private final InMemoryObjectStore bucket = new InMemoryObjectStore(loop, simulator.getRandom());
  private final InMemoryObjectStore other = new InMemoryObjectStore(loop, simulator.getRandom());
  private boolean truncatesEveryPage;

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void provesAnObjectBesideTheMarkerAndLeavesNoCopy(int pageKeyCount) {
    bucket.setMaxPageKeyCount(pageKeyCount);

    assertThat(proveObjectIn(bucket)).isEqualTo("proven");
    assertThat(bucket.getObjects()).containsOnlyKeys(MARKER_KEY, OBJECT_KEY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void refusesAnObjectInAnotherServer(int pageKeyCount) {
    bucket.setMaxPageKeyCount(pageKeyCount);

    assertThat(proveObjectIn(other)).contains("object does not exist");
  }

  @Test
  void ignoresATruncationFlagThatTheServerAlwaysSets() {
    bucket.setMaxPageKeyCount(1);
    truncatesEveryPage = true;

    assertThat(proveObjectIn(other)).contains("sets IsTruncated after the last key");
  }

  /** Returns "proven", or the failure's message. */
  private String proveObjectIn(InMemoryObjectStore holder) {
    bucket.getObjects().put(MARKER_KEY, new byte[1]);
    holder.getObjects().put(OBJECT_KEY, new byte[1]);
    ObjectStore store = createEndpoint(holder);
    var marker =
        new ProofMarker(
            store,
            /* generationNumber= */ 1,
            /* nonce= */ 1,
            "proof-",
            (key, onCopied, onFailure) -> store.copy(MARKER_KEY, key, onCopied, onFailure),
            /* onLeftover= */ _ -> {});
    List<String> outcomes = new ArrayList<>();
    new ObjectProof(
            marker,
            OBJECT_KEY,
            () -> outcomes.add("proven"),
            failure -> outcomes.add(String.valueOf(failure.getMessage())))
        .proveObject();
    simulator.runFor(Duration.ofSeconds(5));
    return outcomes.getFirst();
  }

  @SuppressWarnings("unchecked")
  private ObjectStore createEndpoint(InMemoryObjectStore holder) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (truncatesEveryPage && method.getName().equals("list")) {
                var onPage = (Consumer<Page>) arguments[3];
                arguments[3] =
                    (Consumer<Page>)
                        page -> onPage.accept(new Page(page.objects(), /* isTruncated= */ true));
              }
              var server = arguments[0].equals(OBJECT_KEY) ? holder : bucket;
              return method.invoke(server.connect(loop), arguments);
            });
  }
}
