import { createElement, formatCompact, formatOffset, formatTime, replaceContent } from "./format.js";

const HEIGHT = 170, LEFT = 56, TOP = 8, BOTTOM = HEIGHT - 22;
const MIN_TICK_DISTANCE = 75;
const TICK_SECONDS = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200];
// A line breaks where over MAX_GAP_MS, and over a tenth of the next sample's period, have no sample.
const MAX_GAP_MS = 2500;
// The present sample has no sampleCount, and may follow a stored one of this many seconds.
const STORED_SECONDS = 10;

function createLabel(x, y, anchor, text) {
  return createElement("text", { x, y, "text-anchor": anchor }, text);
}

function drawPlot(id, label, shapes, legend) {
  replaceContent(id, [
    createElement("svg", { role: "img", "aria-label": label }, ...shapes),
    createElement("div", { class: "legend" }, ...legend.map(([style, text]) => createElement("span", { class: style }, text))),
  ]);
}

// A scale has the values of its grid lines, and getShare, which returns a value's height from 0 to 1, or NaN if it has none.
export function makeLinearScale(values) {
  const highest = Math.max(1, ...values), magnitude = 10 ** Math.floor(Math.log10(highest));
  const maximum = magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= highest);
  return { ticks: [0, 1, 2, 3, 4].map((index) => maximum * index / 4), getShare: (value) => value / maximum };
}

export function makeLogarithmicScale(values) {
  const exponents = values.filter((value) => value > 0).map(Math.log10);
  const lowest = Math.floor(Math.min(0, ...exponents)), count = Math.ceil(Math.max(1, ...exponents)) - lowest;
  return {
    ticks: Array.from({ length: count + 1 }, (_, index) => 10 ** (lowest + index)),
    getShare: (value) => value > 0 ? (Math.log10(value) - lowest) / count : NaN,
  };
}

// Returns the round local times that fit on an axis of width pixels.
function listTimeTicks(start, end, width) {
  const step = 1000 * (TICK_SECONDS.find((seconds) => 1000 * seconds * width >= MIN_TICK_DISTANCE * (end - start)) ?? TICK_SECONDS.at(-1));
  const zoneOffset = 60_000 * new Date(end).getTimezoneOffset(), ticks = [];
  for (let time = Math.ceil((start - zoneOffset) / step) * step + zoneOffset; time <= end; time += step) ticks.push([time, formatTime(time, step < 60_000)]);
  return ticks;
}

// Returns the time at the pointer of event, in a plot from start to end.
export function findPointerTime(event, { start, end }) {
  const { left, width } = event.currentTarget.getBoundingClientRect();
  return start + (end - start) * (event.clientX - left - LEFT) / (width - 2 - LEFT);
}

// Each of series is { label, field, style }. The samples that band.isMarked selects get a red background.
// samples are oldest first. The legend has the values of selected, or else of the last.
export function drawTimePlot({ id, series, band, format = formatCompact, makeScale = makeLinearScale }, { samples, events, start, end, selected }) {
  const right = document.getElementById(id).clientWidth - 2;
  const scale = makeScale(series.flatMap(({ field }) => samples.map((sample) => sample[field])));
  const scaleX = (time) => Math.round(10 * Math.max(LEFT, right - (right - LEFT) * (end - time) / (end - start))) / 10;
  const scaleY = (value) => Math.round(10 * (BOTTOM - (BOTTOM - TOP) * scale.getShare(value))) / 10;
  const createVertical = (time, style, y1, y2) => createElement("line", { class: style, x1: scaleX(time), x2: scaleX(time), y1, y2 });
  const shapes = [
    ...scale.ticks.flatMap((value) => [
      createElement("line", { x1: LEFT, x2: right, y1: scaleY(value), y2: scaleY(value) }), createLabel(LEFT - 6, scaleY(value) + 4, "end", format(value)),
    ]),
    ...listTimeTicks(start, end, right - LEFT).flatMap(([time, text]) => [
      createVertical(time, "", TOP, BOTTOM), createLabel(Math.min(scaleX(time), right - 3.2 * text.length), BOTTOM + 18, "middle", text),
    ]),
    ...samples.filter((sample) => band?.isMarked(sample)).map(({ unixMs, sampleCount }) => {
      const width = Math.max(scaleX(unixMs) - scaleX(unixMs - 1000 * sampleCount), 2);
      return createElement("rect", { x: scaleX(unixMs) - width, y: TOP, width, height: BOTTOM - TOP });
    }),
    ...events.map(({ unixMs, isFault }) => createVertical(unixMs, isFault ? "event bad" : "event idle", BOTTOM + 1, BOTTOM + 7)),
  ];
  if (selected) shapes.push(createVertical(selected.unixMs, "cursor", TOP, BOTTOM));
  for (const { field, style } of series.toReversed()) {
    const commands = samples.map((sample, index) => {
      const previous = samples[index - 1], y = scaleY(sample[field]);
      const periodMs = 1000 * (sample.sampleCount || STORED_SECONDS);
      const isConnected = previous && sample.unixMs - periodMs - previous.unixMs <= Math.max(MAX_GAP_MS, periodMs / 10) && !Number.isNaN(scaleY(previous[field]));
      // "h0" makes a single point visible.
      return Number.isNaN(y) ? "" : `${isConnected ? "L" : "M"}${scaleX(sample.unixMs)},${y}${isConnected ? "" : "h0"}`;
    });
    shapes.push(createElement("path", { class: style, d: commands.join("") }));
  }
  const shown = selected ?? samples.at(-1);
  drawPlot(id, series.map(({ label }) => label).join(", "), shapes, [
    ...series.map(({ label, field, style }) => [style, `${style.includes("dashed") ? "┄" : "━"} ${label}: ${format(shown[field].toFixed(2))}`]),
    ...(band ? [["band", band.label]] : []),
  ]);
}

// Draws one row for each of nodes. An offset beyond the axis is drawn at its end.
export function drawClockPlot(id, nodes, bound) {
  const middle = document.getElementById(id).clientWidth / 2, limit = bound * 1.25;
  const scaleX = (offset) => middle + (middle - 6) * Math.max(-1, Math.min(offset / limit, 1));
  const shapes = [-1, -0.5, 0, 0.5, 1].flatMap((fraction) => {
    const x = scaleX(fraction * bound);
    return [
      createElement("line", { class: Math.abs(fraction) === 1 ? "bad" : "", x1: x, x2: x, y1: TOP, y2: BOTTOM }),
      createLabel(x, BOTTOM + 15, "middle", formatOffset(fraction * bound)),
    ];
  });
  nodes.forEach((node, index) => {
    const style = !node.isClockHealthy ? "bad" : Math.abs(node.offset) > bound / 2 ? "warning" : "good";
    shapes.push(createElement("circle",
      { class: style, cx: scaleX(node.offset), cy: TOP + (BOTTOM - TOP) * (index + 0.5) / nodes.length, r: nodes.length > 60 && style === "good" ? 2 : 5 },
      createElement("title", {}, `Node ${node.id}: ${formatOffset(node.offset)}`)));
  });
  drawPlot(id, "Clock offset of each live node", shapes, [["good", "● node"], ["warning", "● over half the bound"], ["bad", "┆ skew bound"]]);
}
