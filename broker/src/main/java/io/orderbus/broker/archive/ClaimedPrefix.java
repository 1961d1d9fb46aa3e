package io.orderbus.broker.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A store that passes on no request until the prefix {@code CLUSTER_ID/} is known to belong to this
 * {@link Incarnation}. Another one's objects have the same keys, and other records.
 *
 * <p>A claim is the object {@code .incarnations/CLUSTER_ID/INCARNATION}. It holds if a listing that
 * starts after it was stored shows no other. Listings are strongly consistent, so two claims never
 * both hold, and the store needs no conditional write.
 */
public final class ClaimedPrefix implements ObjectStore {
  private record Request(Runnable start, Consumer<RuntimeException> onFailure) {}

  private static final String RESTORE_SUFFIX = ".restored";
  private static final int MAX_KEY_COUNT = 1000;
  private static final long RECHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ObjectStore store;
  private final String clusterId;
  private final EventLoop loop;
  private final RateLimitedLog log;

  /** The requests that wait for the running check. Their callers bound their number. */
  private final List<Request> waitingRequests = new ArrayList<>();

  private long incarnation = Incarnation.UNKNOWN;
  private boolean checking;
  private boolean claimed;
  private Optional<String> refusal = Optional.empty();

  public ClaimedPrefix(ObjectStore store, String clusterId, EventLoop loop) {
    this.store = store;
    this.clusterId = clusterId;
    this.loop = loop;
    this.log = new RateLimitedLog(ClaimedPrefix.class, loop);
  }

  /** Returns the key that lets {@code incarnation} claim the objects which a restore has stored. */
  public static String formatRestoreKey(String clusterId, long incarnation) {
    return formatClaimKey(clusterId, incarnation) + RESTORE_SUFFIX;
  }

  /** Returns the content of a claim or of a restore's object, which has no meaning. */
  public static ByteBuf encodeContent(long incarnation) {
    return Unpooled.copiedBuffer(Incarnation.format(incarnation) + "\n", StandardCharsets.US_ASCII);
  }

  /**
   * Starts to claim the prefix. Call it once. Earlier requests wait: a controller with an empty log
   * can forward the leader's metadata before it knows the incarnation.
   */
  public void claimPrefix(long incarnation) {
    this.incarnation = incarnation;
    startCheck();
  }

  @Override
  public Optional<String> findWriteProblem() {
    return store.findWriteProblem().or(() -> refusal);
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    submitRequest(() -> store.put(key, encoder, onStored, onFailure), onFailure);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    submitRequest(() -> store.get(object, decoder, onDecoded, onFailure), onFailure);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    submitRequest(() -> store.list(prefix, startAfter, maxKeyCount, onPage, onFailure), onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    submitRequest(() -> store.delete(key, onDeleted, onFailure), onFailure);
  }

  private static String formatClaimPrefix(String clusterId) {
    return ".incarnations/" + clusterId + "/";
  }

  private static String formatClaimKey(String clusterId, long incarnation) {
    return formatClaimPrefix(clusterId) + Incarnation.format(incarnation);
  }

  private void submitRequest(Runnable start, Consumer<RuntimeException> onFailure) {
    if (claimed) {
      start.run();
    } else {
      waitingRequests.add(new Request(start, onFailure));
      startCheck();
    }
  }

  private void startCheck() {
    if (!checking && !claimed && incarnation != Incarnation.UNKNOWN) {
      checking = true;
      listClaims(this::handleClaims);
    }
  }

  /** Passes on the listed keys, unless another incarnation has a claim. */
  private void listClaims(Consumer<List<String>> onListed) {
    String prefix = formatClaimPrefix(clusterId);
    String ownKey = formatClaimKey(clusterId, incarnation);
    store.list(
        prefix,
        prefix,
        MAX_KEY_COUNT,
        page -> {
          List<String> keys = page.objects().stream().map(Summary::key).toList();
          keys.stream()
              .filter(key -> !key.equals(ownKey) && !key.endsWith(RESTORE_SUFFIX))
              .findFirst()
              .ifPresentOrElse(this::refuseClaim, () -> onListed.accept(keys));
        },
        this::failRequests);
  }

  private void handleClaims(List<String> keys) {
    if (keys.contains(formatClaimKey(clusterId, incarnation))) {
      completeClaim();
    } else if (keys.contains(formatRestoreKey(clusterId, incarnation))) {
      storeClaim();
    } else {
      storeClaimIfPrefixIsEmpty();
    }
  }

  private void storeClaimIfPrefixIsEmpty() {
    String prefix = clusterId + "/";
    store.list(
        prefix,
        prefix,
        /* maxKeyCount= */ 1,
        page -> {
          if (page.objects().isEmpty()) {
            storeClaim();
          } else {
            handleObject(page.objects().getFirst().key());
          }
        },
        this::failRequests);
  }

  /** Another broker of this cluster may have stored its claim and {@code key} meanwhile. */
  private void handleObject(String key) {
    listClaims(
        keys -> {
          if (keys.contains(formatClaimKey(clusterId, incarnation))) {
            completeClaim();
          } else {
            refuseClaim(key);
          }
        });
  }

  private void storeClaim() {
    store.put(
        formatClaimKey(clusterId, incarnation),
        () -> encodeContent(incarnation),
        () -> listClaims(_ -> completeClaim()),
        this::failRequests);
  }

  private void completeClaim() {
    claimed = true;
    refusal = Optional.empty();
    finishCheck().forEach(request -> request.start().run());
  }

  private void refuseClaim(String foreignKey) {
    String message =
        ("the bucket has %s, of another cluster with this cluster_id. This one, with"
                + " incarnation=%s, offloads nothing. Stop it, and use orderbus restore or a new"
                + " cluster_id.")
            .formatted(foreignKey, Incarnation.format(incarnation));
    log.logWarning(message);
    if (refusal.isEmpty()) {
      loop.schedule(RECHECK_DELAY_NANOS, this::repeatCheck);
    }
    refusal = Optional.of(message);
    failRequests(new IllegalStateException(message));
  }

  /** Clears the refusal once an operator has removed the other cluster's objects. */
  private void repeatCheck() {
    if (!claimed) {
      startCheck();
      loop.schedule(RECHECK_DELAY_NANOS, this::repeatCheck);
    }
  }

  private void failRequests(RuntimeException failure) {
    finishCheck().forEach(request -> request.onFailure().accept(failure));
  }

  private List<Request> finishCheck() {
    checking = false;
    List<Request> requests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    return requests;
  }
}
