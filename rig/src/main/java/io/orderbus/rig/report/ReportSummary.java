package io.orderbus.rig.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Formats the JSON report as a few lines of text. */
final class ReportSummary {
  private final List<String> lines = new ArrayList<>();

  private ReportSummary() {}

  static String formatSummary(JsonNode report) {
    ReportSummary summary = new ReportSummary();
    summary.addFigures(report);
    summary.addVerdicts(report);
    return String.join("\n", summary.lines);
  }

  private void addFigures(JsonNode report) {
    addLine(
        "workload",
        "%s on %s, rate factor %s"
            .formatted(
                report.get("workload").asString(),
                report.get("system").asString(),
                report.get("rate_factor")));
    if (report.hasNonNull("emulated_sync_latency_us")) {
      addLine(
          "storage",
          "EMULATED, not durable: memory, with each sync delayed by "
              + formatMillis(report.get("emulated_sync_latency_us"), 1e-3));
    }
    addLine("records/s", report.get("records_per_second").asString());
    JsonNode orders = report.get("orders");
    addLine(
        "orders",
        "%s committed, %s rejected, %s unresolved"
            .formatted(orders.get("committed"), orders.get("rejected"), orders.get("unresolved")));
    for (String key : List.of("ack_latency", "read_latency", "output_latency", "send_delay")) {
      JsonNode latency = report.get(key + "_us");
      if (!latency.isNull()) {
        List<String> values =
            List.of("p50", "p99", "p99.99", "max").stream()
                .map(name -> name + " " + formatMillis(latency.get(name), 1e-3))
                .toList();
        addLine(key.replace('_', ' '), String.join(", ", values));
      }
    }
    if (report.hasNonNull("clock_error_us")) {
      addLine("clock error", "at most " + formatMillis(report.get("clock_error_us"), 1e-3));
    }
    if (report.hasNonNull("floor")) {
      addFloor(report.get("floor"));
    }
    for (String key :
        List.of("max_stall", "max_refusal_time", "max_outcome_time", "max_catch_up_time")) {
      if (report.hasNonNull(key + "_ms")) {
        addLine(key.replace('_', ' '), formatMillis(report.get(key + "_ms"), 1));
      }
    }
    if (report.hasNonNull("standby_ms")) {
      List<String> values =
          report.get("standby_ms").properties().stream()
              .map(
                  figure ->
                      "%s %s ms".formatted(figure.getKey().replace('_', ' '), figure.getValue()))
              .toList();
      addLine("standby", String.join(", ", values));
    }
    if (report.hasNonNull("owner_changes")) {
      addLine("owner changes", report.get("owner_changes").asString());
    }
    if (report.hasNonNull("server_cpu_cores")) {
      double cores = report.get("server_cpu_cores").doubleValue();
      addLine("server CPU", String.format(Locale.ROOT, "%.2f cores", cores));
    }
    if (report.hasNonNull("resources")) {
      addResources(report.get("resources"));
    }
  }

  private void addResources(JsonNode resources) {
    addLine(
        "machine",
        "%s cores used, %s of run-queue wait, %s of steal time"
            .formatted(
                resources.get("cpu_cores"),
                resources.get("run_queue_wait_cores"),
                resources.get("steal_cores")));
    JsonNode lateness = resources.get("delay_line_lateness_us");
    if (!lateness.isNull()) {
      addLine(
          "delay line",
          "late by p50 %s, p99 %s; %s packets overflowed"
              .formatted(
                  formatMillis(lateness.get("p50"), 1e-3),
                  formatMillis(lateness.get("p99"), 1e-3),
                  resources.get("delay_line_overflows")));
    }
  }

  private void addFloor(JsonNode floor) {
    String pair = floor.get("median_pair").asString();
    addLine(
        "floor",
        "p50 %s, p99 %s (p50 of round trip %s %s, of synced write %s)"
            .formatted(
                formatMillis(floor.at("/total_us/p50"), 1e-3),
                formatMillis(floor.at("/total_us/p99"), 1e-3),
                pair,
                formatMillis(floor.at("/round_trip_us/" + pair + "/p50"), 1e-3),
                formatMillis(floor.at("/synced_write_us/p50"), 1e-3)));
  }

  private void addVerdicts(JsonNode report) {
    for (JsonNode fault : report.get("faults")) {
      if (fault.get("skipped").booleanValue()) {
        addLine(
            "skipped fault",
            "%s at %s s matched no process"
                .formatted(fault.get("action").asString(), fault.get("start_s")));
      }
    }
    report.get("windows").forEach(this::addWindow);
    for (JsonNode violation : report.get("safety_violations")) {
      addLine(
          "VIOLATION",
          "%s in stream %s (%s times): %s"
              .formatted(
                  violation.get("rule").asString(),
                  violation.get("stream"),
                  violation.get("count"),
                  violation.get("first_example").asString()));
    }
    if (report.get("safety_violations").isEmpty()) {
      addLine("safety", "no violation");
    }
    report.get("errors").forEach(error -> addLine("ERROR", error.asString()));
    lines.add(report.get("passed").booleanValue() ? "PASSED" : "FAILED");
  }

  private void addWindow(JsonNode window) {
    String verdict = window.get("passed").booleanValue() ? "passed" : "FAILED";
    addLine(
        "window", "%s s to %s s %s".formatted(window.get("from_s"), window.get("to_s"), verdict));
    for (JsonNode limit : window.get("limits")) {
      if (!limit.get("passed").booleanValue()) {
        addLine(
            "",
            "  %s%s is %s, limit %s"
                .formatted(
                    limit.get("name").asString(),
                    limit.hasNonNull("stream") ? " of stream " + limit.get("stream") : "",
                    formatMillis(limit.get("actual_ms"), 1),
                    formatMillis(limit.get("limit_ms"), 1)));
      }
    }
  }

  private void addLine(String label, String text) {
    lines.add("%-17s %s".formatted(label, text));
  }

  private static String formatMillis(JsonNode time, double millisPerUnit) {
    return time.isNumber()
        ? String.format(Locale.ROOT, "%.2f ms", time.doubleValue() * millisPerUnit)
        : "infinite";
  }
}
