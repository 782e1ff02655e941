// The frontier chart and the view graph. Each draws one mark per collection, so both fit hundreds on a screen.

import { createSvgElement, describeCollection, formatDuration, groupBy, truncateText } from "./format.js";

const CHARACTER_WIDTH = 6.5;
const AXIS_WIDTH = 104;
const TICKS_MS = [10, 100, 1000, 10_000, 60_000, 600_000, 3_600_000, 86_400_000];
/** A layer with at most this many collections shows their names. */
const MAX_NAMED_COUNT = 18;
/** More edges than this would hide the marks. */
const MAX_BLOCKING_EDGES = 60;

/** Puts the collections of one worker next to each other, so that its failure shows as one block. */
const compareWorkers = (first, second) => (first.nodes[0] ?? "").localeCompare(second.nodes[0] ?? "");

function createMark(collection, view, ...children) {
  const lagClass = collection.lag && (collection.lag.input === null ? "lagging" : "waiting");
  const classes = [
    lagClass ?? (collection.cluster === null ? "table" : "current"),
    view.isHighlighted(collection) ? "" : "dimmed",
    collection === view.selected ? "selected" : "",
  ];
  const title = createSvgElement("title", {}, `${collection.name}\n${describeCollection(collection, view.timestamp)}`);
  return createSvgElement("g", { class: classes.join(" ").trim(), "data-id": collection.id }, title, ...children);
}

function replaceDrawing(svg, height, elements) {
  svg.setAttribute("height", height);
  svg.replaceChildren(...elements);
}

/** Draws each collection's readable interval on a logarithmic axis around the read timestamp. */
export function drawFrontiers(svg, view) {
  const [width, top, bottom, groupGap, maxAheadMs] = [svg.clientWidth, 6, 206, 10, 50];
  const maxAgeMs = view.collections.reduce((age, { since }) => Math.max(age, 1.5 * (view.timestamp - since)), 90_000);
  const compress = (offsetMs) => Math.asinh(Math.min(offsetMs, maxAheadMs) / 10);
  const [highest, lowest] = [compress(maxAheadMs), compress(-maxAgeMs)];
  const getY = (offsetMs) => top + ((highest - compress(offsetMs)) / (highest - lowest)) * (bottom - top);
  const createTick = (offsetMs, label) => [
    createSvgElement("line", { x1: AXIS_WIDTH - 4, x2: width, y1: getY(offsetMs), y2: getY(offsetMs) }),
    createSvgElement("text", { x: AXIS_WIDTH - 8, y: getY(offsetMs) + 4, "text-anchor": "end" }, label),
  ];
  const ticks = TICKS_MS.filter((ageMs) => ageMs <= maxAgeMs);
  const elements = ticks.flatMap((ageMs) => createTick(-ageMs, `−${formatDuration(ageMs)}`));

  const groups = groupBy(view.collections, ({ cluster }) => cluster);
  const step = Math.min(40, Math.max(0.5, (width - AXIS_WIDTH - groupGap * groups.size) / view.collections.length));
  let x = AXIS_WIDTH;
  for (const [cluster, members] of groups) {
    const label = truncateText(cluster ?? "tables", Math.floor((members.length * step + groupGap) / CHARACTER_WIDTH));
    elements.push(createSvgElement("text", { x, y: bottom + 14 }, label));
    for (const collection of members.sort(compareWorkers)) {
      const [upperY, sinceY] = [collection.upper, collection.since].map((time) => getY(time - view.timestamp));
      const bar = createSvgElement("rect", { x, y: upperY, width: step * 0.75, height: Math.max(3, sinceY - upperY) });
      const hitArea = createSvgElement("rect", { class: "hit-area", x, y: top, width: step, height: bottom - top });
      elements.push(createMark(collection, view, bar, hitArea));
      x += step;
    }
    x += groupGap;
  }
  const [line, label] = createTick(0, "read timestamp");
  line.setAttribute("class", "read-timestamp");
  replaceDrawing(svg, bottom + 20, [...elements, line, label]);
}

/** Returns the collections by their distance from the tables. The overview lists inputs before their readers. */
function listLayers(collections) {
  const depths = new Map();
  for (const { id, cluster, inputs } of collections) {
    depths.set(id, cluster === null ? 0 : 1 + Math.max(0, ...inputs.map((input) => depths.get(input) ?? 0)));
  }
  return [...groupBy(collections, ({ id }) => depths.get(id))].sort(([left], [right]) => left - right);
}

function listEdges(view) {
  const isSmall = view.collections.length <= MAX_NAMED_COUNT;
  const isShown = (id) => isSmall || view.lineage.has(id);
  const edges = view.collections.flatMap(({ id, inputs, lag }) =>
    inputs.map((input) => ({ input, reader: id, isBlocking: lag?.input === input })),
  );
  const blocking = view.selected ? [] : edges.filter((edge) => edge.isBlocking).slice(0, MAX_BLOCKING_EDGES);
  return [...new Set([...edges.filter(({ input, reader }) => isShown(input) && isShown(reader)), ...blocking])];
}

/** Draws the collections in layers, with the edges that explain a lag or belong to the selection. */
export function drawGraph(svg, view) {
  const [left, size, rowHeight, layerGap] = [AXIS_WIDTH - 8, 12, 16, 24];
  const [marks, centers] = [[], new Map()];
  let y = 2;
  for (const [depth, members] of listLayers(view.collections)) {
    marks.push(createSvgElement("text", { x: 0, y: y + 10 }, `${depth ? `depth ${depth}` : "tables"} (${members.length})`));
    const isNamed = members.length <= MAX_NAMED_COUNT;
    const columnWidth = isNamed ? 140 : rowHeight;
    const columnCount = Math.max(1, Math.floor((svg.clientWidth - left) / columnWidth));
    members.sort(compareWorkers).forEach((collection, index) => {
      const [markX, markY] = [left + (index % columnCount) * columnWidth, y + Math.floor(index / columnCount) * rowHeight];
      const square = createSvgElement("rect", { x: markX, y: markY, width: size, height: size, rx: 2 });
      const name = isNamed ? [createSvgElement("text", { x: markX + 16, y: markY + 10 }, truncateText(collection.name, 19))] : [];
      marks.push(createMark(collection, view, square, ...name));
      centers.set(collection.id, [markX + size / 2, markY + size / 2]);
    });
    y += Math.ceil(members.length / columnCount) * rowHeight + layerGap;
  }
  const edges = listEdges(view).filter(({ input }) => centers.has(input));
  const paths = edges.map(({ input, reader, isBlocking }) => {
    const [[x1, y1], [x2, y2]] = [centers.get(input), centers.get(reader)];
    const d = `M${x1},${y1} C${x1},${(y1 + y2) / 2} ${x2},${(y1 + y2) / 2} ${x2},${y2}`;
    return createSvgElement("path", { d, class: isBlocking ? "blocking" : "" });
  });
  replaceDrawing(svg, Math.max(0, y - layerGap), [...marks, ...paths]);
}
