package io.orderbus.rig.report;

import io.orderbus.rig.history.HistoryChecker;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.history.Violation;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.workload.Window;
import io.orderbus.rig.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The verdict and figures of a run. The text and the HTML page are both views of the JSON. */
public final class Report {
  private static final int STREAMS_PER_COLLECTION = 100;
  private static final String TEMPLATE_PLACEHOLDER = "{/* report */}";

  private final JsonNode json;

  /** Runs an analysis while the logs of {@code stream} are present. Called from several threads. */
  public interface StreamLoader {
    void runWithLogs(StreamPlan stream, Runnable analysis);
  }

  private record StreamResult(List<Violation> violations, List<Figures> figuresByWindow) {}

  private Report(JsonNode json) {
    this.json = json;
  }

  /** Checks and measures {@code history}. The result does not refer to the history's files. */
  public static Report create(RunHistory history, ServerObservations observations) {
    return create(history, observations, (_, analysis) -> analysis.run());
  }

  /** Checks and measures a history whose logs {@code loader} provides one stream at a time. */
  public static Report create(
      RunHistory history, ServerObservations observations, StreamLoader loader) {
    Workload workload = history.plan().workload();
    List<Window> windows = new ArrayList<>(workload.windows());
    windows.add(
        new Window(
            0,
            workload.durationNanos(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            null,
            null,
            null));
    TimeSeries timeSeries = new TimeSeries(workload);
    StreamResult[] streamResults = new StreamResult[history.plan().streams().size()];
    AtomicInteger checkedStreamCount = new AtomicInteger();
    history.plan().streams().parallelStream()
        .forEach(
            stream -> {
              loader.runWithLogs(
                  stream,
                  () ->
                      streamResults[stream.index()] =
                          new StreamResult(
                              HistoryChecker.findViolations(history, stream),
                              StreamAnalyzer.analyzeStream(history, stream, windows, timeSeries)));
              // Linux allows a process 65,530 mappings. A stream's logs take dozens, until they are
              // collected.
              if (checkedStreamCount.incrementAndGet() % STREAMS_PER_COLLECTION == 0) {
                System.gc();
              }
            });
    List<Violation> violations =
        Arrays.stream(streamResults).flatMap(result -> result.violations().stream()).toList();
    List<List<Figures>> figuresByStream =
        Arrays.stream(streamResults).map(StreamResult::figuresByWindow).toList();
    List<WindowResult> results =
        IntStream.range(0, windows.size())
            .mapToObj(
                index ->
                    WindowResult.evaluateWindow(
                        windows.get(index),
                        figuresByStream.stream().map(figures -> figures.get(index)).toList()))
            .toList();
    return new Report(
        new ReportJson(history, observations)
            .buildJson(
                violations, results.getLast(), results.subList(0, results.size() - 1), timeSeries));
  }

  /** Returns whether the run had no error, no safety violation and no missed limit. */
  public boolean hasPassed() {
    return json.get("passed").booleanValue();
  }

  /** Adds the figures of a second region, in milliseconds. */
  public void addStandbyFigures(Map<String, Duration> figures) {
    ObjectNode standby = ((ObjectNode) json).putObject("standby_ms");
    figures.forEach((name, value) -> standby.put(name, value.toMillis()));
  }

  /** Returns a copy of the JSON report. */
  public JsonNode toJson() {
    return json.deepCopy();
  }

  /** Returns a few lines for a terminal, the last of which is the verdict. */
  public String formatSummary() {
    return ReportSummary.formatSummary(json);
  }

  /** Returns the path of the HTML page that {@link #writeFiles} puts beside {@code jsonFile}. */
  public static Path getHtmlFile(Path jsonFile) {
    String name = jsonFile.getFileName().toString().replaceFirst("\\.json$", "");
    return jsonFile.resolveSibling(name + ".html");
  }

  /** Writes the JSON report, and a self-contained HTML page beside it. */
  public void writeFiles(Path jsonFile) throws IOException {
    Files.createDirectories(jsonFile.toAbsolutePath().getParent());
    Files.writeString(jsonFile, json.toPrettyString() + "\n");
    try (InputStream template =
        Objects.requireNonNull(Report.class.getResourceAsStream("report.html"))) {
      // An unescaped "</script>" in an error message would end the script element.
      String data = json.toString().replace("<", "\\u003c");
      Files.writeString(
          getHtmlFile(jsonFile),
          new String(template.readAllBytes(), StandardCharsets.UTF_8)
              .replace(TEMPLATE_PLACEHOLDER, data));
    }
  }
}
