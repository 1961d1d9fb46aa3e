# Formats an array of rig reports as a Markdown table. Ratios divide the first report's system.

include "report-format";

def compute_median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
def format_number:
  if isinfinite then "infinite" elif isnan then "-" else . * 100 | round / 100 | tostring end;

# Maps a report to an object from each row's label to its value.
def extract_figures:
  . as $report
  | [ (("ack", "read", "output") as $kind | ("p50", "p99", "p99.99") as $percentile
       | {"\($kind) \($percentile), ms": ($report["\($kind)_latency_us"][$percentile] | to_millis)}),
      (("p50", "p99") as $percentile
       | {"floor \($percentile), ms": ($report.floor.total_us[$percentile] | to_millis)}),
      {"ack p50 / floor p50": ((.ack_latency_us.p50 | to_millis) / (.floor.total_us.p50 | to_millis))},
      {"send delay p99, ms": (.send_delay_us.p99 | to_millis)},
      {"max stall, ms": (.max_stall_ms | to_number)},
      {"rejected orders": .orders.rejected},
      {"server cores": .server_cpu_cores},
      {"steal time, cores": .resources.steal_cores} ]
  | add;

. as $reports
| (reduce .[].system as $system ([]; if index([$system]) then . else . + [$system] end)) as $systems
| [$systems[] as $system | map(select(.system == $system) | extract_figures)] as $figures
| "\(.[0].workload), rate factor \(.[0].rate_factor), \(.[0].duration_s) s:"
    + " median (worst) of \($figures[0] | length) alternating runs"
    + (if .[0].emulated_sync_latency_us then ". EMULATED storage: not a durable result" else "" end),
  "",
  (([""] + $systems + ($systems[1:] | map("\($systems[0]) / \(.)"))) | format_row, (map("---") | format_row)),
  ( ($figures[0][0] | to_entries[] | select(.value != null) | .key) as $row_name
    | ($figures | map(map(.[$row_name]))) as $values
    | ($values | map(compute_median)) as $medians
    | [$row_name]
      + ($values | map("\(compute_median | format_number) (\(max | format_number))"))
      + ($medians[1:] | map(if . == 0 then "-" else $medians[0] / . | format_number end))
    | format_row ),
  "",
  "Runs with an error or a safety violation: "
    + ($reports | map(select(.errors + .safety_violations != []) | .system)
       | if . == [] then "none" else join(", ") end)
