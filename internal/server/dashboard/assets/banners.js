// Renders the verdict, and a banner for each problem with its nodes and its remedy.
import {
  createElement, formatBytes, formatCount, formatFailedShare, formatLatency, formatNodeList, formatOffset, formatQuantity, formatShardList, isFailing, replaceContent,
} from "./format.js";

// Each kind of problem has at most this many banners for single nodes, and one for the rest.
const MAX_NODE_BANNER_COUNT = 3;
const VERDICTS = {
  HEALTH_STATE_HEALTHY: ["good", "Healthy"],
  HEALTH_STATE_DEGRADED: ["warning", "Degraded"],
  HEALTH_STATE_UNAVAILABLE: ["bad", "Shards unavailable"],
};
const SLOW_REMEDIES = {
  slow_disk: "Check its volume and the kernel's log.",
  slow_process: "Check its machine for pauses and a starved CPU.",
};

// A repair can leave a node in the catalog, if its zone has no other node for that replica.
const hasDataShards = (node) => node.replicaCount > (node.affectedShardIds.includes("1") ? 1 : 0);

// isAffected selects the nodes of a kind of problem. describe continues a sentence about one, and returns it with the remedy and any command.
const NODE_PROBLEMS = [
  {
    name: "down", isAffected: (node) => node.state === "down" && hasDataShards(node),
    describe: (node) => [
      `is down, with replicas of ${formatShardList(node.affectedShardIds, node.replicaCount)}`, "Start it on its own data. If its disk is gone, follow “A lost node” in the runbook.",
    ],
  },
  {
    name: "down without data shards", isAffected: (node) => node.state === "down" && !hasDataShards(node),
    describe: (node) => ["is down, and no data shard depends on it", "Start it again, or remove it from the cluster:", `driftproof cluster decommission ${node.id}`],
  },
  {
    name: "retired", isAffected: (node) => node.state === "retired" && node.replicaCount > 0,
    describe: (node) => [
      `is retired, with replicas of ${formatShardList(node.affectedShardIds, node.replicaCount)}`, `They are rebuilt once zone ${node.zone} has a live node with space.`,
    ],
  },
  {
    name: "with a clock that is not accepted", isAffected: (node) => node.state === "clock skew",
    describe: (node) => [
      `has a clock that the cluster does not accept, ${formatOffset(node.offset)} from its peers`, "Fix NTP on its machine, which needs no restart. A starting node must first reach its peers.",
    ],
  },
  {
    name: "out of disk space", isAffected: (node) => node.state === "disk full",
    describe: (node) => [
      `is out of disk space, with ${formatBytes(node.availableBytes ?? 0)} free`,
      `Enlarge its volume, release snapshots, or add a node to zone ${node.zone}. Delete no file in its data directory.`,
    ],
  },
  {
    name: "slow", isAffected: (node) => node.degradation,
    describe: ({ degradation: { cause, delayMs, peerDelayMs } }) => [
      `is slow: ${cause.replace("_", " ")}${delayMs > peerDelayMs ? `, a delay of ${formatLatency(delayMs)} against ${formatLatency(peerDelayMs)} on its peers` : ""}`,
      `${SLOW_REMEDIES[cause] ?? "Check its network."} Its leaderships then return by themselves.`,
    ],
  },
];

// A banner is [style, problem, remedy, action]. The last two are optional, and action is a command or an element.
function renderBanners(style, verdict, banners) {
  document.getElementById("verdict").className = style;
  replaceContent("verdict", [verdict]);
  replaceContent("problems", banners.map(([bannerStyle, problem, remedy, action]) => createElement("li", { class: bannerStyle }, problem,
    ...(remedy ? [". ", createElement("span", { class: "remedy" }, remedy)] : []),
    ...(action ? [" ", typeof action === "string" ? createElement("code", {}, action) : action] : []))));
}

function listNodeBanners({ name, isAffected, describe }, nodes) {
  const affected = nodes.filter(isAffected), rest = affected.slice(MAX_NODE_BANNER_COUNT);
  const banners = affected.slice(0, MAX_NODE_BANNER_COUNT).map((node) => {
    const [problem, ...remedy] = describe(node);
    return ["warning", `Node ${node.id} at ${node.address} ${problem}`, ...remedy];
  });
  if (rest.length === 0) return banners;
  const zones = new Set(rest.map((node) => node.zone)), location = zones.size === 1 ? `zone ${rest[0].zone}` : formatQuantity(zones.size, "zone");
  return [...banners, ["warning", `Also ${name}, in ${location}: ${formatNodeList(rest.map((node) => node.id))}`, "The table of nodes has their addresses."]];
}

function listWaitBanners(waits) {
  const rest = waits.slice(MAX_NODE_BANNER_COUNT).map((wait) => wait.nodeId);
  const banners = waits.slice(0, MAX_NODE_BANNER_COUNT).map(({ nodeId, address, shardIds, remedy, command }) =>
    ["bad", `Waiting for node ${nodeId} at ${address}: ${formatShardList(shardIds)}`, command ? `${remedy}:` : remedy, command]);
  return rest.length === 0 ? banners : [...banners, ["bad", `Also waiting for ${formatNodeList(rest)}`, "Each has its remedy in", "driftproof cluster status"]];
}

function describeUnavailableShards({ health: { unavailableShards }, unavailableShardCount }, nodes) {
  const members = nodes.filter((node) => unavailableShards.some((shard) => shard.replicaNodeIds.includes(String(node.id))));
  const down = members.filter((node) => !node.isLive), problem = `No leader serves ${formatShardList(unavailableShards.map((shard) => shard.shardId), unavailableShardCount)}`;
  return down.length > 0
    ? ["bad", `${problem}, with replicas down on ${formatNodeList(down.map((node) => node.id))}`,
      "Start them on their own data, and empty no data directory. If two disks of a shard are gone, follow “A lost majority” in the runbook."]
    : ["bad", `${problem}, with replicas on ${formatNodeList(members.map((node) => node.id))}`, "If this lasts, check the network, the disks and the clocks of those nodes."];
}

function describeFailures(traffic, nodes) {
  const ids = nodes.filter((node) => node.failedRate > 0).sort((a, b) => b.failedRate - a.failedRate).map((node) => node.id);
  return [
    "bad", `Requests fail at ${formatCount(Math.ceil(traffic.failedRate))} a second, or ${formatFailedShare(traffic)}${ids.length > 0 ? `, for the clients of ${formatNodeList(ids)}` : ""}`,
    "If no other banner names the cause, find their operations and error codes in the metric", "driftproof_responses_total",
  ];
}

function describeLaggingReplicas(nodes) {
  const ids = nodes.filter((node) => node.state === "catching up").map((node) => node.id);
  return ids.length > 0
    ? ["idle", `Replicas are catching up on ${formatNodeList(ids)}`, "Stop no other node until that ends."]
    : ["idle", "A replica is missing, lags or cannot sync", "Stop no node until that ends. If it lasts, check that each zone has a node, and that all nodes reach each other."];
}

export function renderProblems(status, nodes) {
  const { health, recoveryWaits } = status, hasFailures = health.traffic && isFailing(health.traffic);
  const [style, verdict] = hasFailures && health.state === "HEALTH_STATE_HEALTHY" ? ["warning", "Requests fail"] : VERDICTS[health.state];
  const nodeBanners = NODE_PROBLEMS.flatMap((problem) => listNodeBanners(problem, nodes));
  renderBanners(style, verdict, [
    health.summary && [style, health.summary],
    ...listWaitBanners(recoveryWaits),
    recoveryWaits.length === 0 && health.unavailableShards.length > 0 && describeUnavailableShards(status, nodes),
    hasFailures && describeFailures(health.traffic, nodes),
    ...nodeBanners,
    nodeBanners.length === 0 && status.underReplicatedShardCount > 0 && describeLaggingReplicas(nodes),
    ...health.warnings.map((warning) => ["warning", warning]),
    health.isHeldBySnapshot && ["idle", `Cleanup is held back by ${health.watermarkCause}`],
  ].filter(Boolean));
}

export function renderStatusError(message) {
  renderBanners("bad", "No status", [[
    "bad", `The node at ${location.host} cannot get the cluster's status, so any figures below are old: ${message.trim()}`,
    "Open the dashboard of another node. If none has a status, the catalog has no majority: start the nodes that are down.",
  ]]);
}

export function renderSignInLink() {
  renderBanners("bad", "Signed out", [[
    "bad", "The token is no longer accepted, so any figures below are old", "The dashboard needs a monitor token.", createElement("a", { href: "/" }, "Sign in again"),
  ]]);
}
