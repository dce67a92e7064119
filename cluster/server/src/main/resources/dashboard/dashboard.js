// Polls the leader's report and renders it. Server text is only ever inserted as text nodes.
"use strict";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const MAX_BATCH_ROWS = 19;
const MAX_WORKER_ROWS = 8;
const DENSE_WORKER_COUNT = 100;
const HIGH_LOG_USAGE_PERCENT = 80;
const CHART_HEIGHT = 160;
const MAX_NAMED_NODES = 5;
const CLICK_RADIUS_PIXELS = 8;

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
const formatClock = (epochMillis) => new Date(epochMillis).toLocaleTimeString("en-GB", { timeZone: "UTC" });
const formatTime = (epochMillis) => `${formatClock(epochMillis)} UTC`;
const listNames = (nodes) => nodes.map((node) => node.name);

function formatDuration(millis) {
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(1)} s`;
  return `${Math.round(millis / 60_000)} min`;
}

function createWarningCell(count) {
  return createElement("td", { className: count > 0 ? "degraded" : "" }, formatCount(count));
}

/** Returns a function that draws one field of the samples. `onClick` receives the highest sample near a click. */
function createChart(id, field, formatValue, onClick = () => {}) {
  const container = getElement(id);
  const readColor = (name) => () => getComputedStyle(container).getPropertyValue(name);
  const axisStyle = {
    stroke: readColor("--muted"),
    grid: { stroke: readColor("--line"), width: 1 },
    ticks: { show: false },
  };
  const formatPoint = (format) => (_, value) => (value === null ? "" : format(value));
  const formatSeconds = (seconds) => formatClock(seconds * 1000);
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
      { label: "UTC", value: formatPoint(formatSeconds) },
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
  let drawnSamples = [];
  plot.over.addEventListener("click", (event) => {
    const getDistance = (sample) => Math.abs(plot.valToPos(sample.time_millis / 1000, "x") - event.offsetX);
    const candidates = drawnSamples.filter((sample) => sample[field] !== null);
    const maxDistance = Math.max(CLICK_RADIUS_PIXELS, Math.min(...candidates.map(getDistance)));
    const [highest] = candidates.filter((sample) => getDistance(sample) <= maxDistance).sort((left, right) => right[field] - left[field]);
    if (highest) onClick(highest);
  });
  return (samples) => {
    drawnSamples = samples;
    plot.setData([samples.map((sample) => sample.time_millis / 1000), samples.map((sample) => sample[field])]);
  };
}

function renderBanner(state, title, sentence) {
  getElement("banner").className = state;
  updateChildren(getElement("health"), title);
  updateChildren(getElement("waiting-for"), sentence);
}

/** Returns a sentence about the nodes that do not answer, or an empty string. */
function describeSilentNodes(names) {
  if (names.length === 0) return "";
  const omitted = names.length > MAX_NAMED_NODES ? ` and ${formatCount(names.length - MAX_NAMED_NODES)} more` : "";
  return `${names.slice(0, MAX_NAMED_NODES).join(", ")}${omitted} ${names.length === 1 ? "does" : "do"} not answer.`;
}

function createLinks(nodes) {
  return nodes.flatMap((node, index) => [index > 0 ? ", " : "", createElement("a", { href: node.url }, node.name)]);
}

/** The next step has its commands between backticks. */
function createAlarm(alarm) {
  const nextStep = alarm.next_step.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", {}, part) : part));
  const item = createElement("li", {}, alarm.cause, " ", ...nextStep);
  item.dataset.key = `${alarm.code} ${alarm.subject}`;
  return item;
}

function renderHealth(report, leader) {
  const { alarms, billing_stopped: billingStopped, ledger_nodes: ledgerNodes } = report.dashboard;
  const unreachableNodes = report.unreachable_ledger_nodes;
  const fullyReplicated = leader.fully_replicated && unreachableNodes.length === 0;
  const isStopped = billingStopped || (ledgerNodes.length > 0 && listNames(ledgerNodes).every((name) => unreachableNodes.includes(name)));
  const rejectCount = leader.flow.open_reject_count ?? 0;
  const silentWorkers = isForked(leader) ? [] : leader.workers.filter((worker) => !worker.live);
  const title = [
    isStopped && "Billing has stopped",
    alarms.length > 0 && "Alarm",
    rejectCount > 0 && formatQuantity(rejectCount, "open reject"),
    fullyReplicated ? "Fully replicated" : "Not fully replicated",
  ];
  const sentences = [describeSilentNodes([...unreachableNodes, ...listNames(silentWorkers)]), leader.waiting_for, ...leader.notes];
  const state = isStopped ? "stopped" : alarms.length > 0 ? "failed" : fullyReplicated && rejectCount === 0 ? "healthy" : "degraded";
  renderBanner(state, title.filter(Boolean).join(" · "), sentences.filter(Boolean).join(" "));
  updateChildren(getElement("alarms"), ...alarms.map(createAlarm));
  getElement("command-note").hidden = !alarms.some((alarm) => alarm.next_step.includes("--directory ./`"));

  const searchUrl = (ledgerNodes.find((node) => !unreachableNodes.includes(node.name)) ?? ledgerNodes[0])?.url ?? "";
  updateChildren(getElement("search-links"), createElement("a", { href: searchUrl }, "Search totals, records and rejects"));
  getElement("reject-warning").hidden = rejectCount === 0;
  updateChildren(
    getElement("reject-warning"),
    `${formatQuantity(rejectCount, "record was", "records were")} rejected and not billed. `,
    createElement("a", { href: `${searchUrl}#rejects` }, "Show the open rejects and their reasons"),
  );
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
    ["Lineage length", formatQuantity(leader.lineage_batch_count, "batch", "batches")],
  ];
  const createTile = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  updateChildren(getElement("summary"), ...tiles.map(createTile));
}

function getTotalMillis(report, batch) {
  return batch.published_millis >= 0 ? batch.published_millis : Math.max(0, report.time_millis - batch.cut_time_millis);
}

/** Returns the finished stages and the running one. */
function listStages(report, batch) {
  const stages = [];
  let startMillis = 0;
  for (const [name, field] of STAGES) {
    const running = batch[field] < 0;
    const millis = Math.max(0, (running ? getTotalMillis(report, batch) : batch[field]) - startMillis);
    stages.push({ name, running, millis, duration: `${formatDuration(millis)}${running ? " so far" : ""}` });
    if (running) break;
    startMillis += millis;
  }
  return stages;
}

function createTimeline(stages, scaleMillis) {
  const describeStage = (stage) => `${stage.name}: ${stage.duration}`;
  const bars = stages.map((stage) => {
    const bar = createElement("span", { className: `stage-${stage.name}${stage.running ? " running" : ""}`, title: describeStage(stage) });
    bar.style.width = `${(100 * stage.millis) / scaleMillis}%`;
    return bar;
  });
  return createElement("div", { className: "stages", role: "img", ariaLabel: stages.map(describeStage).join(", ") }, ...bars);
}

function renderBatches(report, leader) {
  const batches = leader.batches.slice(-MAX_BATCH_ROWS).reverse();
  const scaleMillis = Math.max(1, ...batches.map((batch) => getTotalMillis(report, batch)));
  const rows = batches.map((batch) => {
    const row = createRow(
      formatCount(batch.batch),
      formatTime(batch.cut_time_millis),
      formatCount(batch.record_count),
      formatCount(batch.duplicate_count),
      createTimeline(listStages(report, batch), scaleMillis),
      batch.published_millis >= 0 ? formatDuration(batch.published_millis) : "running",
      createWarningCell(batch.retry_count),
      createWarningCell(batch.speculative_attempt_count),
    );
    row.dataset.key = batch.batch;
    row.classList.toggle("selected", batch.batch === getElement("selected-batch").valueAsNumber);
    return row;
  });
  const placeholder = createRow(createElement("td", { colSpan: 8, className: "note" }, "No batch in this epoch yet."));
  updateChildren(getElement("batches"), ...(rows.length > 0 ? rows : [placeholder]));
  renderSelectedBatch(report, leader);
}

/** Returns the number of the slowest batch, which may have no timeline, or undefined. */
function findSlowestBatchNumber(report, batches) {
  const latencies = [
    ...batches.map((batch) => ({ batchNumber: batch.batch, millis: getTotalMillis(report, batch) })),
    ...report.samples.filter((sample) => sample.latency_millis !== null).map((sample) => ({ batchNumber: sample.latency_batch, millis: sample.latency_millis })),
  ];
  return latencies.sort((left, right) => right.millis - left.millis)[0]?.batchNumber;
}

/** Shows the stages of the batch in the input field, or else of the slowest one, as text. */
function renderSelectedBatch(report, leader) {
  const inputNumber = getElement("selected-batch").valueAsNumber;
  const batches = [...leader.batches, ...report.dashboard.slow_batches];
  const batchNumber = Number.isNaN(inputNumber) ? findSlowestBatchNumber(report, batches) : inputNumber;
  const batch = [...batches, selectedBatch].find((candidate) => candidate?.batch === batchNumber);
  selectedBatch = batch?.published_millis >= 0 ? batch : undefined;
  updateChildren(getElement("selected-title"), Number.isNaN(inputNumber) ? "Slowest recent batch" : "Selected batch");
  if (batch === undefined) {
    const sentence = batchNumber === undefined ? "No batch in this epoch yet." : `This leader has no timeline of batch ${formatCount(batchNumber)}.`;
    updateChildren(getElement("selected-details"), createElement("p", { className: "note" }, sentence));
    return;
  }
  const stages = listStages(report, batch);
  const totalMillis = getTotalMillis(report, batch);
  const outcome = batch.published_millis >= 0 ? "published after" : "unpublished for";
  const createStageTime = (stage) =>
    createElement("div", {}, createElement("dt", {}, createLegendKey(stage.name), stage.name), createElement("dd", {}, stage.duration));
  updateChildren(
    getElement("selected-details"),
    createElement(
      "p",
      {},
      `Batch ${formatCount(batch.batch)}: ${formatQuantity(batch.record_count, "record")}, ` +
        `cut at ${formatTime(batch.cut_time_millis)}, ${outcome} ${formatDuration(totalMillis)}.`,
    ),
    createTimeline(stages, Math.max(1, totalMillis)),
    createElement("dl", { className: "stage-times" }, ...stages.map(createStageTime)),
  );
}

function selectBatch(batchNumber) {
  getElement("selected-batch").value = batchNumber;
  if (latestLeaderReport !== null) renderBatches(latestLeaderReport, latestLeaderReport.leader_status);
}

function createLegendKey(stageName) {
  return createElement("span", { className: `legend-key stage-${stageName}` });
}

function isForked(leader) {
  return leader.alarm_details.some((alarm) => alarm.code === "history_forked");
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
  updateChildren(
    grid,
    ...workers.map((worker) =>
      createElement("span", { className: getWorkerState(worker).className, title: describeWorker(worker) }),
    ),
  );

  const filter = getElement("worker-filter").value.trim().toLowerCase();
  const matches = workers
    .filter((worker) => [worker.name, worker.domain].some((text) => text.toLowerCase().includes(filter)))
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
  updateChildren(getElement("workers"), ...rows);
  const omittedCount = matches.length - rows.length;
  getElement("omitted-workers").textContent = omittedCount > 0 ? `and ${formatCount(omittedCount)} more` : "";
}

function renderCounters(report, leader) {
  // A node creates some counters at their first event.
  const formatCounter = (values, name) => (Object.keys(values).length > 0 ? formatCount(values[name] ?? 0) : "unknown");
  const rows = COUNTERS.map(([label, source, name]) => createRow(label, formatCounter(report[source], name)));
  const rejectCount = leader.flow.open_reject_count;
  updateChildren(getElement("counters"), createRow("Open rejects", rejectCount === null ? "unknown" : createWarningCell(rejectCount)), ...rows);
}

const charts = [
  createChart("rate-chart", "records_per_second", formatCompact),
  createChart("backlog-chart", "pending_record_count", formatCompact),
  createChart("latency-chart", "latency_millis", formatDuration, (sample) => selectBatch(sample.latency_batch)),
];
let latestWorkers = [];
let latestLeaderReport = null;
let coordinators = [];

/** Kept, so that it stays on the page after the leader has dropped its timeline. An unfinished timeline is not kept, because it becomes outdated. */
let selectedBatch;

/** Replaces the banner, and marks what an earlier report left on the page as outdated. */
function renderOutage(title, sentence) {
  document.body.classList.add("stale");
  renderBanner("stopped", title, `${sentence} Alarms and figures below are not current.`);
  const others = coordinators.filter((node) => node.url !== `${location.origin}/`);
  const details = [
    ...(latestLeaderReport === null ? [] : [`The last update was at ${formatTime(latestLeaderReport.time_millis)}. `]),
    ...(others.length === 0 ? [] : ["Other coordinators: ", ...createLinks(others), "."]),
  ];
  getElement("outage-details").hidden = details.length === 0;
  updateChildren(getElement("outage-details"), ...details);
}

function renderReport(report) {
  updateChildren(
    getElement("cluster"),
    `${report.job} · ${formatQuantity(report.partition_count, "partition")} · ` +
      `${formatDuration(report.batch_interval_millis)} batches · cluster ${report.cluster_id}`,
  );
  coordinators = report.dashboard.coordinators;
  const leader = report.leader_status;
  if (leader === null) {
    const awaited = report.log.awaited_members;
    const cause = awaited.length > 0 ? `an answer from ${awaited.join(", ")}` : "a leader";
    const state = report.log.read_failure ? "cannot read its log" : `is waiting for ${cause}`;
    const silentNodes = describeSilentNodes(listNames(coordinators.filter((node) => !node.connected)));
    renderOutage("No leader", `${silentNodes} ${report.name} ${state}.`.trim());
    return;
  }
  document.body.classList.remove("stale");
  getElement("outage-details").hidden = true;
  latestLeaderReport = report;
  renderHealth(report, leader);
  renderSummary(report, leader);
  charts.forEach((drawChart) => drawChart(report.samples));
  renderBatches(report, leader);
  latestWorkers = leader.workers.map((worker) => ({ ...worker, isForked: isForked(leader) }));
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
    renderOutage("Disconnected", `This coordinator does not answer (${error.message}).`);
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

getElement("stage-legend").append(...STAGES.flatMap(([stage]) => [createLegendKey(stage), stage]));
getElement("selected-batch").addEventListener("input", (event) => selectBatch(event.target.value));
getElement("batches").addEventListener("click", (event) => selectBatch(event.target.closest("tr").dataset.key ?? ""));
getElement("worker-filter").addEventListener("input", () => renderWorkers(latestWorkers));
pollReport();
