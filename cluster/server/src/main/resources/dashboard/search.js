// Queries this ledger node's read endpoints. Their text is only ever inserted as text nodes.
"use strict";

const MAX_ROW_COUNT = 200;
const REQUEST_TIMEOUT_MILLIS = 30_000;

/** These columns of a reject identify it. The other id columns are those of its correction. */
const REJECT_COLUMNS = ["reason", "site_id", "rejected_stream_id", "rejected_sequence", "rejected_batch"];
const OMITTED_REJECT_COLUMNS = ["stream_id", "sequence", "reject_resolution"];

/** The job's tables, and the --directory of commands. */
let description = { directory: "./", tables: [] };

async function fetchResponse(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new Error(`${(await response.json()).error} (HTTP ${response.status})`);
  return response;
}

/** Returns each number as its text, because a JavaScript number would round a 64-bit integer. */
function parseRow(line) {
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  return JSON.parse(line.replace(stringOrNumber, (token) => (token.startsWith('"') ? token : `"${token}"`)));
}

/** Reads the first rows of a JSON Lines response, and cancels the rest. */
async function fetchRows(path) {
  const response = await fetchResponse(path);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const lines = [""];
  while (lines.length <= MAX_ROW_COUNT + 1) {
    const { done, value } = await reader.read();
    if (done) break;
    (lines.pop() + value).split("\n").forEach((line) => lines.push(line));
  }
  await reader.cancel();
  lines.pop();
  return {
    rows: lines.slice(0, MAX_ROW_COUNT).map(parseRow),
    truncated: lines.length > MAX_ROW_COUNT,
    columns: response.headers.get("Tally-Schema").split(",").map((field) => field.split(":")[0]),
    batch: Number(response.headers.get("Tally-Batch")),
  };
}

function createTable({ rows, columns }) {
  const createCell = (row, column) => createElement("td", { className: column === "reason" ? "reason" : "" }, String(row[column] ?? ""));
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, createRow(...columns.map((column) => createElement("th", { scope: "col" }, column)))),
    createElement("tbody", {}, ...rows.map((row) => createRow(...columns.map((column) => createCell(row, column))))),
  );
  return createElement("div", { className: "scrolling", tabIndex: 0 }, table);
}

function createResult(result, noun) {
  const count = result.truncated ? `The first ${formatCount(MAX_ROW_COUNT)} ${noun}s` : formatQuantity(result.rows.length, noun);
  const summary = createElement("p", {}, `${count} as of batch ${formatCount(result.batch)}.`);
  return result.rows.length === 0 ? [summary] : [summary, createTable(result)];
}

function quoteArgument(text) {
  return /^[\w./:@+-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
}

function createCommand(introduction, words, values = []) {
  const separator = values.some((value) => value.startsWith("-")) ? ["--"] : [];
  const command = ["tally", ...words, "--directory", description.directory, ...separator, ...values].map(quoteArgument).join(" ");
  const location = description.directory === "./" ? " in the directory that tally cluster init created" : "";
  return createElement("p", {}, `${introduction}, run${location}: `, createElement("code", {}, command));
}

function getSelectedTable() {
  return description.tables[getElement("table").selectedIndex];
}

async function searchTotals(fields) {
  const tableName = getSelectedTable().name;
  const parameters = new URLSearchParams(fields.map(([name, value]) => [`key.${name}`, value]));
  if (tableName !== "") parameters.set("read.output_name", tableName);
  const elements = createResult(await fetchRows(`v1/totals?${parameters}`), "row");
  if (description.stage_count > 1) return elements; // tally records refuses such a job.
  const values = fields.map(([, value]) => value);
  return [...elements, createCommand("To list the records behind these totals, if the cluster has an archive", ["records", "get"], values)];
}

async function searchRecord(fields) {
  const result = await fetchRows(`v1/audit/records/${fields.map(([, value]) => value.trim()).join("/")}`);
  return [createElement("p", {}, `As of batch ${formatCount(result.batch)}:`), createTable(result)];
}

async function searchRejects(fields) {
  const filters = fields.map(([name, value]) => [name, value.trim()]).filter(([, value]) => value !== "");
  const result = await fetchRows(`v1/rejects?${new URLSearchParams(filters)}`);
  const columns = [...new Set([...REJECT_COLUMNS, ...result.columns])].filter((column) => !OMITTED_REJECT_COLUMNS.includes(column));
  const elements = createResult({ ...result, columns }, "open reject");
  if (result.rows.length === 0) return elements;
  const options = filters.map(([name, value]) => [name === "site_id" ? "--site" : "--reason", value]).flat();
  return [...elements, createCommand("To export all of them for correction", ["ledger", "rejects", ...options, "--output", "rejects.csv"])];
}

function createFailure(error) {
  return createElement("p", { className: "failed" }, `The request failed: ${error.message}`);
}

/** Shows the result of `search` for the form's latest submission. */
function connectForm(sectionId, search) {
  const form = getElement(sectionId).querySelector("form");
  const results = getElement(sectionId).querySelector(".results");
  let submissionCount = 0;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const submissionNumber = ++submissionCount;
    results.replaceChildren(createElement("p", { className: "note" }, "Searching"));
    const fields = [...form.querySelectorAll("input")].map((input) => [input.dataset.field ?? input.name, input.value]);
    const elements = await search(fields).catch((error) => [createFailure(error)]);
    if (submissionNumber === submissionCount) results.replaceChildren(...elements);
  });
}

/** An input's name would hide the form's property of that name, so a job's field is in data-field. */
function renderKeyFields() {
  const createField = (name) => {
    const input = createElement("input", { autocomplete: "off" });
    input.dataset.field = name;
    return createElement("label", {}, name, input);
  };
  getElement("key-fields").replaceChildren(...getSelectedTable().lookup_fields.map(createField));
  getElement("totals").querySelector(".results").replaceChildren();
}

async function loadDescription() {
  description = await (await fetchResponse("v1/search-page")).json();
  getElement("job").textContent = description.job;
  getElement("table").append(...description.tables.map((table) => new Option(table.name || "default")));
  getElement("table-label").hidden = description.tables.length === 1;
  renderKeyFields();
  getElement("totals").querySelector("button").disabled = false;
  getElement("rejects").querySelector("form").requestSubmit();
}

connectForm("totals", searchTotals);
connectForm("record", searchRecord);
connectForm("rejects", searchRejects);
getElement("table").addEventListener("change", renderKeyFields);
loadDescription().catch((error) => getElement("totals").querySelector(".results").replaceChildren(createFailure(error)));
