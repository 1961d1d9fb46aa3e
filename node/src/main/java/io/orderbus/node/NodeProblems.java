package io.orderbus.node;

import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Collects the current problems of a node's components, for the cluster's status and the node's
 * metrics. It polls them, so a problem ends when its source no longer reports it. Used on the
 * node's event loop.
 */
public final class NodeProblems {
  /** A component that can have problems. */
  public interface Source {
    /**
     * Passes each current problem to {@code sink}. Called on the event loop several times a second,
     * so it must not block, or add or remove a source.
     */
    void reportProblems(Consumer<ReportedProblem> sink);
  }

  // These two limits bound the size of a node's report.
  static final int MAX_CAUSES_PER_KIND = 16;
  static final int MAX_DESCRIPTION_LENGTH = 1000;

  /** The problems with which a node cannot do its part. */
  private static final Set<Kind> UNREADY_KINDS =
      Set.of(
          Kind.METADATA_COMMITS_STALLED,
          Kind.WRONG_ZONE,
          Kind.DISK_STALLED,
          Kind.DISK_FAILING,
          Kind.CONTROLLER_LAGGING);

  private record Cause(boolean concernsNode, String description, String action) {}

  private final Set<Source> sources = new LinkedHashSet<>();
  private Supplier<AccessDigests> accessDigests = () -> AccessDigests.NONE;

  /** Sets the source of the digests that the status compares between nodes. */
  public void setAccessDigests(Supplier<AccessDigests> source) {
    accessDigests = source;
  }

  public AccessDigests getAccessDigests() {
    return accessDigests.get();
  }

  /** Polls {@code source} until the result is cancelled. */
  public Cancellable addSource(Source source) {
    sources.add(source);
    return () -> sources.remove(source);
  }

  /** Returns the current problems, most urgent first, merged if only their streams differ. */
  public List<ReportedProblem> collectProblems() {
    Map<Kind, Map<Cause, Set<Integer>>> causesByKind = new EnumMap<>(Kind.class);
    Consumer<ReportedProblem> sink =
        problem ->
            mergeProblem(
                problem, causesByKind.computeIfAbsent(problem.kind(), _ -> new LinkedHashMap<>()));
    sources.forEach(source -> source.reportProblems(sink));

    List<ReportedProblem> problems = new ArrayList<>();
    causesByKind.forEach(
        (kind, streamIdsByCause) ->
            streamIdsByCause.forEach(
                (cause, streamIds) ->
                    problems.add(
                        new ReportedProblem(
                            kind, List.copyOf(streamIds), cause.description, cause.action))));
    return List.copyOf(problems);
  }

  /** Returns the description of the most urgent problem that makes the node unready. */
  public Optional<String> findReadinessProblem() {
    return collectProblems().stream()
        .filter(problem -> UNREADY_KINDS.contains(problem.kind()))
        .map(ReportedProblem::description)
        .findFirst();
  }

  private static void mergeProblem(
      ReportedProblem problem, Map<Cause, Set<Integer>> streamIdsByCause) {
    boolean concernsNode = problem.streamIds().isEmpty();
    Cause cause = new Cause(concernsNode, truncateText(problem.description()), problem.action());
    if (streamIdsByCause.size() >= MAX_CAUSES_PER_KIND && !streamIdsByCause.containsKey(cause)) {
      cause =
          new Cause(
              concernsNode,
              "further problems of this kind, whose details are omitted.",
              "Resolve the listed ones first.");
    }
    streamIdsByCause.computeIfAbsent(cause, _ -> new TreeSet<>()).addAll(problem.streamIds());
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_DESCRIPTION_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_DESCRIPTION_LENGTH));
  }
}
