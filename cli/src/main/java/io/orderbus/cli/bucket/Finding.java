package io.orderbus.cli.bucket;

import io.orderbus.broker.offline.Problem;
import io.orderbus.server.process.ExitCode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A {@link Problem}, as the commands print it. */
record Finding(
    String stream,
    int streamId,
    String kind,
    long startOffset,
    long endOffset,
    @Nullable String key,
    String message) {
  private static final String GAP = "gap";
  private static final String ARCHIVED = "archived";

  static Finding of(String streamName, int streamId, Problem problem) {
    return new Finding(
        streamName,
        streamId,
        problem.kind().name().toLowerCase(Locale.ROOT),
        problem.startOffset(),
        problem.endOffset(),
        problem.key(),
        problem.message());
  }

  static ExitCode getExitCode(List<Finding> findings) {
    if (findings.isEmpty()) {
      return ExitCode.SUCCESS;
    }
    List<String> defects =
        findings.stream().map(Finding::kind).filter(kind -> !kind.equals(ARCHIVED)).toList();
    if (defects.isEmpty()) {
      return ExitCode.UNREADABLE;
    }
    return defects.stream().allMatch(GAP::equals) ? ExitCode.GAP : ExitCode.CORRUPT;
  }

  /** Returns the state of a stream or bucket that has {@code problems}. */
  static String formatState(List<Problem> problems) {
    if (problems.isEmpty()) {
      return "intact";
    }
    return problems.stream().allMatch(problem -> problem.kind() == Problem.Kind.ARCHIVED)
        ? ARCHIVED
        : "damaged";
  }

  String formatLine() {
    return "%s in stream %s: %s%s"
        .formatted(
            kind,
            stream.isEmpty() ? "#" + streamId : stream,
            key == null ? "" : key + ": ",
            message);
  }
}
