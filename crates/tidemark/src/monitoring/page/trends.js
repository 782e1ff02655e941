// The charts of the last 15 minutes. Every value is a duration, on a logarithmic axis.

import { createElement, createSvgElement, formatDuration } from "./format.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [48, 14, 8, 104];
/** The charts of a young deployment cover the shortest of these periods that has all samples. */
const SHORT_PERIODS_MS = [180_000, 360_000];
const TICKS_MS = [0.1, 1, 10, 100, 1000, 10_000, 60_000, 600_000, 3_600_000, 86_400_000, 8_640_000_000];
/** Each series has a label, its field in a sample, and its color. A chart with `zeroText` draws no value as zero. */
const CHARTS = [
  { id: "read", series: [["p99", "read_p99_ms", "strong"], ["p50", "read_p50_ms", "light"]] },
  { id: "commit", series: [["p99", "commit_p99_ms", "strong"], ["p50", "commit_p50_ms", "light"]] },
  { id: "lag", series: [["max", "lag_ms", "alarm"]], zeroText: "none", isPublic: true },
  { id: "throttle", series: [["p99 wait", "throttle_p99_ms", "warning"]], zeroText: "none" },
];

/** Returns the sample under the horizontal `offset` in a chart of `width`, or else the latest one. */
function findSample({ samples, now_ms, period_ms, interval_ms }, offset, width) {
  const timeMs = now_ms - (period_ms * (width - RIGHT - offset)) / (width - RIGHT - LEFT);
  const hovered = offset === null ? undefined : samples.find(({ time_ms }) => Math.abs(time_ms - timeMs) <= interval_ms / 2);
  return { sample: hovered ?? samples.at(-1), isHovered: hovered !== undefined };
}

function drawChart(figure, { series, zeroText, isPublic }, trends, pointerOffset) {
  const [svg, legend] = [figure.querySelector("svg"), figure.querySelector("span")];
  const width = svg.clientWidth;
  svg.setAttribute("height", BOTTOM + 18);
  const showMessage = (text) => svg.replaceChildren(createSvgElement("text", { x: 0, y: BOTTOM / 2 }, text));
  if (!isPublic && !trends.has_latencies) return showMessage("Shown to members of pg_read_all_data.");
  const samples = trends.samples.filter(({ time_ms }) => time_ms >= trends.now_ms - trends.period_ms);
  if (samples.length === 0) return showMessage("The first sample takes 5 s.");

  const values = series.flatMap(([, field]) => samples.map((sample) => sample[field])).filter((value) => value > 0);
  const minValue = Math.min(...values, zeroText ? 100 : Infinity, ...(values.length ? [] : [1]));
  // The lowest tick of a chart with zeros stands for zero.
  const firstIndex = Math.max(0, TICKS_MS.findLastIndex((tick) => tick <= minValue) - (zeroText ? 1 : 0));
  const lastIndex = Math.max(firstIndex + 2, TICKS_MS.findIndex((tick) => tick >= Math.max(...values)));
  const ticks = TICKS_MS.slice(firstIndex, lastIndex + 1);
  const getX = (timeMs) => width - RIGHT - ((trends.now_ms - timeMs) / trends.period_ms) * (width - RIGHT - LEFT);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * Math.log(Math.max(1, value / ticks[0]))) / Math.log(ticks.at(-1) / ticks[0]);

  const elements = ticks.flatMap((tick, index) => [
    createSvgElement("line", { x1: LEFT, x2: width - RIGHT, y1: getY(tick), y2: getY(tick) }),
    createSvgElement("text", { x: LEFT - 6, y: getY(tick) + 4, "text-anchor": "end" }, zeroText && index === 0 ? "0" : formatDuration(tick)),
  ]);
  for (let ageMs = 0; ageMs <= trends.period_ms; ageMs += trends.period_ms / 3) {
    const attributes = { x: getX(trends.now_ms - ageMs), y: BOTTOM + 15, "text-anchor": "middle" };
    elements.push(createSvgElement("text", attributes, ageMs ? `−${formatDuration(ageMs)}` : "now"));
  }
  for (const [, field, color] of series.toReversed()) {
    const points = samples.filter((sample) => zeroText || sample[field] !== null);
    // An interval without a value breaks the line. A segment of no length shows a lone sample as a dot.
    const commands = points.map(({ time_ms, [field]: value }, index) => {
      const position = `${getX(time_ms).toFixed(1)},${getY(value ?? 0).toFixed(1)}`;
      return points[index - 1]?.time_ms === time_ms - trends.interval_ms ? `L${position}` : `M${position}h0`;
    });
    elements.push(createSvgElement("path", { class: `series ${color}`, "data-field": field, d: commands.join("") }));
  }
  const { sample, isHovered } = findSample(trends, pointerOffset, width);
  const cursorX = getX(sample.time_ms);
  if (isHovered) elements.push(createSvgElement("line", { class: "cursor", x1: cursorX, x2: cursorX, y1: TOP, y2: BOTTOM }));
  svg.replaceChildren(...elements);
  const createEntry = ([label, field, color]) =>
    createElement("small", { class: `key ${color}` }, sample[field] ? `${label} ${formatDuration(sample[field])}` : (zeroText ?? label));
  legend.replaceChildren(...series.map(createEntry));
}

/** Draws all charts. Their legends have the values at `pointerOffset`, or the latest ones if that is null. */
export function drawTrends(trends, pointerOffset) {
  const coversSamples = (periodMs) => trends.samples.every(({ time_ms }) => trends.now_ms - time_ms <= periodMs);
  const shown = { ...trends, period_ms: SHORT_PERIODS_MS.find(coversSamples) ?? trends.period_ms };
  for (const chart of CHARTS) drawChart(document.getElementById(`${chart.id}-trend`), chart, shown, pointerOffset);
}
