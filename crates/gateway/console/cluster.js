// The first page: the layouts, the charts of the last minutes, and the map.

import { showAdvice } from "./advice.js";
import { Chart, colour } from "./chart.js";
import { byId, el, fill, refill, count, duration, sum } from "./dom.js";
import { layoutCards } from "./layouts.js";
import { mapKey, nodeMap, zoneVerdict } from "./map.js";

const SHOWN_SECONDS = 300;
/** Each layout's share is of so many of the last steps, which make a minute. */
const SHARE_STEPS = 30;

const charts = {
  ingest: new Chart("Ingest"),
  panels: new Chart("Panel waits", { format: duration }),
  others: new Chart("Other waits", { format: duration }),
  scans: new Chart("Scans by layout", { stacked: true }),
};
let latest;
let refreshNow;

/** The node whose replicas the viewer wants to see, in a large cluster. */
let chosenNode = null;

/** What the viewer wants the next overview to be about. */
export const choices = () => ({ ...(chosenNode && { node: chosenNode }), table: byId("table").value });

/** `refresh` asks for the overview again. */
export function start(refresh) {
  fill(byId("charts"), Object.values(charts).map((chart) => chart.card));
  byId("table").onchange = refresh;
  byId("advise").onclick = () => showAdvice(chosenTable(latest).name);
  refreshNow = refresh;
}

/** The table whose layouts name the colours. */
export function chosenTable({ tables, table }) {
  return tables.find(({ name }) => name === table);
}

export function show(overview) {
  latest = overview;
  const { tables, nodes, history } = overview;
  const table = chosenTable(overview);
  const names = table?.layouts.map(([name]) => name) ?? [];
  const select = byId("table");
  byId("advise").hidden = !table;
  select.hidden = tables.length < 2;
  if (String([...select.options].map((it) => it.value)) !== String(tables.map((it) => it.name))) {
    fill(select, tables.map(({ name }) => el("option", { value: name, selected: name === table.name }, name)));
  }

  const scans = names.map((name) => history.map((point) => point.scans[table.name]?.[name] ?? 0));
  const recent = scans.map((values) => sum(values.slice(-SHARE_STEPS)));
  const shares = sum(recent) ? recent.map((scans) => scans / sum(recent)) : null;
  byId("layouts-note").textContent = table
    ? `Each holds all the rows of ${table.name}. A query goes to the one in which its rows lie together.`
    : "There is no table yet.";
  refill(byId("layouts"), table ? layoutCards(table, shares) : []);
  showCharts(history, names, scans);

  const choose = (node) => {
    chosenNode = node;
    refreshNow();
  };
  const { tiles, cards } = nodeMap(nodes, names, chosenNode, choose);
  refill(byId("nodes-note"), [...mapKey(nodes), ...zoneVerdict(nodes)]);
  refill(byId("tiles"), tiles);
  refill(byId("nodes"), cards);
}

function showCharts(history, names, scans) {
  const times = history.map((point) => point.time);
  const last = history.at(-1) ?? { time: Date.now() / 1000, rows: 0, queries: 0 };
  const range = [Math.max(last.time - SHOWN_SECONDS, Math.min(times[0] ?? Infinity, last.time - 60)), last.time];
  const line = (label, name, field) => ({ label, colour: colour(name), values: history.map((point) => point[field]) });
  const draw = (chart, figure, note, series) => {
    [chart.figure.textContent, chart.note.textContent] = [figure, note];
    chart.show(times, series, range);
  };
  const wait = (seconds) => (seconds == null ? "–" : duration(seconds));

  draw(charts.ingest, count(last.rows), "rows a second", [line("rows", "accent", "rows")]);
  draw(charts.panels, wait(last.panel_p99), "p99", [line("p99", "accent", "panel_p99"), line("p50", "quiet", "panel_p50")]);
  draw(charts.others, wait(last.write_p99), "writes' p99", [
    line("writes p99", "accent", "write_p99"),
    line("analysts p95", "quiet", "analyst_p95"),
  ]);
  const layouts = names.map((label, at) => ({ label, colour: colour(`layout-${at}`), values: scans[at] }));
  const refused = last.refused ? `, and ${count(last.refused)} refused` : "";
  draw(charts.scans, count(last.queries), `queries a second${refused}`, layouts);
}
