// Renders the plots over time, the events, and the worst node, tenant and shard.
import { createElement, createNote, formatCount, formatFailedShare, formatLatency, formatTime, isFailing, replaceContent } from "./format.js";
import { drawTimePlot, findPointerTime, makeLogarithmicScale } from "./plots.js";

const MIN_PERIOD_MS = 60_000;
const PLOTS = [
  { id: "throughput", series: [{ label: "gets", field: "readRate", style: "read" }, { label: "puts and deletes", field: "writeRate", style: "write" }] },
  {
    id: "failures", band: { label: "shards unavailable", isMarked: (sample) => sample.unavailableShardCount > 0 },
    series: [{ label: "failed", field: "failedRate", style: "bad" }, { label: "overloaded", field: "overloadedRate", style: "warning dashed" }],
  },
  {
    id: "latency", format: formatLatency, makeScale: makeLogarithmicScale, band: { label: "failing", isMarked: (sample) => isFailing(sample) || sample.unavailableShardCount > 0 },
    series: [
      { label: "read p99", field: "readP99Ms", style: "read" }, { label: "p50", field: "readP50Ms", style: "read dashed" },
      { label: "write p99", field: "writeP99Ms", style: "write" }, { label: "p50", field: "writeP50Ms", style: "write dashed" },
    ],
  },
];
const formatPeriod = ({ unixMs, sampleCount }) =>
  sampleCount > 1 ? `${formatTime(unixMs - 1000 * sampleCount)}–${formatTime(unixMs)}` : `at ${formatTime(unixMs)}`;
const formatRate = (rate) => `${formatCount(Math.ceil(rate))} a second`;
// Each is a label, the value by which samples rank, and the description of a sample.
const PEAKS = [
  ["Slowest node", (sample) => sample.slowestNode?.value, ({ slowestNode: { id, value } }) => `node ${id}, p99 ${formatLatency(value)}`],
  ["Busiest tenant", (sample) => sample.busiestTenant?.value, ({ busiestTenant: { id, value } }) => `${findTenantName(id)}, ${formatRate(value)}`],
  ["Busiest shard", (sample) => sample.busiestShard?.value, ({ busiestShard: { id, value } }) => `shard ${id}, ${formatRate(value)}`],
  ["Failures", (sample) => sample.failedRate, (sample) => `${formatRate(sample.failedRate)}, ${formatFailedShare(sample)}`],
  ["Unavailable shards", (sample) => Number(sample.unavailableShardCount), (sample) => formatCount(sample.unavailableShardCount)],
];

// view is undefined before the first status, and pointerTime while the pointer is outside the plots.
let view, pointerTime;

// A sample lacks the name if the catalog was slow just then.
const findTenantName = (id) => view.samples.find(({ busiestTenant }) => busiestTenant?.id === id && busiestTenant.name)?.busiestTenant.name ?? `ID ${id}`;
const findHighest = (samples, getValue) => samples.reduce((best, sample) => (getValue(sample) ?? 0) > (getValue(best) ?? 0) ? sample : best);

function renderSelection() {
  const selected = pointerTime && findHighest(view.samples, (sample) => -Math.abs(sample.unixMs - pointerTime));
  for (const plot of PLOTS) drawTimePlot(plot, { ...view, selected });
  replaceContent("peak-time", [selected ? formatPeriod(selected) : "in this period; point at a plot for one time"]);
  replaceContent("peaks", PEAKS.flatMap(([label, getValue, describe]) => {
    const sample = selected ?? findHighest(view.samples, getValue), hasValue = getValue(sample) > 0;
    return [
      createElement("dt", {}, label),
      createElement("dd", {}, hasValue ? describe(sample) : "none", " ", createNote(hasValue && !selected ? formatPeriod(sample) : "")),
    ];
  }));
}

function selectPointerTime(event) {
  // The end of a tap is a pointerleave too.
  if (event.type === "pointerleave" && event.pointerType === "touch") return;
  pointerTime = event.type === "pointerleave" ? undefined : findPointerTime(event, view);
  renderSelection();
}

for (const { id } of PLOTS) {
  Object.assign(document.getElementById(id), { onpointermove: selectPointerTime, onpointerdown: selectPointerTime, onpointerleave: selectPointerTime });
}

export function renderHistory({ history, events, traffic }) {
  const convertTime = (message) => ({ ...message, unixMs: Number(message.unixMs) }), end = Number(traffic.unixMs);
  // The present comes last, so that the legends agree with the figures. The filter drops samples from before a backward step of the clock.
  const samples = [...history.map(convertTime).filter((sample) => sample.unixMs < end), convertTime(traffic)];
  view = { samples, events: events.map(convertTime), start: Math.min(samples[0].unixMs, end - MIN_PERIOD_MS), end };
  renderSelection();
  replaceContent("events", view.events.length === 0 ? [createNote("None in this period")] : view.events.toReversed().flatMap(({ unixMs, text, isFault }) => [
    createElement("dt", { title: new Date(unixMs).toString() }, formatTime(unixMs)), createElement("dd", { class: isFault ? "bad" : "" }, text),
  ]));
}
