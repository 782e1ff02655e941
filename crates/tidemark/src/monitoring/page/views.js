// The failing views, the ranking of all views, and the details of the selected one.

import { createElement, createLink, createStatus, createTable, formatBytes, formatDuration, groupBy } from "./format.js";

const MAX_RANKED_COUNT = 100;
const MAX_LISTED_READERS = 5;
/** The totals change once per second, so a shorter interval would distort a rate. */
const MIN_RATE_SECONDS = 2;
const formatCount = (count) => count.toLocaleString("en", { maximumFractionDigits: 0 });
const formatSeconds = (seconds) => formatDuration(1000 * seconds);
/** The label and the format of each figure by which views can be ranked. */
const FIGURES = {
  cores: ["CPU now", (cores) => `${(100 * cores).toFixed(1)} %`],
  cpu_seconds: ["CPU time", formatSeconds],
  source_cpu_seconds: ["At inputs", formatSeconds],
  state_bytes: ["Memory", formatBytes],
  row_count: ["Rows", formatCount],
  change_rate: ["Changes/s", formatCount],
};
const formatFigure = (name, value) => (value === null ? "–" : FIGURES[name][1](value));

/** Returns the figures of each view by its identifier. The rates cover the time since the overview `earliest`. */
export function computeFigures(latest, earliest) {
  const earlier = new Map(earliest.collections.map(({ id, statistics }) => [id, statistics]));
  const seconds = (latest.trends.now_ms - earliest.trends.now_ms) / 1000;
  const computeEntry = ({ id, statistics }) => {
    const computeRate = (name) => {
      const [start, end] = [earlier.get(id)?.[name] ?? null, statistics[name]];
      // The totals restart when a view moves.
      return start === null || end === null || end < start || seconds < MIN_RATE_SECONDS ? null : (end - start) / seconds;
    };
    return [id, { ...statistics, cores: computeRate("cpu_seconds"), change_rate: computeRate("input_changes") }];
  };
  return new Map(latest.collections.filter(({ statistics }) => statistics).map(computeEntry));
}

/** Lists each view in which an error arises, with the views that fail because they read it. */
export function renderFailures(section, { collections, byId }) {
  const findOrigin = (collection) => {
    const input = collection.inputs.map((id) => byId.get(id)).find((input) => input?.statistics?.error === collection.statistics.error);
    return input ? findOrigin(input) : collection;
  };
  const groups = groupBy(collections.filter(({ statistics }) => statistics?.error), findOrigin);
  const rows = [...groups].map(([origin, members]) => {
    const readers = members.filter((member) => member !== origin);
    const rest = readers.length > MAX_LISTED_READERS ? [`and ${readers.length - MAX_LISTED_READERS} more`] : [];
    const links = createElement("span", { class: "links" }, ...readers.slice(0, MAX_LISTED_READERS).map(createLink), ...rest);
    return [createLink(origin), createStatus(origin.statistics.error, false), origin.statistics.error_detail, links];
  });
  section.hidden = rows.length === 0;
  section.querySelector("div").replaceChildren(createTable(["View", "Error", "Cause", "Fails with it"], rows, ""));
}

function describeState({ statistics, lag }) {
  if (statistics.error) return createStatus("failing", false);
  return lag ? createStatus(`${formatDuration(lag.lag_ms)} behind`, false) : createStatus("current", true);
}

/** Ranks the views that match the search by the figure `sortKey`. A bar shows each one's share of the greatest value. */
export function renderRanking(container, { collections, figures, selected, isMatch }, sortKey) {
  const getValue = ({ id }, name = sortKey) => figures.get(id)[name] ?? -1;
  const views = collections.filter((collection) => figures.has(collection.id) && isMatch(collection));
  views.sort((first, second) => getValue(second) - getValue(first) || getValue(second, "cpu_seconds") - getValue(first, "cpu_seconds"));
  const createHeading = ([name, [label]]) =>
    createElement("button", { "data-sort": name, "aria-pressed": name === sortKey }, name === sortKey ? `${label} ▾` : label);
  const rows = views.slice(0, MAX_RANKED_COUNT).map((view) => [
    createLink(view),
    describeState(view),
    createElement("progress", { value: Math.max(0, getValue(view)), max: getValue(views[0]) > 0 ? getValue(views[0]) : 1 }),
    ...Object.keys(FIGURES).map((name) => formatFigure(name, figures.get(view.id)[name])),
  ]);
  const table = createTable(["View", "State", "", ...Object.entries(FIGURES).map(createHeading)], rows, "No view is known, or none matches.");
  if (views.includes(selected)) table.rows[1 + views.indexOf(selected)]?.classList.add("selected");
  const note = createElement("div", { class: "empty" }, `The first ${MAX_RANKED_COUNT} of ${views.length}. Search for the others.`);
  container.replaceChildren(table, ...(views.length > MAX_RANKED_COUNT ? [note] : []));
}

/** Returns whether views can be ranked by `name`. */
export const isFigure = (name) => Object.hasOwn(FIGURES, name);

/** Returns the elements with the error, the figures and the query of `view`. */
export function describeView(view, figures) {
  const createEntry = ([name, [label]]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, formatFigure(name, figures[name])));
  const hint = view.sql === null ? "The query is shown to roles that may read the view." : "Loading the query…";
  return [
    ...(figures?.error ? [createElement("p", {}, createStatus(figures.error, false), ` ${figures.error_detail ?? ""}`)] : []),
    ...(figures ? [createElement("dl", {}, ...Object.entries(FIGURES).map(createEntry))] : []),
    ...(view.sql ? [] : [createElement("p", { class: "empty" }, hint)]),
  ];
}
