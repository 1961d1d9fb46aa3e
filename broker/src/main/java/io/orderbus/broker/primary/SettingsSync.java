package io.orderbus.broker.primary;

import io.orderbus.broker.primary.StreamComparison.Identity;
import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.DeleteMirror;
import io.orderbus.protocol.message.Command.PutMirror;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Orphaned;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Repeats the primary's creations, deletions and settings of streams in the standby. Every broker
 * does so, so any one that reaches the primary suffices. It compares a stream whenever that changes
 * on either side, so the outcome does not depend on the order of the brokers' commands.
 */
public final class SettingsSync {
  private static final int MAX_RUNNING_COMMANDS = 32;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PrimaryCluster primary;
  private final EventLoop eventLoop;
  private final ClusterMetadata localMetadata;
  private final ControllerClient controllers;
  private final DeferredTask sendTask;
  private final SequencedSet<Integer> changedIds = new LinkedHashSet<>();

  /** The streams with a running command, or a delay after one. */
  private final Set<Integer> runningIds = new HashSet<>();

  private final NavigableMap<Integer, FailedCommand> failuresById = new TreeMap<>();

  /** When this broker first saw that only the standby has deleted each of these streams. */
  private final NavigableMap<Integer, Long> deletionNanosById = new TreeMap<>();

  private record FailedCommand(long firstFailureNanos, String message) {}

  public SettingsSync(
      PrimaryCluster primary,
      EventLoop eventLoop,
      ClusterMetadata localMetadata,
      ControllerClient controllers) {
    this.primary = primary;
    this.eventLoop = eventLoop;
    this.localMetadata = localMetadata;
    this.controllers = controllers;
    this.sendTask = new DeferredTask(eventLoop, this::sendCommands);
    primary.addStreamListener(this::compareStream);
  }

  public void handleMetadataUpdate(MetadataUpdate update) {
    if (localMetadata.getTerm().role() == ClusterRole.STANDBY) {
      update.streams().forEach(stream -> compareStream(stream.streamId()));
    }
  }

  /** Compares all streams, whose changes it has ignored while the clusters' terms differed. */
  void compareAllStreams() {
    Stream.concat(localMetadata.getStreams().stream(), primary.getMetadata().getStreams().stream())
        .forEach(stream -> compareStream(stream.streamId()));
  }

  /** Returns why a change of the primary has not been repeated for {@code timeoutNanos}. */
  public Optional<String> findLastingFailure(long timeoutNanos) {
    return failuresById.entrySet().stream()
        .filter(entry -> !isNameOrphaned(entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(failed -> eventLoop.getTimeNanos() - failed.firstFailureNanos >= timeoutNanos)
        .map(FailedCommand::message)
        .findFirst();
  }

  /**
   * Returns a stream of the primary whose id the standby has deleted, in a read of the primary that
   * is {@code timeoutNanos} later. An earlier read can lack the primary's own deletion.
   */
  Optional<StreamMetadata> findUncopyableStream(long timeoutNanos) {
    long readNanos = eventLoop.getTimeNanos() - primary.getMetadataAgeNanos();
    return deletionNanosById.entrySet().stream()
        .filter(entry -> readNanos - entry.getValue() >= timeoutNanos)
        .flatMap(entry -> primary.findStream(entry.getKey()).stream())
        // The adoption repeats a deletion that the primary's bucket shows.
        .filter(source -> !source.needsArchiveAdoption() && !source.isDeleting())
        .findFirst();
  }

  /** The owner of that mirror reports the cause, and the operator's action. */
  private boolean isNameOrphaned(int streamId) {
    return primary
        .findStream(streamId)
        .flatMap(source -> localMetadata.findStream(source.name()))
        .flatMap(mirror -> mirror.findAttribute(Orphaned.class))
        .isPresent();
  }

  private void compareStream(int streamId) {
    if (!runningIds.contains(streamId)) {
      changedIds.add(streamId);
      sendTask.request();
    }
  }

  private void sendCommands() {
    while (!changedIds.isEmpty() && runningIds.size() < MAX_RUNNING_COMMANDS) {
      int streamId = changedIds.removeFirst();
      Optional<AdminCommand> command = findCommand(streamId);
      if (command.isPresent()) {
        runningIds.add(streamId);
        controllers.call(command.get(), result -> handleResult(streamId, result));
      } else {
        failuresById.remove(streamId);
      }
    }
  }

  /** A success can precede its metadata, so the next comparison follows a linearizable read. */
  private void handleResult(int streamId, Result result) {
    Runnable compareAgain =
        () -> {
          runningIds.remove(streamId);
          compareStream(streamId);
        };
    if (result instanceof Failure failure) {
      FailedCommand earlier = failuresById.get(streamId);
      long firstNanos = earlier == null ? eventLoop.getTimeNanos() : earlier.firstFailureNanos;
      failuresById.put(streamId, new FailedCommand(firstNanos, failure.message()));
      eventLoop.schedule(RETRY_DELAY_NANOS, compareAgain);
    } else {
      controllers.refreshMetadata(_ -> compareAgain.run());
    }
  }

  private Optional<AdminCommand> findCommand(int streamId) {
    Identity identity = primary.compareIdentity(streamId);
    if (identity == Identity.DELETED_LOCALLY) {
      deletionNanosById.putIfAbsent(streamId, eventLoop.getTimeNanos());
      return Optional.empty();
    }
    deletionNanosById.remove(streamId);
    if (identity == Identity.DELETED_IN_PEER) {
      return Optional.of(new DeleteMirror(localMetadata.getVersion(), streamId));
    }
    StreamMetadata local = localMetadata.findStream(streamId).orElse(null);
    return primary
        .findStream(streamId)
        .filter(source -> local == null || new StreamComparison(local, source).lacksSettings())
        .map(
            source ->
                new PutMirror(
                    /* baseVersion= */ 0,
                    streamId,
                    source.name(),
                    localMetadata.getTerm().number(),
                    source.version(),
                    source.getRetention().maxAgeMillis(),
                    source.getPreferredZone(),
                    Origin.countSkips(source.getOrigins())));
  }
}
