// Polls the status, a ClusterStatus of internal/wire/control.proto in protobuf's JSON mapping, and renders it.
import {
  createElement, createNote, formatBytes, formatCompact, formatCount, formatDuration, formatOffset, formatQuantity, getUnixMilliseconds, replaceContent,
} from "./format.js";
import { convertNode, renderNodes } from "./nodes.js";
import { drawClockPlot, drawTimePlot } from "./plots.js";

const POLL_INTERVAL_MS = 2000, REQUEST_TIMEOUT_MS = 8000;
const MAX_SHARD_ROW_COUNT = 10;
const main = document.querySelector("main");

// Each of problems is [style, text].
function renderVerdict(style, verdict, problems) {
  Object.assign(document.getElementById("verdict"), { className: style, textContent: verdict });
  replaceContent("problems", problems.map(([problemStyle, text]) => createElement("li", { class: problemStyle }, text)));
}

// Returns one problem for each of the first awaited nodes.
function describeRecoveryWaits(waits) {
  const problems = waits.slice(0, MAX_SHARD_ROW_COUNT).map(({ nodeId, address, shardIds, remedy, command }) => {
    const shards = shardIds.slice(0, MAX_SHARD_ROW_COUNT).join(", ") + (shardIds.length > MAX_SHARD_ROW_COUNT ? ", …" : "");
    return `Waiting for node ${nodeId} at ${address}: ${formatQuantity(shardIds.length, "shard")} (${shards}). ${remedy}${command && `: ${command}`}`;
  });
  if (waits.length > problems.length) problems.push(`Waiting for ${formatQuantity(waits.length - problems.length, "more node")}: see driftproof cluster status`);
  return problems.map((text) => ["bad", text]);
}

function renderProblems(status, nodes) {
  const countNodes = (state) => nodes.filter((node) => node.state === state).length;
  const findings = [
    [status.unavailableShardCount, "shard", "unavailable"], [status.underReplicatedShardCount, "shard", "under-replicated"],
    [countNodes("down"), "node", "down"], [countNodes("clock skew"), "node", "beyond the clock bound"], [countNodes("disk full"), "node", "out of disk space"],
  ].filter(([count]) => count > 0).map(([count, noun, state]) => `${formatQuantity(count, noun)} ${state}`);
  const problems = [...describeRecoveryWaits(status.recoveryWaits), ...status.health.warnings.map((warning) => ["warning", warning])];
  const style = status.unavailableShardCount > 0 ? "bad" : findings.length + problems.length > 0 ? "warning" : "good";
  if (findings.length > 0) problems.unshift([style, findings.join(", ")]);
  renderVerdict(style, { bad: "Shards unavailable", warning: "Degraded", good: "Healthy" }[style], problems);
}

function renderFigures(status, nodes, liveNodes, bound) {
  const { traffic } = status.health;
  const worstClock = liveNodes.toSorted((a, b) => Math.abs(b.offset) - Math.abs(a.offset))[0];
  const worstCeiling = liveNodes.filter((node) => node.headroom !== undefined).sort((a, b) => a.headroom - b.headroom)[0];
  const figures = [
    ["Live nodes", `${liveNodes.length} of ${nodes.length}`, `in ${formatQuantity(new Set(nodes.map((node) => node.zone)).size, "zone")}`, liveNodes.length < nodes.length],
    ["Shards", formatCount(status.shardCount), `${formatCount(status.unavailableShardCount)} unavailable`, status.unavailableShardCount > 0],
    ["Operations a second", formatCount(traffic.readRate + traffic.writeRate), `${formatCount(traffic.overloadedRate)} refused as overloaded`],
    ["Write latency, p99", traffic.writeRate ? `${formatCompact(traffic.writeP99Ms)} ms` : "–", traffic.readRate ? `reads ${formatCompact(traffic.readP99Ms)} ms` : "no reads"],
    worstClock && ["Largest clock offset", formatOffset(worstClock.offset), `node ${worstClock.id}, bound ${formatCount(bound)} ms`, !worstClock.isClockHealthy],
    worstCeiling && ["Least ceiling headroom", `${formatCount(worstCeiling.headroom)} ms`, `node ${worstCeiling.id}`, worstCeiling.headroom <= 0],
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

function renderShards({ unavailableShards, hotShards }) {
  const createRow = (tag, style, cells) =>
    createElement("tr", { class: style }, ...cells.map((cell, index) => createElement(tag, { class: index >= 3 ? "number" : "" }, cell)));
  const createShardRow = (shard, style, leader, rate) => createRow("td", style, [
    shard.shardId === "1" ? "1 (catalog)" : shard.shardId, leader, shard.replicaNodeIds.join(", "), formatBytes(shard.sizeBytes), rate,
  ]);
  replaceContent("shards", [createRow("th", "", ["Shard", "Leader", "Replicas", "Size", "Requests/s"]), ...[
    ...unavailableShards.map((shard) => createShardRow(shard, "bad", "none", "–")),
    ...hotShards.map((shard) => createShardRow(shard, "", shard.leaderNodeId, formatCount(shard.requestRate))),
  ].slice(0, MAX_SHARD_ROW_COUNT)]);
}

const formatVersion = ({ active, required }) => `version ${active}${required > active ? `, upgrading to ${required}` : ""}`;

function renderStatus(status) {
  const nodes = status.nodes.map(convertNode), liveNodes = nodes.filter((node) => node.isLive);
  const bounds = liveNodes.map((node) => node.bound).filter(Boolean), bound = bounds.length > 0 ? Math.min(...bounds) : 1;
  const { history, traffic } = status.health;
  // The filter drops samples from before a backward step of the controller's clock.
  const samples = [...history.filter((sample) => Number(sample.unixMs) < Number(traffic.unixMs)), traffic];
  status.unavailableShardCount = Math.max(status.unavailableShardCount - status.health.handoverShardCount, 0);
  main.hidden = false;
  replaceContent("cluster", [`Cluster ${status.clusterId}, ${formatVersion(status.clusterVersion)}, at ${new Date(Number(traffic.unixMs)).toLocaleTimeString()}`]);
  renderProblems(status, nodes);
  renderFigures(status, nodes, liveNodes, bound);
  renderGarbage(status);
  renderShards(status.health);
  renderNodes(nodes);
  drawTimePlot(document.getElementById("throughput"), samples, [
    { label: "gets", field: "readRate", style: "read" }, { label: "puts and deletes", field: "writeRate", style: "write" },
    { label: "overloaded", field: "overloadedRate", style: "bad" },
  ]);
  drawTimePlot(document.getElementById("latency"), samples, [
    { label: "read p99", field: "readP99Ms", style: "read" }, { label: "p50", field: "readP50Ms", style: "read dashed" },
    { label: "write p99", field: "writeP99Ms", style: "write" }, { label: "p50", field: "writeP50Ms", style: "write dashed" },
  ]);
  drawClockPlot(document.getElementById("clocks"), liveNodes, bound);
}

async function refreshStatus() {
  try {
    const response = await fetch(`${location.origin}/dashboard/status`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP ${response.status}: ${await response.text()}`);
    const status = await response.json();
    if (status.catalogUnavailable) renderProblems(status, status.nodes.map(convertNode));
    else renderStatus(status);
    main.classList.toggle("stale", status.catalogUnavailable);
  } catch (error) {
    main.classList.add("stale");
    renderVerdict("bad", "No status", [["bad", `This node cannot get the cluster's status. Any figures below are old. ${error.message}`]]);
  }
}

for (;;) {
  if (!document.hidden) await refreshStatus();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
