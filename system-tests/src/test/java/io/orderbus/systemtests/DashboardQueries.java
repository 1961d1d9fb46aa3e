package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Evaluates the queries of a Grafana dashboard with promtool. */
final class DashboardQueries {
  private static final Pattern LEGEND_LABEL = Pattern.compile("\\{\\{(\\w+)}}");

  private DashboardQueries() {}

  /**
   * Asserts that each query of {@code dashboardFile} has a result with the labels of its legend.
   *
   * @param scrapes the servers' responses to {@code /metrics}. Their counters rise, and their
   *     gauges are 1, so that no comparison or rate is empty.
   */
  static void assertQueriesHaveResults(Path dashboardFile, String scrapes, Path outputDirectory)
      throws IOException, InterruptedException {
    List<Map<String, String>> series =
        scrapes
            .lines()
            .filter(line -> line.startsWith("orderbus_"))
            .map(line -> line.substring(0, line.lastIndexOf(' ')))
            .distinct()
            .map(name -> Map.of("series", name, "values", getValues(name)))
            .toList();
    List<Map<String, String>> checks = new ArrayList<>();
    for (JsonNode panel : JsonMapper.shared().readTree(dashboardFile).get("panels")) {
      for (JsonNode target : panel.get("targets")) {
        // promtool expects no result, since a check has no exp_samples.
        listRequiredResults(target).stream()
            .map(query -> Map.of("expr", "absent(%s)".formatted(query), "eval_time", "2m"))
            .forEach(checks::add);
      }
    }
    assertThat(checks).isNotEmpty();
    Map<String, Object> test =
        Map.of("interval", "15s", "input_series", series, "promql_expr_test", checks);
    Path testFile =
        Files.writeString(
            outputDirectory.resolve("dashboard-test.yml"),
            JsonMapper.shared().writeValueAsString(Map.of("tests", List.of(test))));
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", testFile.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(promtool.waitFor()).as("queries without a result: %s", output).isZero();
  }

  private static String getValues(String series) {
    return series.contains("_total{") || series.contains("_bucket{") ? "1+1x8" : "1+0x8";
  }

  /** Returns the target's query, and for each label of its legend, the series that have it. */
  private static List<String> listRequiredResults(JsonNode target) {
    String query =
        target
            .get("expr")
            .asString()
            .replace("=\"$cluster\"", "!=\"\"")
            .replace("$__rate_interval", "1m");
    List<String> queries = new ArrayList<>(List.of(query));
    LEGEND_LABEL
        .matcher(target.get("legendFormat").asString())
        .results()
        .map(label -> "(%s) unless on (%s) vector(1)".formatted(query, label.group(1)))
        .forEach(queries::add);
    return queries;
  }
}
