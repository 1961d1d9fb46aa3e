// Polls status.json and shows it. Every value reaches the page as a text node, never as markup.
"use strict";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 4000;
const MAX_ROW_COUNT = 100;
const MAX_SUBJECT_COUNT = 6;
const SERIES_COLOR_COUNT = 4;
// The thresholds of the alert rules.
const P99_LIMIT_MICROS = 10e3;
const P9999_LIMIT_MICROS = 50e3;
const SLOW_ACK_LIMIT = 0.01;
const OFFLOAD_LAG_LIMIT_MICROS = 60e6;
const READER_LAG_LIMIT_MICROS = 5e6;
const STATE_ORDER = ["unavailable", "degraded", "unknown", "healthy"];
const NO_VALUE = "–";

const getElement = id => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return element;
}

/** Leaves unchanged content alone, so that text that the user has selected stays selected. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  [...parent.children].slice(children.length).forEach(child => child.remove());
}

const createBadge = state => createElement("span", `badge ${state}`, state);
const createNote = (...children) => createElement("div", "note", ...children);
const highlightIf = (condition, text, stateClass = "degraded") =>
  condition ? createElement("span", `highlighted ${stateClass}`, text) : text;
const getSeriesClass = zoneIndex => `series-${Math.min(zoneIndex, SERIES_COLOR_COUNT - 1)}`;

const formatCount = count => count == null ? NO_VALUE : count.toLocaleString("en-US");
const formatPlural = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatTime = millis => new Date(millis).toISOString().slice(11, 19);

/** Uses the largest of `units`, pairs of size and name, that `value` reaches. */
function formatScaled(value, units) {
  if (value == null) return NO_VALUE;
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return Number((value / size).toPrecision(3)) + name;
}

const formatMicros = micros => formatScaled(micros, [[1e3, " ms"], [1e6, " s"], [60e6, " min"], [3600e6, " h"]]);
const formatRate = rate => formatScaled(rate, [[1, ""], [1e3, "k"], [1e6, "M"]]);
const formatBytes = bytes =>
  formatScaled(bytes, [[1, " B"], [2 ** 10, " KiB"], [2 ** 20, " MiB"], [2 ** 30, " GiB"], [2 ** 40, " TiB"]]);
const formatDuration = (micros, limitMicros) => highlightIf(micros > limitMicros, formatMicros(micros));
const formatLag = (lag, limitMicros) => lag?.record_count === 0 ? "0" : formatDuration(lag?.age_micros, limitMicros);

function createProblem(problem) {
  const hiddenCount = problem.subjects.length - MAX_SUBJECT_COUNT;
  const subjects = problem.subjects.slice(0, MAX_SUBJECT_COUNT).join(", ")
    + (hiddenCount > 0 ? ` and ${formatCount(hiddenCount)} more` : "");
  return createElement("div", `problem ${problem.verdict === "healthy" ? "unknown" : problem.verdict}`,
    createElement("strong", "", subjects), ": ", problem.description,
    createElement("div", "action", problem.action));
}

function createFigures({ acks, streams, has_leader }) {
  const findMaxLag = key => streams.map(stream => stream.figures?.[key]).filter(Boolean)
    .reduce((max, lag) => max && max.age_micros >= lag.age_micros ? max : lag, undefined);
  const availableCount = streams.filter(stream => stream.state !== "unavailable").length;
  const availability = `${formatCount(availableCount)} / ${formatCount(streams.length)}`;
  return [
    ["Records per second", formatCount(acks.per_second)],
    ["Ack p50", formatMicros(acks.p50_micros)],
    ["Ack p99", formatDuration(acks.p99_micros, P99_LIMIT_MICROS)],
    ["Ack p99.99", formatDuration(acks.p9999_micros, P9999_LIMIT_MICROS)],
    ["Streams available",
      has_leader ? highlightIf(availableCount < streams.length, availability, "unavailable") : NO_VALUE],
    ["Longest reader lag", formatLag(findMaxLag("reader_lag"), READER_LAG_LIMIT_MICROS)],
    ["Longest offload lag", formatLag(findMaxLag("offload_lag"), OFFLOAD_LAG_LIMIT_MICROS)],
  ].map(([label, value]) => createElement("div", "card", createNote(label), createElement("div", "value", value)));
}

/** Returns the ticks of a logarithmic axis that includes the p99 objective, and its scale from 0 to 1. */
function createLatencyAxis(maxMicros) {
  const maxExponent = Math.max(5, Math.ceil(Math.log10(maxMicros)));
  return {
    ticks: Array.from({ length: maxExponent - 1 }, (_, index) => 10 ** (index + 2)),
    scale: micros => Math.max(0, Math.log10(micros) - 2) / (maxExponent - 2),
    objective: P99_LIMIT_MICROS,
  };
}

function createRateAxis(maxRate) {
  const minStep = Math.max(1, maxRate / 4);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 5, 10].map(factor => factor * magnitude).find(candidate => candidate >= minStep);
  const stepCount = Math.max(1, Math.ceil(maxRate / step));
  return {
    ticks: Array.from({ length: stepCount + 1 }, (_, index) => index * step),
    scale: rate => rate / (stepCount * step),
  };
}

/** Draws one line per zone from the history's field `key`. An unknown value leaves a gap. */
function drawChart(name, status, key, createAxis, formatValue) {
  const svg = getElement(`${name}-chart`);
  const series = status.zones.map(zone => zone.ack_history.map(point => point[key]));
  const axis = createAxis(Math.max(1, ...series.flat()));
  const lastIndex = (series[0]?.length ?? 1) - 1;
  const left = 52, right = svg.clientWidth - 6, top = 8, bottom = svg.clientHeight - 20;
  const getX = index => (left + (right - left) * index / lastIndex).toFixed(1);
  const getY = value => (bottom - (bottom - top) * axis.scale(value)).toFixed(1);

  const elements = axis.ticks.flatMap(tick => [
    createSvgElement("line",
      { x1: left, x2: right, y1: getY(tick), y2: getY(tick), class: tick === axis.objective ? "objective" : "" }),
    createSvgElement("text", { x: left - 6, y: getY(tick), dy: 4, "text-anchor": "end" }, formatValue(tick)),
  ]);
  for (let index = 0; index < lastIndex; index++) {
    const time = formatTime(status.time_millis - (lastIndex - index + 1) * 1000);
    if (time.endsWith(":00")) {
      elements.push(createSvgElement("line", { x1: getX(index), x2: getX(index), y1: top, y2: bottom + 3 }));
      if (getX(index) < right - 16) {
        elements.push(
          createSvgElement("text", { x: getX(index), y: bottom + 16, "text-anchor": "middle" }, time.slice(0, 5)));
      }
    }
  }
  series.forEach((values, zoneIndex) => {
    const steps = values.map((value, index) => {
      if (value == null) return "";
      const point = `${getX(index)},${getY(value)}`;
      // A segment of length 0 shows a single value as a dot.
      return values[index - 1] == null ? `M${point}L${point}` : `L${point}`;
    });
    elements.push(createSvgElement("path", { d: steps.join(""), class: getSeriesClass(zoneIndex) }));
  });
  svg.replaceChildren(...elements);
  updateChildren(getElement(`${name}-legend`), status.zones.map((zone, zoneIndex) =>
    createElement("span", `key ${getSeriesClass(zoneIndex)}`, `${zone.name}: ${formatValue(zone.acks[key])}`)));
}

function createSpaceBar(label, usedBytes, totalBytes, stateClass, ...description) {
  const used = createElement("div", stateClass);
  used.style.width = `${totalBytes > 0 ? 100 * usedBytes / totalBytes : 100}%`;
  return createElement("div", "note space", label, createElement("div", "bar", used),
    createElement("span", "", `${formatBytes(usedBytes)} of ${formatBytes(totalBytes)}`, ...description));
}

function createNodeDetails({ activity, broker, target }) {
  if (broker) {
    return [createNote(
      `owns ${formatPlural(broker.owned_stream_count, "stream")} · `,
      `${formatPlural(broker.client_connection_count, "client connection")} · ${formatRate(activity.per_second)} records/s · p99 `,
      formatDuration(activity.p99_micros, P99_LIMIT_MICROS))];
  }
  if (!target) return [createNote("no report")];
  const seconds = target.full ? null : target.seconds_until_spill_is_full;
  const stateClass = target.full ? "full" : seconds == null ? "unknown" : "degraded";
  return [
    createNote(`${formatRate(activity.per_second)} syncs/s · p50 ${formatMicros(activity.p50_micros)} · p99 `,
      formatDuration(activity.p99_micros, P99_LIMIT_MICROS)),
    createSpaceBar("WAL", target.wal_used_bytes, target.wal_bytes, target.full ? "full" : "unknown"),
    createSpaceBar("Spill", target.spill_used_bytes, target.spill_used_bytes + target.spill_free_bytes, stateClass,
      ...seconds == null ? [] : [" · ", highlightIf(true, `full in ${formatMicros(seconds * 1e6)}`)]),
  ];
}

function getZoneState(nodes) {
  const states = nodes.map(node => node.state).filter(state => state !== "drained" && state !== "lost");
  if (states.length === 0) return "drained";
  if (!states.every(state => state === states[0])) return "degraded";
  return states[0] === "up" && nodes.some(node => node.target?.full) ? "degraded" : states[0];
}

function createZone(zone, zoneIndex) {
  const state = getZoneState(zone.nodes);
  return createElement("div", `card zone ${state}`,
    createElement("div", "heading",
      createElement("h2", `key ${getSeriesClass(zoneIndex)}`, `Zone ${zone.name}`),
      createElement("span", "last", createBadge(state))),
    ...zone.nodes.map(node => createElement("div", "node",
      createElement("div", "heading",
        createElement("h3", "", node.id), createElement("span", "note", `${node.role} · ${node.address}`),
        createElement("span", "last", createBadge(node.target?.full ? "full" : node.state))),
      ...createNodeDetails(node))));
}

const createController = controller => createElement("div", "heading",
  createElement("h3", "", controller.id), createElement("span", "note", controller.address),
  createBadge(controller.state));

/** Each column has a label, a sort key, and a function that formats that key. */
const COLUMNS = [
  ["Stream", stream => stream.name, String],
  ["State", stream => STATE_ORDER.indexOf(stream.state), index => createBadge(STATE_ORDER[index])],
  ["Owner", stream => stream.owner, owner => owner || NO_VALUE],
  ["Replicas", stream => stream.replica_zones.join(" "), zones => zones || NO_VALUE],
  ["Epoch", stream => stream.epoch, formatCount],
  ["End offset", stream => stream.figures?.end_offset, formatCount],
  ["Records/s", stream => stream.figures?.records_per_second, formatCount],
  ["Mean ack", stream => stream.figures?.mean_ack_micros, formatMicros],
  ["Over 10 ms", stream => stream.figures?.slow_ack_fraction, fraction =>
    fraction == null ? NO_VALUE : highlightIf(fraction > SLOW_ACK_LIMIT, `${(100 * fraction).toFixed(1)}%`)],
  ["Producers", stream => stream.figures?.producer_count, formatCount],
  ["Readers", stream => stream.figures?.reader_count, formatCount],
  ["Reader lag", stream => stream.figures?.reader_count ? stream.figures.reader_lag.age_micros : null,
    micros => micros === 0 ? "0" : formatDuration(micros, READER_LAG_LIMIT_MICROS)],
  ["Offload lag", stream => stream.figures?.offload_lag?.age_micros,
    micros => micros === 0 ? "0" : formatDuration(micros, OFFLOAD_LAG_LIMIT_MICROS)],
];
const TEXT_COLUMN_COUNT = 4;
const collator = new Intl.Collator("en", { numeric: true });

let lastStatus;
let sortOrder = { columnIndex: 1, ascending: true };

function compareStreams(first, second) {
  const [, getKey] = COLUMNS[sortOrder.columnIndex];
  const [firstKey, secondKey] = [getKey(first) ?? -1, getKey(second) ?? -1];
  const order = typeof firstKey === "string" ? collator.compare(firstKey, secondKey) : firstKey - secondKey;
  return (sortOrder.ascending ? order : -order) || collator.compare(first.name, second.name);
}

function renderStreams() {
  const filter = getElement("filter").value.trim().toLowerCase();
  const matches = lastStatus.streams
    .filter(stream => [stream.name, stream.owner, stream.state].some(text => text.toLowerCase().includes(filter)))
    .sort(compareStreams);
  const shown = matches.slice(0, MAX_ROW_COUNT);
  const table = getElement("streams");
  updateChildren(table.tBodies[0], shown.map(stream => createElement("tr", "",
    ...COLUMNS.map(([, getKey, format]) => createElement("td", "", format(getKey(stream)))))));
  [...table.tHead.rows[0].cells].forEach((cell, index) => {
    cell.ariaSort = index !== sortOrder.columnIndex ? null : sortOrder.ascending ? "ascending" : "descending";
  });
  getElement("stream-count").textContent = lastStatus.streams.length === 0
    ? "none yet; create one with: orderbus stream create NAME"
    : `${formatCount(shown.length)} of ${formatCount(lastStatus.streams.length)} shown`;
}

function renderVerdict(verdict, label) {
  Object.assign(getElement("verdict"), { className: `badge ${verdict}`, textContent: label });
  document.title = [label, lastStatus?.cluster_id, "orderbus"].filter(Boolean).join(" · ");
}

function renderStatus(status) {
  lastStatus = status;
  Object.assign(document.querySelector("main"), { hidden: false, className: "" });
  getElement("connection").hidden = true;
  getElement("cluster").textContent = status.cluster_id;
  getElement("source").textContent = `as seen by ${status.served_by} at ${formatTime(status.time_millis)} UTC`;
  renderVerdict(status.verdict, status.verdict);
  updateChildren(getElement("problems"), status.problems.map(createProblem));
  updateChildren(getElement("figures"), createFigures(status));
  drawChart("latency", status, "p99_micros", createLatencyAxis, formatMicros);
  drawChart("rate", status, "per_second", createRateAxis, formatRate);
  updateChildren(getElement("zones"), status.zones.map(createZone));
  updateChildren(getElement("controllers"), status.controllers.map(createController));
  renderStreams();
}

function renderFailure(error) {
  renderVerdict("unavailable", "no connection");
  document.querySelector("main").className = "stale";
  const age = lastStatus ? ` The figures are from ${formatTime(lastStatus.time_millis)} UTC.` : "";
  Object.assign(getElement("connection"), {
    hidden: false,
    textContent: `No status from ${lastStatus?.served_by ?? location.host} (${error.message}).${age}`
      + " Each controller serves this page.",
  });
}

async function pollStatus() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (!response.ok) throw new Error((await response.text()).trim());
    renderStatus(await response.json());
  } catch (error) {
    renderFailure(error);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

getElement("streams").tHead.rows[0].append(...COLUMNS.map(([label], columnIndex) => {
  const button = createElement("button", "", label);
  button.addEventListener("click", () => {
    const isSorted = sortOrder.columnIndex === columnIndex;
    sortOrder = { columnIndex, ascending: isSorted ? !sortOrder.ascending : columnIndex < TEXT_COLUMN_COUNT };
    renderStreams();
  });
  return createElement("th", "", button);
}));
getElement("filter").addEventListener("input", renderStreams);
pollStatus();
