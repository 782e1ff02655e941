// Elements and numbers for display. Strings become text nodes, so a user's names are never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createTable(header, rows, emptyText) {
  if (rows.length === 0) return createElement("div", { class: "empty" }, emptyText);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
  return createElement("table", {}, createRow("th", header), ...rows.map((cells) => createRow("td", cells)));
}

export function formatDuration(durationMs) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [unitMs, unit] = units.find(([size]) => durationMs >= size) ?? [1, "ms"];
  const value = durationMs / unitMs;
  return `${Number(value.toFixed(value < 10 ? 1 : 0))} ${unit}`;
}

export function formatBytes(byteCount) {
  const units = [[2 ** 30, "GiB"], [2 ** 20, "MiB"], [2 ** 10, "KiB"]];
  const [unitBytes, unit] = units.find(([size]) => byteCount >= size) ?? [1, "B"];
  return `${Number((byteCount / unitBytes).toPrecision(3))} ${unit}`;
}

export function truncateText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, Math.max(0, maxLength - 1))}…` : text;
}

export function groupBy(values, getKey) {
  const groups = new Map();
  for (const value of values) {
    if (!groups.has(getKey(value))) groups.set(getKey(value), []);
    groups.get(getKey(value)).push(value);
  }
  return groups;
}

/** Returns the frontiers of `collection` relative to `timestamp`, with its placement and the cause of its lag. */
export function describeCollection(collection, timestamp) {
  const formatOffset = (time) => `${time > timestamp ? "+" : "−"}${formatDuration(Math.abs(time - timestamp))}`;
  const parts = [
    `since ${formatOffset(collection.since)}`,
    `upper ${formatOffset(collection.upper)}`,
    ...(collection.history_bytes === null ? [] : [`history ${formatBytes(collection.history_bytes)}`]),
    `on ${collection.nodes.join(", ") || "no visible worker"}`,
  ];
  return [...parts, ...(collection.lag ? [collection.lag.cause] : [])].join(" · ");
}
