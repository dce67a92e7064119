// Polls the leader's report and renders it. Server text is only ever inserted as text nodes.
"use strict";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const MAX_BATCH_ROWS = 19;
const MAX_WORKER_ROWS = 8;
const DENSE_WORKER_COUNT = 100;
const HIGH_LOG_USAGE_PERCENT = 80;
const CHART_HEIGHT = 160;

/** Each stage's name, and the field of a batch that holds its end. */
const STAGES = [
  ["cut", "planned_millis"],
  ["map", "mapped_millis"],
  ["reduce", "reduced_millis"],
  ["commit", "committed_millis"],
  ["publish", "published_millis"],
];

/** Each counter's label, the part of the report that holds it, and its metric. */
const COUNTERS = [
  ["Resends verified as duplicates", "metrics", "duplicate_records_total"],
  ["Reused ids with other values", "metrics", "sequence_conflicts_total"],
  ["Unverified duplicates", "metrics", "unverified_duplicates_total"],
  ["Rejected writes: duplicate *", "ledger_metrics", "ledger_duplicate_writes_total"],
  ["Rejected writes: stale epoch *", "ledger_metrics", "ledger_stale_epoch_writes_total"],
  ["Rejected writes: checksum conflict *", "ledger_metrics", "ledger_checksum_conflicts_total"],
  ["Partitions recovered *", "metrics", "partition_recoveries_total"],
];

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const formatCompact = (value) => compactFormat.format(value);
const formatCount = (value) => value.toLocaleString("en");
const formatTime = (epochMillis) => new Date(epochMillis).toLocaleTimeString("en-GB");
const getElement = (id) => document.getElementById(id);

function formatDuration(millis) {
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(1)} s`;
  return `${Math.round(millis / 60_000)} min`;
}

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Creates a table row from cells, or from the content of cells. */
function createRow(...cells) {
  const toCell = (cell) => (cell instanceof HTMLTableCellElement ? cell : createElement("td", {}, cell));
  return createElement("tr", {}, ...cells.map(toCell));
}

function createWarningCell(count) {
  return createElement("td", { className: count > 0 ? "degraded" : "" }, formatCount(count));
}

/** Returns a function that draws one field of the samples. */
function createChart(id, field, formatValue) {
  const container = getElement(id);
  const readColor = (name) => () => getComputedStyle(container).getPropertyValue(name);
  const axisStyle = {
    stroke: readColor("--muted"),
    grid: { stroke: readColor("--line"), width: 1 },
    ticks: { show: false },
  };
  const formatPoint = (format) => (_, value) => (value === null ? "" : format(value));
  const formatSeconds = (seconds) => formatTime(seconds * 1000);
  const options = {
    width: container.clientWidth,
    height: CHART_HEIGHT,
    cursor: { y: false, drag: { x: false } },
    scales: { y: { range: (_, minimum, maximum) => [0, Math.max(10, maximum * 1.15)] } },
    axes: [
      { ...axisStyle, size: 24, space: 90, incrs: [1, 2, 5, 10, 15, 30, 60, 120, 300, 3600], values: (_, ticks) => ticks.map(formatSeconds) },
      { ...axisStyle, size: 56, values: (_, ticks) => ticks.map(formatValue) },
    ],
    series: [
      { label: "Time", value: formatPoint(formatSeconds) },
      {
        label: "Value",
        value: formatPoint(formatValue),
        stroke: readColor("--accent"),
        fill: "#2563c922",
        width: 1.5,
        points: { show: true, size: 3 },
      },
    ],
  };
  const plot = new uPlot(options, [[], []], container);
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: CHART_HEIGHT })).observe(container);
  return (samples) =>
    plot.setData([samples.map((sample) => sample.time_millis / 1000), samples.map((sample) => sample[field])]);
}

function renderBanner(state, title, sentence) {
  getElement("banner").className = state;
  getElement("health").textContent = title;
  getElement("waiting-for").textContent = sentence;
}

function renderHealth(report, leader) {
  const unreachableNodes = report.unreachable_ledger_nodes;
  const fullyReplicated = leader.fully_replicated && unreachableNodes.length === 0;
  const replication = fullyReplicated ? "Fully replicated" : "Not fully replicated";
  const text = [leader.waiting_for, ...leader.notes, ...unreachableNodes.map((name) => `${name} does not answer.`)].join(" ");
  if (leader.alarms.length > 0) {
    renderBanner("failed", `Alarm · ${replication}`, text);
  } else {
    renderBanner(fullyReplicated ? "healthy" : "degraded", replication, text);
  }
  getElement("alarms").replaceChildren(...leader.alarms.map((alarm) => createElement("li", {}, alarm)));
}

function renderSummary(report, leader) {
  const rate = report.samples.at(-1)?.records_per_second ?? null;
  const publishedBatchKnown = leader.flow.published_batch_known;
  const tiles = [
    ["Leader", report.name],
    ["Epoch", formatCount(leader.epoch)],
    ["Visible batch", publishedBatchKnown ? formatCount(leader.published_batch) : "unknown"],
    ["Input rate", rate === null ? "unknown" : `${formatCompact(rate)}/s`],
    ["Backlog", publishedBatchKnown ? formatCompact(leader.pending_record_count) : "unknown"],
    ["Checkpoint age", formatDuration(leader.checkpoint_age_millis)],
    ["Lineage length", `${formatCount(leader.lineage_batch_count)} ${leader.lineage_batch_count === 1 ? "batch" : "batches"}`],
  ];
  const createTile = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  getElement("summary").replaceChildren(...tiles.map(createTile));
}

/** Draws the finished stages, and the running one up to `totalMillis`. */
function createTimeline(batch, totalMillis, scaleMillis) {
  const timeline = createElement("div", { className: "stages" });
  let startMillis = 0;
  for (const [stage, field] of STAGES) {
    const running = batch[field] < 0;
    const endMillis = Math.max(startMillis, running ? totalMillis : batch[field]);
    const title = `${stage}: ${formatDuration(endMillis - startMillis)}${running ? " so far" : ""}`;
    const bar = createElement("span", { className: `stage-${stage}${running ? " running" : ""}`, title });
    bar.style.width = `${(100 * (endMillis - startMillis)) / scaleMillis}%`;
    timeline.append(bar);
    if (running) break;
    startMillis = endMillis;
  }
  return timeline;
}

function renderBatches(report, leader) {
  const batches = leader.batches.slice(-MAX_BATCH_ROWS).reverse();
  const getTotalMillis = (batch) =>
    batch.published_millis >= 0 ? batch.published_millis : Math.max(0, report.time_millis - batch.cut_time_millis);
  const scaleMillis = Math.max(1, ...batches.map(getTotalMillis));
  const rows = batches.map((batch) =>
    createRow(
      formatCount(batch.batch),
      formatTime(batch.cut_time_millis),
      formatCount(batch.record_count),
      formatCount(batch.duplicate_count),
      createTimeline(batch, getTotalMillis(batch), scaleMillis),
      batch.published_millis >= 0 ? formatDuration(batch.published_millis) : "running",
      createWarningCell(batch.retry_count),
      createWarningCell(batch.speculative_attempt_count),
    ),
  );
  const placeholder = createRow(createElement("td", { colSpan: 8, className: "note" }, "No batch in this epoch yet."));
  getElement("batches").replaceChildren(...(rows.length > 0 ? rows : [placeholder]));
}

function getWorkerState(worker) {
  if (!worker.live) return { className: "failed", label: worker.isForked ? "inactive (fork)" : "unreachable", severity: 2 };
  if (worker.draining) return { className: "degraded", label: "draining", severity: 1 };
  if (worker.log_usage_percent >= HIGH_LOG_USAGE_PERCENT) return { className: "degraded", label: "log nearly full", severity: 1 };
  return { className: "healthy", label: "live", severity: 0 };
}

/** Shows every worker in the grid, and the least healthy ones that match the filter in the table. */
function renderWorkers(workers) {
  const liveCount = workers.filter((worker) => worker.live).length;
  getElement("worker-count").textContent = `${formatCount(liveCount)} of ${formatCount(workers.length)} live`;
  const describeWorker = (worker) => `${worker.name} in ${worker.domain}: ${getWorkerState(worker).label}`;
  const grid = getElement("worker-grid");
  grid.classList.toggle("dense", workers.length >= DENSE_WORKER_COUNT);
  grid.replaceChildren(
    ...workers.map((worker) =>
      createElement("span", { className: getWorkerState(worker).className, title: describeWorker(worker) }),
    ),
  );

  const filter = getElement("worker-filter").value.trim();
  const matches = workers
    .filter((worker) => worker.name.includes(filter) || worker.domain.includes(filter))
    .sort((left, right) => getWorkerState(right).severity - getWorkerState(left).severity);
  const rows = matches.slice(0, MAX_WORKER_ROWS).map((worker) => {
    const { className, label } = getWorkerState(worker);
    return createRow(
      createElement("td", { title: describeWorker(worker) }, worker.name),
      createElement("td", { className }, label),
      formatCount(worker.partition_count),
      `${worker.log_usage_percent}%`,
    );
  });
  getElement("workers").replaceChildren(...rows);
  const omittedCount = matches.length - rows.length;
  getElement("omitted-workers").textContent = omittedCount > 0 ? `and ${formatCount(omittedCount)} more` : "";
}

function renderCounters(report, leader) {
  // A node creates some counters at their first event.
  const formatCounter = (values, name) => (Object.keys(values).length > 0 ? formatCount(values[name] ?? 0) : "unknown");
  const rows = COUNTERS.map(([label, source, name]) => createRow(label, formatCounter(report[source], name)));
  const rejectCount = leader.flow.open_reject_count;
  getElement("counters").replaceChildren(createRow("Open rejects", rejectCount === null ? "unknown" : formatCount(rejectCount)), ...rows);
}

const charts = [
  createChart("rate-chart", "records_per_second", formatCompact),
  createChart("backlog-chart", "pending_record_count", formatCompact),
  createChart("latency-chart", "latency_millis", formatDuration),
];
let latestWorkers = [];

/** Replaces the banner, and marks what an earlier report left on the page as outdated. */
function renderOutage(title, sentence) {
  document.body.classList.add("stale");
  renderBanner("failed", title, `${sentence} Alarms and figures below are not current.`);
}

function renderReport(report) {
  getElement("cluster").textContent =
    `${report.job} · ${formatCount(report.partition_count)} partitions · ` +
    `${formatDuration(report.batch_interval_millis)} batches · cluster ${report.cluster_id}`;
  const leader = report.leader_status;
  if (leader === null) {
    const awaited = report.log.awaited_members;
    const cause = awaited.length > 0 ? `an answer from ${awaited.join(", ")}` : "a leader";
    const state = report.log.read_failure ? "cannot read its log" : `is waiting for ${cause}`;
    renderOutage("No leader", `${report.name} ${state}.`);
    return;
  }
  document.body.classList.remove("stale");
  renderHealth(report, leader);
  renderSummary(report, leader);
  charts.forEach((drawChart) => drawChart(report.samples));
  renderBatches(report, leader);
  const isForked = leader.alarm_details.some((alarm) => alarm.code === "history_forked");
  latestWorkers = leader.workers.map((worker) => ({ ...worker, isForked }));
  renderWorkers(latestWorkers);
  renderCounters(report, leader);
}

class HttpStatusError extends Error {
  constructor(status) {
    super(`HTTP ${status}`);
    this.status = status;
  }
}

async function fetchReport() {
  const response = await fetch("v1/leader/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new HttpStatusError(response.status);
  return response.json();
}

function renderFailure(error) {
  if (!(error instanceof HttpStatusError)) {
    renderOutage("Disconnected", `This coordinator does not answer (${error.message}); try another one.`);
  } else if (error.status === 401 || error.status === 403) {
    renderOutage("Not authorized", `This coordinator needs a credential that may read its status (${error.message}).`);
  } else {
    renderOutage("Unavailable", `This coordinator answers with ${error.message}.`);
  }
}

function pollReport() {
  fetchReport()
    .then(renderReport, renderFailure)
    .finally(() => setTimeout(pollReport, POLL_INTERVAL_MILLIS));
}

getElement("stage-legend").append(
  ...STAGES.flatMap(([stage]) => [createElement("span", { className: `legend-key stage-${stage}` }), stage]),
);
getElement("worker-filter").addEventListener("input", () => renderWorkers(latestWorkers));
pollReport();
