// Polls the status, a ClusterStatus of internal/wire/control.proto in protobuf's JSON mapping, and renders it.
import { renderProblems, renderSignInLink, renderStatusError } from "./banners.js";
import {
  createElement, createNote, formatBytes, formatCount, formatDuration, formatFailedShare, formatLatency, formatOffset, formatQuantity, formatTime,
  getUnixMilliseconds, isFailing, replaceContent,
} from "./format.js";
import { renderHistory } from "./history.js";
import { convertNode, renderNodes } from "./nodes.js";
import { drawClockPlot } from "./plots.js";

const POLL_INTERVAL_MS = 2000, REQUEST_TIMEOUT_MS = 8000;
const MAX_SHARD_ROW_COUNT = 10;
const main = document.querySelector("main"), periodSelector = document.getElementById("period");

// Returns the label, value, note and severity of a figure.
function describeBackup({ state, windows }) {
  const formatTimestamp = (timestamp) => new Date(getUnixMilliseconds(timestamp)).toISOString().replace(/\.\d+Z/, "Z");
  const name = state.replace("BACKUP_STATE_", "").toLowerCase(), newest = windows.at(-1);
  return ["Continuous backup", name, newest ? `restorable from ${formatTimestamp(newest.from)} to ${formatTimestamp(newest.until)}` : "nothing restorable yet", name === "lagging"];
}

function describeLatency(traffic, unavailableShardCount) {
  const writes = traffic.writeRate ? formatLatency(traffic.writeP99Ms) : "–", reads = traffic.readRate ? `reads ${formatLatency(traffic.readP99Ms)}` : "no reads";
  // No node sees the timeout of a Go client whose shard has no leader.
  return isFailing(traffic) || unavailableShardCount > 0 ? ["Latency, p99", "failing", `of those served: writes ${writes}, ${reads}`, true] : ["Write latency, p99", writes, reads];
}

// shardCount omits the catalog.
function describeUnavailableCount({ unavailableShardCount, health }) {
  return health.unavailableShards.some(({ shardId }) => shardId === "1")
    ? `${formatCount(unavailableShardCount - 1)} unavailable, and the catalog` : `${formatCount(unavailableShardCount)} unavailable`;
}

function renderFigures(status, nodes, liveNodes, bound) {
  const { traffic } = status.health;
  const worstClock = liveNodes.toSorted((a, b) => Math.abs(b.offset) - Math.abs(a.offset))[0];
  const worstCeiling = liveNodes.filter((node) => node.headroom !== undefined).sort((a, b) => a.headroom - b.headroom)[0];
  const worstDisk = liveNodes.filter((node) => node.totalBytes).sort((a, b) => a.availableBytes - b.availableBytes)[0];
  const offsets = liveNodes.map((node) => node.offset), spread = Math.max(...offsets) - Math.min(...offsets);
  const figures = [
    ["Live nodes", `${liveNodes.length} of ${nodes.length}`, `in ${formatQuantity(new Set(nodes.map((node) => node.zone)).size, "zone")}`, liveNodes.length < nodes.length],
    ["Shards", formatCount(status.shardCount), describeUnavailableCount(status), status.unavailableShardCount > 0],
    status.balancingPaused && ["Balancing", "paused", "until cluster resume-balancing"],
    status.backup && describeBackup(status.backup),
    ["Operations a second", formatCount(traffic.readRate + traffic.writeRate), "gets and writes, without failures"],
    ["Failures a second", formatCount(Math.ceil(traffic.failedRate)), `${formatFailedShare(traffic)} of all responses${status.unavailableShardCount > 0 ? "; no node sees the timeouts of Go clients" : ""}`, isFailing(traffic)],
    describeLatency(traffic, status.unavailableShardCount),
    worstClock && ["Largest clock offset", formatOffset(worstClock.offset), `node ${worstClock.id}, bound ${formatCount(bound)} ms`, !worstClock.isClockHealthy || spread > bound],
    worstCeiling && ["Ceiling headroom", `${formatCount(worstCeiling.headroom)} ms`, `least, on node ${worstCeiling.id}`, worstCeiling.headroom <= 0],
    worstDisk && ["Least free disk", formatBytes(worstDisk.availableBytes), `node ${worstDisk.id}, of ${formatBytes(worstDisk.totalBytes)}`, worstDisk.state === "disk full"],
  ];
  replaceContent("figures", figures.filter(Boolean).map(([label, value, note, isBad]) =>
    createElement("div", {}, createNote(label), createElement("strong", { class: isBad ? "bad" : "" }, value), createNote(note))));
}

function renderGarbage({ health, safePoint }) {
  const describeAge = (timestamp) => timestamp === "0" ? ["nothing collected yet", ""] : [
    `${formatDuration(health.traffic.unixMs - getUnixMilliseconds(timestamp))} ago`, new Date(getUnixMilliseconds(timestamp)).toISOString(),
  ];
  replaceContent("garbage", [
    ["Retention", formatDuration(health.retentionMs), ""],
    ["Safe point", ...describeAge(safePoint)],
    ["Lowest watermark", ...describeAge(health.watermark)],
    ["Held back by", health.watermarkCause, ""],
    ["Waiting", formatQuantity(health.garbageWriteCount, "write"), "not swept yet, over all replicas"],
  ].flatMap(([label, value, note]) => [createElement("dt", {}, label), createElement("dd", {}, value, createNote(note))]));
}

// Each of rows is { style, cells, load }. load supplies the size and the rate. A row with a style has no rate.
function renderRanking(id, headings, rows) {
  const createRow = (tag, style, cells) => createElement("tr", { class: style },
    ...cells.map((cell, index) => createElement(tag, { class: index >= headings.length ? "number" : "" }, cell)));
  replaceContent(id, [
    createRow("th", "", [...headings, "Size", "Requests/s"]),
    ...rows.map(({ style = "", cells, load }) => createRow("td", style, [...cells, load.sizeBytes > 0 ? formatBytes(load.sizeBytes) : "–", style ? "–" : formatCount(load.requestRate)])),
  ]);
}

function renderRankings(health) {
  const isBySize = (id) => {
    const selector = document.getElementById(id);
    selector.onchange = () => renderRankings(health);
    return selector.value === "size";
  };
  const createShardRow = (shard, style) => ({
    style, load: shard, cells: [shard.shardId === "1" ? "1 (catalog)" : shard.shardId, style ? "none" : shard.leaderNodeId, shard.replicaNodeIds.join(", ")],
  });
  const isAvailable = ({ shardId }) => !health.unavailableShards.some((shard) => shard.shardId === shardId);
  renderRanking("shards", ["Shard", "Leader", "Replicas"], [
    ...health.unavailableShards.map((shard) => createShardRow(shard, "bad")),
    ...(isBySize("shard-order") ? health.largestShards : health.hotShards).filter(isAvailable).map((shard) => createShardRow(shard)),
  ].slice(0, MAX_SHARD_ROW_COUNT));
  renderRanking("tenants", ["Tenant", "ID"],
    (isBySize("tenant-order") ? health.largestTenants : health.hotTenants).map((tenant) => ({ load: tenant, cells: [`${tenant.name || "–"}${tenant.isDeleted ? " (deleted)" : ""}`, tenant.tenantId] })));
}

const formatVersion = ({ active, required }) => `version ${active}${required > active ? `, upgrading to ${required}` : ""}`;

function renderStatus(status) {
  const nodes = status.nodes.map(convertNode), liveNodes = nodes.filter((node) => node.isLive);
  const bounds = liveNodes.map((node) => node.bound).filter(Boolean), bound = bounds.length > 0 ? Math.min(...bounds) : 1;
  status.unavailableShardCount = Math.max(status.unavailableShardCount - status.health.handoverShardCount, 0);
  main.hidden = false;
  replaceContent("cluster", [`Cluster ${status.clusterId}, ${formatVersion(status.clusterVersion)}, at ${formatTime(Number(status.health.traffic.unixMs))}`]);
  renderProblems(status, nodes);
  renderFigures(status, nodes, liveNodes, bound);
  renderGarbage(status);
  renderRankings(status.health);
  const lead = Number(status.health.timeCorrectionMs);
  replaceContent("time-lead", [lead === 0 ? "Cluster time equals the clocks" : `Cluster time is ${formatOffset(lead)} from the clocks`]);
  renderNodes(nodes);
  renderHistory(status.health);
  drawClockPlot("clocks", liveNodes, bound);
}

// A poll never opens the browser's password dialog, because its timeout would close the dialog and the next poll open it again.
// A refused poll is therefore followed by one ordinary request, without a timeout.
async function fetchStatus() {
  const url = `${location.origin}/dashboard/status?history_seconds=${periodSelector.value}`;
  const response = await fetch(`${url}&poll`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.status !== 401) return response;
  main.classList.add("stale");
  renderSignInLink();
  return fetch(url);
}

// Returns false if the user has not given an accepted token.
async function refreshStatus() {
  try {
    const response = await fetchStatus();
    if (response.status === 401 || response.status === 403) {
      main.classList.add("stale");
      renderSignInLink();
      return false;
    }
    if (!response.ok) throw new Error(`HTTP ${response.status}: ${await response.text()}`);
    const status = await response.json();
    if (status.catalogUnavailable) renderProblems(status, status.nodes.map(convertNode));
    else renderStatus(status);
    main.classList.toggle("stale", status.catalogUnavailable);
  } catch (error) {
    main.classList.add("stale");
    renderStatusError(error.name === "TimeoutError" ? `no answer within ${REQUEST_TIMEOUT_MS / 1000} s` : error.message.startsWith("HTTP") ? error.message : `the request failed (${error.message})`);
  }
  return true;
}

while (document.hidden || await refreshStatus()) {
  await new Promise((resolve) => {
    periodSelector.onchange = resolve;
    setTimeout(resolve, POLL_INTERVAL_MS);
  });
}
