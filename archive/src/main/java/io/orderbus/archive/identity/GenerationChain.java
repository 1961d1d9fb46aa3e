package io.orderbus.archive.identity;

import io.orderbus.archive.LeftoverKeys;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.AdvanceBucketGeneration;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps all counted objects in one server, even if the endpoint also leads to a copy of the bucket.
 * One request copies the current generation's marker to a random key, so only one server gets it.
 * The controllers admit one successor of each generation. An object counts once a response shows it
 * with a generation that was created after its upload, so every server with a later generation has
 * it. See journal/bugs/alternating-copy.md.
 */
final class GenerationChain {
  private static final class Request {
    final int streamId;
    final Runnable onAdvanced;
    final Consumer<RuntimeException> onFailure;

    /** Any broker's generation from this number on was created after the request. */
    long minNumber = Long.MAX_VALUE;

    Request(int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
      this.streamId = streamId;
      this.onAdvanced = onAdvanced;
      this.onFailure = onFailure;
    }
  }

  /** The requests of this interval share one generation. */
  private static final long MIN_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int POLLS_PER_PROPOSAL = 20;
  private static final int MAX_POLL_COUNT = 200;

  private final Supplier<GenerationMarkers> markers;

  private final GenerationSweep sweep;

  private final Supplier<String> adoptionKey;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final MetadataRefresher refresher;
  private final Consumer<ProposeChange> proposer;
  private final List<Request> requests = new ArrayList<>();
  private boolean isRoundActive;
  private long roundStartNanos;

  GenerationChain(
      Supplier<GenerationMarkers> markers,
      LeftoverKeys leftovers,
      Supplier<String> adoptionKey,
      EventLoop loop,
      ClusterMetadata metadata,
      MetadataRefresher refresher,
      Consumer<ProposeChange> proposer) {
    this.markers = markers;
    this.sweep = new GenerationSweep(loop, leftovers);
    this.adoptionKey = adoptionKey;
    this.loop = loop;
    this.metadata = metadata;
    this.refresher = refresher;
    this.proposer = proposer;
    this.roundStartNanos = loop.getTimeNanos() - MIN_ROUND_INTERVAL_NANOS;
  }

  /** Runs {@code onAdvanced} once the metadata's generation was created after this call. */
  void advanceGeneration(int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
    requests.add(new Request(streamId, onAdvanced, onFailure));
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundActive && !requests.isEmpty()) {
      isRoundActive = true;
      long delayNanos = roundStartNanos + MIN_ROUND_INTERVAL_NANOS - loop.getTimeNanos();
      loop.schedule(Math.max(0, delayNanos), this::startRound);
    }
  }

  private void startRound() {
    roundStartNanos = loop.getTimeNanos();
    List<Request> batch = List.copyOf(requests);
    BucketGeneration parent = metadata.getBucketGeneration();
    long nonce = loop.getRandom().nextLong();
    GenerationMarkers bucket = markers.get();
    Consumer<RuntimeException> onFailure = failure -> failRound(batch, failure);
    bucket.copyMarker(
        parent,
        adoptionKey,
        number -> bucket.markers().formatGenerationKey(new BucketGeneration(number + 1, nonce)),
        number -> {
          var next = new BucketGeneration(number + 1, nonce);
          sweep.addMarker(next);
          Runnable propose =
              () ->
                  pollMetadata(
                      new AdvanceBucketGeneration(parent, next), batch, /* pollCount= */ 0);
          if (parent.equals(BucketGeneration.NONE)) {
            String key = bucket.markers().formatGenerationKey(next);
            new HistoryProof(
                    bucket.store(), bucket.markers(), BucketIdentity.of(metadata), key, nonce)
                .proveHistory(propose, onFailure);
          } else {
            propose.run();
          }
        },
        onFailure);
  }

  private void pollMetadata(AdvanceBucketGeneration change, List<Request> batch, int pollCount) {
    BucketGeneration current = metadata.getBucketGeneration();
    if (current.equals(change.next())) {
      batch.forEach(request -> request.minNumber = current.number());

      endRound();
      return;
    }
    if (!current.equals(change.parent())) {
      handleConflict(batch);
      return;
    }
    Optional<StreamMetadata> stream = findRecordingStream(batch);
    if (stream.isEmpty() || pollCount == MAX_POLL_COUNT) {
      failRound(batch, new IllegalStateException("no controller commits " + change.next()));
      return;
    }
    if (pollCount % POLLS_PER_PROPOSAL == 0) {
      proposer.accept(new ProposeChange(stream.get().streamId(), stream.get().epoch(), change));
    }
    loop.schedule(POLL_NANOS, () -> pollMetadata(change, batch, pollCount + 1));
  }

  /** A broker with a slow link can lose each round, so it also uses the others' generations. */
  private void handleConflict(List<Request> batch) {
    refresher.refreshMetadata(
        isCurrent -> {
          if (!isCurrent) {
            failRound(batch, new IllegalStateException("no controller confirms the metadata"));
            return;
          }
          // The next generation's marker may exist already, but that of its successor cannot.
          long minNumber =
              metadata.getBucketGeneration().number() + GenerationMarkers.DESCENDANT_DISTANCE;
          batch.forEach(request -> request.minNumber = Math.min(request.minNumber, minNumber));
          endRound();
        });
  }

  /** Any broker can propose the change, but only for a stream that has an owner or is deleted. */
  private Optional<StreamMetadata> findRecordingStream(List<Request> batch) {
    return batch.stream()
        .flatMap(
            request ->
                metadata
                    .findStream(request.streamId)
                    .filter(stream -> !stream.ownerId().isEmpty())
                    .or(() -> metadata.getTombstones().findTombstone(request.streamId))
                    .stream())
        .findFirst();
  }

  private void failRound(List<Request> batch, RuntimeException failure) {
    // Requests are only appended during a round.
    requests.subList(0, batch.size()).clear();
    batch.forEach(request -> request.onFailure.accept(failure));
    endRound();
  }

  private void endRound() {
    sweep.scheduleSweep(markers.get().markers(), metadata.getBucketGeneration());
    long number = metadata.getBucketGeneration().number();
    Predicate<Request> isAdvanced = request -> request.minNumber <= number;
    List<Request> advanced = requests.stream().filter(isAdvanced).toList();
    requests.removeIf(isAdvanced);
    isRoundActive = false;
    advanced.forEach(request -> request.onAdvanced.run());
    scheduleRound();
  }
}
