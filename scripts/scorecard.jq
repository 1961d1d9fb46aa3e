# Formats the runs of scripts/scorecard: {workload, product, failure, report}, with a null report if
# the run wrote none. $has_details adds each run's windows, time series and CPU time.

include "report-format";

def format_number:
  if . == null then "-" elif isinfinite then "inf"
  elif . >= 100 then round | tostring else . * 10 | round / 10 | tostring end;
def format_millis: to_millis | format_number;
def format_cores: . * 100 | round / 100 | tostring;

# The rate factor of each window of hot-steps.yaml.
def hot_steps: [1, 2, 3, 4, 5, 6, 8];
def find_highest_step: ([0] + hot_steps)[.windows | map(.passed) + [false] | index(false)];

def describe_history:
  if .errors != [] then "ERROR" elif .safety_violations != [] then "VIOLATION" else "ok" end;

def format_run:
  [.workload, .product] + (
    if .report == null then [range(10) | "-"] + [.failure]
    else .workload as $workload | .report | [.windows[].limits[].passed] as $limits
      | [ .ack_latency_us.infinite_samples, .orders.unknown,
          (.ack_latency_us.p50, .ack_latency_us.p99, .read_latency_us.p99 | format_millis),
          (.max_stall_ms | to_number | format_number),
          (.server_cpu_cores | format_number), (.resources.steal_cores | format_cores),
          "\($limits | map(select(.)) | length)/\($limits | length)",
          (if $workload == "hot-steps" then find_highest_step else "-" end),
          describe_history ]
    end)
  | map(tostring) | format_row;

# Splits a time series from time 0 on into intervals of $seconds.
def split_series($series; $seconds):
  .[-$series.start_s / $series.bucket_s | floor:] as $values
  | ($seconds / $series.bucket_s | ceil) as $bucket_count
  | range(0; $values | length; $bucket_count) | $values[.:. + $bucket_count];

# Sums the threads of the same name over the processes of a kind, such as "broker".
def format_thread_groups:
  [ .resources.processes | to_entries[] | .key as $process | ($process | sub("-.*"; "")) as $kind
    | .value.threads | to_entries[]
    | {name: "\($kind)/\(.key | sub("^\($process)"; "loop") | .[:10])"} + .value ]
  | group_by(.name)
  | map({name: .[0].name, cpu: (map(.cpu_cores) | add), wait: (map(.run_queue_wait_cores) | add)})
  | map(select(.cpu >= 0.1)) | sort_by(-.cpu)
  | map("\(.name) \(.cpu | format_cores)+\(.wait | format_number)") | join(", ");

def format_details:
  "", "\(.workload), \(.product):", (.report | .time_series as $series
  | (.duration_s / 60 | ceil) as $seconds
  | "windows (ack p50/p99/p99.99, read p99, stall, rejected): " + (.windows | map(
      "\(.from_s)-\(.to_s)s \([.ack_latency_us["p50", "p99", "p99.99"] | format_millis] | join("/"))"
      + " \(.read_latency_us.p99 | format_millis) \(.max_stall_ms | to_number | format_number)"
      + " \(.ack_latency_us.infinite_samples)") | join("; ")),
    "worst ack p99 in each \($seconds) s: " + ([$series.ack_latency_us.p99
      | split_series($series; $seconds) | (max // 0) / 1000 | round | tostring] | join(" ")),
    (select(.orders.rejected > 0) | "rejected, thousands/s: " + ([$series.rejected_per_second
      | split_series($series; $seconds) | add / length / 1000 | ceil | tostring] | join(" "))),
    "owner changes (second:count): " + ([.ownership[].from_s | select(. >= 0) | floor]
      | group_by(.) | map("\(.[0]):\(length)") | join(" ")),
    "p99 of send delay \(.send_delay_us.p99 | format_millis), of delay line"
      + " \(.resources.delay_line_lateness_us.p99 | format_millis), of floor \(.floor.total_us.p99 | format_millis)",
    "cores+run queue: " + format_thread_groups,
    (.errors[0] // .safety_violations[0] // empty | tostring | .[:160]));

( [ "workload", "product", "rejected", "unknown", "p50", "p99", "read p99", "stall", "cores", "steal",
    "limits", "step", "history" ] | format_row, (map("-") | format_row)),
(sort_by(.workload, .product)[] | format_run),
(.[] | select($has_details and .report != null) | format_details)
