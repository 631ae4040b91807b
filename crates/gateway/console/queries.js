// The second page: running queries, the totals of the last hours, and the slow and refused ones. It is all SQL.

import { records, sql } from "./api.js";
import { Chart } from "./chart.js";
import { bar, byId, clock, count, duration, el, fill, refill, sum, table } from "./dom.js";
import { PROBLEMS } from "./health.js";

const PHASES = {
  admission: "#e5484d",
  worker: "#e08ac0",
  snapshot: "#c9b03a",
  planning: "#5fc3d9",
  routing: "#9a7b5c",
  running: "#8b72e8",
  sending: "#939bad",
};
const MAX_ROWS = 200;
const SLOWEST_ROWS = 50;
/** For how long a Cancel button that has taken another's place takes no click. */
const SETTLING_MS = 700;
/** The totals are asked for once in so many refreshes. */
const TOTALS_EVERY = 10;

const phaseSums = Object.keys(PHASES).map((phase) => `sum(${phase}_ms) AS ${phase}_ms`).join(", ");
const RUNNING = `SELECT * FROM system.queries WHERE state = 'running' ORDER BY duration_ms DESC LIMIT ${MAX_ROWS}`;
// The slowest queries of a burst began first, so the latest alone would leave them out.
const SLOW = `SELECT * FROM system.slow_queries QUALIFY row_number() OVER (ORDER BY started DESC) <= ${MAX_ROWS}
  OR row_number() OVER (ORDER BY duration_ms DESC) <= ${SLOWEST_ROWS} ORDER BY started DESC`;
const MINUTES = `SELECT extract(epoch FROM minute)::bigint AS time, ${phaseSums} FROM system.query_totals GROUP BY 1 ORDER BY 1`;
const KINDS = `SELECT class, kind, sum(queries) AS queries, sum(refused) AS refused, sum(total_ms) AS total_ms,
  max(max_ms) AS max_ms, ${phaseSums} FROM system.query_totals WHERE minute BETWEEN $1 AND $2
  GROUP BY class, kind ORDER BY total_ms DESC LIMIT 50`;

const spent = new Chart("", { format: duration, height: 160, stacked: true, bars: true, onPick: pick });
let minute = null;
let refreshes = 0;

export function start() {
  fill(byId("spent"), spent.card);
  byId("all-minutes").onclick = () => pick(null);
}

export async function refresh() {
  const withTotals = refreshes++ % TOTALS_EVERY === 0;
  await Promise.all([showRunning(), ...(withTotals ? [showMinutes(), showKinds(), showSlow()] : [])]);
}

/** Has the next refresh ask for everything. */
export function expire() {
  refreshes = 0;
}

/** Fills one part of the page with a table of a query's rows, or with the reason why there are none. */
async function showTable(id, rows, columns, whenEmpty) {
  const content = await rows.then((rows) => table(rows, columns, whenEmpty), (error) => el("p.bad", error.message));
  refill(byId(id), content);
}

function phases(row, note) {
  const times = Object.keys(PHASES).map((phase) => row[`${phase}_ms`]);
  const part = ([phase, colour], at) => ({ fraction: times[at] / sum(times), colour, title: `${phase}: ${duration(times[at] / 1000)}` });
  const longest = Object.keys(PHASES)[times.indexOf(Math.max(...times))];
  return el("div.phases.quiet", note ?? `mostly ${longest}`, bar(...Object.entries(PHASES).map(part)));
}

const QUERY_COLUMNS = [
  ["node", (row) => row.node, "number"],
  ["user", (row) => row.user_name],
  ["class", (row) => row.class],
  ["wait", (row) => duration(row.duration_ms / 1000), "number"],
  ["where it went", (row) => phases(row, row.state === "running" ? `now ${row.phase}` : null)],
  ["layouts", (row) => row.layouts],
  ["query", (row) => [el("code", row.sql), row.error && el("div.bad", row.error)], "wide"],
];

function cancelButton(id) {
  async function onclick({ target }) {
    target.disabled = true;
    const outcome = await sql(`CANCEL QUERY ${BigInt(id)}`).then(() => `Query ${id} was cancelled.`, (error) => error.message);
    byId("running-note").textContent = outcome;
    await showRunning();
  }
  return el("button", { onclick, value: id }, "Cancel");
}

/** Lists the running queries, so that a click on Cancel reaches only the query at which it was aimed. */
async function showRunning() {
  const isOwn = (row) => [RUNNING, SLOW, MINUTES, KINDS, PROBLEMS].includes(row.sql);
  const rows = await records(RUNNING).then((rows) => rows.filter((row) => !isOwn(row)), (error) => error);
  const list = byId("running");
  const buttons = () => [...list.querySelectorAll("button")];
  const before = buttons();
  // No row moves while the pointer is on the list. Those that have ended only say so.
  if (before.length && list.matches(":hover") && matchMedia("(hover)").matches) {
    const hasEnded = (button) => Array.isArray(rows) && !rows.some(({ id }) => String(id) === button.value);
    for (const button of before.filter(hasEnded)) {
      button.disabled = true;
      button.closest("tr").classList.add("ended");
    }
    return;
  }
  const columns = [...QUERY_COLUMNS, ["", ({ id }) => cancelButton(id)]];
  refill(list, Array.isArray(rows) ? table(rows, columns, "No query is running at this moment.") : el("p.bad", rows.message));
  // A finger, or a pointer on its way, may still be aimed at the query that had this place.
  for (const button of buttons().filter((button, at) => before[at] && before[at].value !== button.value)) {
    button.disabled = true;
    setTimeout(() => (button.disabled = false), SETTLING_MS);
  }
}

function showSlow() {
  const slowest = (row) => row.slowest_node && `node ${row.slowest_node}, ${duration(row.slowest_node_ms / 1000)}`;
  const columns = [["started", (row) => clock(row.started)], ["outcome", (row) => row.state], ...QUERY_COLUMNS, ["slowest request", slowest]];
  return showTable("slow", records(SLOW), columns, "No query has been slow or refused.");
}

async function showMinutes() {
  const rows = await records(MINUTES).catch(() => []);
  if (!rows.length) return;
  const [times, last] = [rows.map((row) => row.time), rows.at(-1).time];
  const series = ([label, colour]) => ({ label, colour, values: rows.map((row) => row[`${label}_ms`] / 1000) });
  spent.show(times, Object.entries(PHASES).map(series), [Math.min(times[0], last - 1800) - 30, last + 30]);
}

function pick(time) {
  minute = time == null ? null : new Date(1000 * time).toISOString();
  showKinds();
}

function showKinds() {
  byId("kinds-note").textContent = minute ? `In the minute from ${clock(minute)}` : "In the last six hours";
  byId("all-minutes").hidden = !minute;
  const columns = [
    ["class", (row) => row.class],
    ["queries", (row) => count(row.queries), "number"],
    ["refused", (row) => count(row.refused), "number"],
    ["total", (row) => duration(row.total_ms / 1000), "number"],
    ["mean", (row) => duration(row.total_ms / row.queries / 1000), "number"],
    ["longest", (row) => duration(row.max_ms / 1000), "number"],
    ["where it went", (row) => phases(row)],
    ["kind", (row) => (row.kind ? el("code", row.kind) : el("span.quiet", "all other kinds")), "wide"],
  ];
  const rows = records(KINDS, [minute ?? "1970-01-01", minute ?? "9999-01-01"]);
  return showTable("kinds", rows, columns, "No query has ended yet.");
}
