package io.orderbus.protocol.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects problems, and merges those that differ only in their subject. */
final class Findings {
  private record Cause(Problem.Kind kind, String description, String action) {}

  private final Map<Cause, List<String>> subjectsByCause = new LinkedHashMap<>();

  void add(Problem.Kind kind, String subject, String description, String action) {
    add(kind, List.of(subject), description, action);
  }

  void add(Problem.Kind kind, List<String> subjects, String description, String action) {
    subjectsByCause
        .computeIfAbsent(new Cause(kind, description, action), unused -> new ArrayList<>())
        .addAll(subjects);
  }

  /** Returns the problems, most urgent first. */
  List<Problem> getProblems() {
    List<Problem> problems = new ArrayList<>();
    subjectsByCause.forEach(
        (cause, subjects) ->
            problems.add(
                new Problem(
                    cause.kind,
                    subjects.stream().distinct().sorted().toList(),
                    cause.description,
                    cause.action)));
    problems.sort(
        Comparator.comparing((Problem problem) -> problem.kind().getVerdict())
            .reversed()
            .thenComparing(Problem::kind));
    return List.copyOf(problems);
  }
}
