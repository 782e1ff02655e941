// Polls the overview and renders it. The selected collection is the URL's fragment, so a link keeps it.

import { drawFrontiers, drawGraph } from "./charts.js";
import { createElement, createTable, describeCollection, formatBytes, formatDuration, groupBy } from "./format.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const LATENCY_POLL_COUNT = 10;
const MAX_STALL_MS = 3000;
const MAX_LISTED_MATCHES = 100;
/** The histograms that the table of nodes shows for each role, in the order of the roles. */
const ROLE_HISTOGRAMS = new Map([
  ["frontend", { read: "tidemark_sql_read_seconds", commit: "tidemark_sql_commit_seconds" }],
  ["coordinator", { fsync: "tidemark_wal_write_seconds" }],
  ["ingest", { fsync: "tidemark_wal_write_seconds", apply: "tidemark_log_cut_apply_seconds" }],
  ["compute", { step: "tidemark_view_step_seconds" }],
]);

/** The latest overviews, oldest first. */
const overviews = [];
const getElement = (id) => document.getElementById(id);
const createLink = ({ id, name }) => createElement("button", { "data-id": id }, name);
const createStatus = (text, isGood) => createElement("span", { class: isGood ? "good" : "bad" }, text);
const isReady = (node) => node.health !== null && node.health.unready_reason === null;

/** Returns the identifiers of `selected`, its transitive inputs and its transitive readers. */
function findLineage(collections, selected) {
  if (!selected) return new Set();
  const [inputs, readers] = [new Set([selected.id]), new Set([selected.id])];
  for (const collection of collections.toReversed()) {
    if (inputs.has(collection.id)) collection.inputs.forEach((id) => inputs.add(id));
  }
  for (const collection of collections) {
    if (collection.inputs.some((id) => readers.has(id))) readers.add(collection.id);
  }
  return new Set([...inputs, ...readers]);
}

function buildView({ collections, timestamp }) {
  const byId = new Map(collections.map((collection) => [collection.id, collection]));
  const selected = byId.get(Number(location.hash.slice(1)));
  const lineage = findLineage(collections, selected);
  const search = getElement("search").value.trim().toLowerCase();
  const isMatch = ({ name, nodes }) => [name, ...nodes].some((text) => text.toLowerCase().includes(search));
  const isHighlighted = (collection) => (selected ? lineage.has(collection.id) : isMatch(collection));
  return { collections, timestamp, byId, selected, lineage, search, isHighlighted };
}

function renderSummary({ timestamp, collections, nodes }) {
  const viewCount = collections.filter(({ cluster }) => cluster !== null).length;
  const laggingCount = collections.filter(({ lag }) => lag).length;
  const readyCount = nodes.filter(isReady).length;
  const entries = [
    ["Read timestamp", `${timestamp} (${new Date(timestamp).toISOString().slice(11, 19)} UTC)`],
    ["Tables", collections.length - viewCount],
    ["Materialized views", viewCount],
    ["Lagging", createStatus(laggingCount, laggingCount === 0)],
    ["Nodes ready", createStatus(`${readyCount} of ${nodes.length}`, readyCount === nodes.length)],
  ];
  const createEntry = ([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  getElement("summary").replaceChildren(...entries.map(createEntry));
}

function renderSelection({ selected, collections, timestamp, search, isHighlighted }) {
  const createList = (title, members) =>
    createElement("p", {}, `${title} (${members.length}): `, ...members.slice(0, MAX_LISTED_MATCHES).map(createLink));
  const paragraphs = selected
    ? [
        createElement("p", {}, createElement("b", {}, selected.name), ` ${describeCollection(selected, timestamp)}`),
        createList("Inputs", collections.filter(({ id }) => selected.inputs.includes(id))),
        createList("Readers", collections.filter(({ inputs }) => inputs.includes(selected.id))),
      ]
    : search === "" ? [] : [createList("Matches", collections.filter(isHighlighted))];
  getElement("selection").replaceChildren(...paragraphs);
}

/** Lists each root cause once, with the collection that it delays most. */
function renderLags({ collections, byId }) {
  const findRoot = (collection) => {
    const input = byId.get(collection.lag.input);
    return input?.lag ? findRoot(input) : collection;
  };
  const lagging = collections.filter(({ lag }) => lag).sort((first, second) => second.lag.lag_ms - first.lag.lag_ms);
  const rows = [...groupBy(lagging, (collection) => findRoot(collection).lag.cause)].map(([cause, members]) => {
    const root = findRoot(members[0]);
    const rootCount = members.filter((collection) => findRoot(collection) === collection).length;
    return [createStatus(cause, false), createLink(root), formatDuration(root.lag.lag_ms), rootCount, members.length - rootCount];
  });
  const header = ["Cause", "Worst collection", "Lag", "Collections", "Waiting for them"];
  getElement("lags").replaceChildren(createTable(header, rows, "No collection is more than 100 ms behind."));
}

function renderHolds({ holds, hold_count }) {
  const rows = holds.map((hold) => [hold.owner, hold.kind, hold.collection ?? "all", formatDuration(hold.age_ms)]);
  getElement("hold-count").textContent = `The oldest of each kind, ${holds.length} of ${hold_count}.`;
  getElement("holds").replaceChildren(createTable(["Owner", "Kind", "Collection", "Age"], rows, "No hold is known."));
}

/** Returns the quantiles of the samples that `node` has added to `histogram` since the oldest kept overview. */
function formatLatency(node, label, histogram, boundsSeconds) {
  const latest = node.health?.histograms[histogram] ?? [];
  const earliest = overviews[0].nodes.find(({ name }) => name === node.name)?.health?.histograms[histogram] ?? [];
  const hasRestarted = latest.at(-1) < earliest.at(-1);
  const counts = latest.map((count, index) => count - (hasRestarted ? 0 : (earliest[index] ?? 0)));
  if (!(counts.at(-1) > 0)) return [];
  const formatQuantile = (quantile) => {
    const bound = boundsSeconds[counts.findIndex((count) => count >= quantile * counts.at(-1))];
    return bound === undefined ? `> ${boundsSeconds.at(-1)} s` : `≤ ${formatDuration(1000 * bound)}`;
  };
  return [`${label} p50 ${formatQuantile(0.5)}, p99 ${formatQuantile(0.99)}`];
}

function renderNodes({ nodes, bucket_bounds_seconds }) {
  const roles = [...ROLE_HISTOGRAMS.keys()];
  const compareNodes = (first, second) =>
    isReady(first) - isReady(second) ||
    roles.indexOf(first.role) - roles.indexOf(second.role) ||
    first.name.localeCompare(second.name, "en", { numeric: true });
  const rows = nodes.toSorted(compareNodes).map((node) => {
    const health = node.health === null ? "no answer" : (node.health.unready_reason ?? "ready");
    const logs = (node.led_logs ?? []).map((log) => `log ${log}`);
    const histograms = Object.entries(ROLE_HISTOGRAMS.get(node.role));
    return [
      node.name,
      node.cluster === null ? node.role : `${node.role} in ${node.cluster}`,
      createStatus(node.status === "up" ? health : node.status, isReady(node)),
      node.is_coordinator_leader ? "coordinators" : logs.join(", "),
      node.replica_count || "",
      node.memory_bytes ? formatBytes(node.memory_bytes) : "",
      node.round_trip_ms === null ? "" : formatDuration(node.round_trip_ms),
      histograms.flatMap(([label, name]) => formatLatency(node, label, name, bucket_bounds_seconds)).join(" · "),
    ];
  });
  const header = ["Name", "Role", "Health", "Leads", "Replicas", "Memory", "Response time", "Latency"];
  getElement("nodes").replaceChildren(createTable(header, rows, "No node has registered."));
}

function renderPage() {
  const overview = overviews.at(-1);
  if (!overview) return;
  const view = buildView(overview);
  renderSummary(overview);
  renderSelection(view);
  renderLags(view);
  renderHolds(overview);
  renderNodes(overview);
  drawFrontiers(getElement("frontiers"), view);
  drawGraph(getElement("graph"), view);
}

function showAlert(message) {
  Object.assign(getElement("alert"), { textContent: message, hidden: message === "" });
}

async function pollOverview() {
  try {
    // `fetch` refuses a URL that inherits credentials from the page's.
    const url = new URL("overview.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const overview = await response.json();
    if (overviews.push(overview) > LATENCY_POLL_COUNT + 1) overviews.shift();
    const problems = [
      overview.stall_ms > MAX_STALL_MS && `The read timestamp has not advanced for ${formatDuration(overview.stall_ms)}.`,
      !overview.has_leader && "No coordinator leader answers.",
    ];
    showAlert(problems.filter(Boolean).join(" "));
    renderPage();
  } catch (error) {
    showAlert(`This page is out of date: ${error.message}`);
  }
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

function selectCollection(event) {
  const id = event.target.closest("[data-id]")?.dataset.id;
  if (id !== undefined || event.target.closest("svg")) location.hash = id === location.hash.slice(1) ? "" : (id ?? "");
}

// A poll can replace an element between press and release, which would cancel a click. A keyboard's click has no count.
addEventListener("pointerdown", (event) => event.button === 0 && selectCollection(event));
addEventListener("click", (event) => event.detail === 0 && selectCollection(event));
addEventListener("hashchange", renderPage);
addEventListener("resize", renderPage);
getElement("search").addEventListener("input", () => {
  location.hash = "";
  renderPage();
});
pollOverview();
