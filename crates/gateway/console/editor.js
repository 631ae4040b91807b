// The third page: runs a statement, plots its answer, and shows what each layout would have cost.
//
// A statement runs only when the viewer says so. None is ever taken from the page's address, which another site
// could choose.

import { sql } from "./api.js";
import { Chart } from "./chart.js";
import { bar, byId, counted, duration, el, fill, table } from "./dom.js";

const SHOWN_ROWS = 1000;
const SHOWN_BARS = 30;
const LINE_COLOURS = ["#8b72e8", "#e08ac0", "#5fc3d9", "#c9b03a", "#e5484d", "#9a7b5c", "#939bad", "#7fb34a"];
const IS_QUERY = /^(\s|\(|--.*\n|\/\*[^]*?\*\/)*(select|with)\b/i;
const WRITES_ROWS = /^(INSERT|UPDATE|DELETE)/;
const OFFSET = /([+-])(\d\d):(\d\d)$/;

const isNumber = ({ type }) => /^(int|float|numeric)/.test(type);
const isTime = ({ type }) => /^(timestamp|date)/.test(type);
const quoted = (name) => (/^[a-z_][a-z0-9_]*$/.test(name) && !RESERVED.has(name) ? name : `"${name.replaceAll('"', '""')}"`);
const RESERVED = new Set("all end from group order select table to user where".split(" "));
const plain = new Intl.NumberFormat("en", { maximumSignificantDigits: 15 });
const UNKNOWN = "If it changes anything, that may have been saved: see before you run it again.";

let running = null;
/** The text of the statement whose answer has yet to come. */
let awaited = null;
let tables = [];
let examplesOf = null;

export function start() {
  // The first run may have ended before a double click's second click, or a held key's repeat.
  byId("run").onclick = (event) => {
    if (event.detail < 2) run();
  };
  byId("run").onkeydown = (event) => {
    if (event.key === "Enter" && event.repeat) event.preventDefault();
  };
  byId("stop").onclick = () => running.abort();
  byId("statement").onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) run();
  };
}

/** Offers an example for each layout of the chosen table. */
export function show(overview, table) {
  tables = overview.tables;
  if (JSON.stringify(table) === examplesOf) return;
  examplesOf = JSON.stringify(table);
  const button = ([, order], position) => {
    async function onclick(event) {
      // The second click on Stop lands here, once that has gone.
      if (event.detail > 1) return;
      byId("statement").value = await example(table, order).catch((error) => `-- ${error.message}`);
      run();
    }
    return el(`button.layout-${position}`, { onclick }, order[0] === table.time_column ? "One moment" : `One ${order[0]}`);
  };
  fill(byId("examples"), table?.layouts.map(button) ?? []);
}

/** A query that suits a layout of this order, with values from the table's latest rows. */
async function example(table, order) {
  const [name, time] = [quoted(table.name), quoted(table.time_column)];
  const measure = table.value_column ? `avg(${quoted(table.value_column)})` : "count(*)";
  const tags = order.slice(0, order.includes(table.time_column) ? order.indexOf(table.time_column) : undefined).map(quoted);
  if (!tags.length) {
    const tag = quoted(order[1] ?? table.time_column);
    return `SELECT ${tag}, count(*), ${measure}\nFROM ${name}\nWHERE ${time} > now() - interval '61 seconds'\n  AND ${time} <= now() - interval '60 seconds'\nGROUP BY 1 ORDER BY 2 DESC`;
  }
  const [values = []] = (await sql(`SELECT ${tags} FROM ${name} ORDER BY ${time} DESC LIMIT 1`)).rows;
  const conditions = tags.map((tag, at) => `${tag} = '${String(values[at] ?? "").replaceAll("'", "''")}'`).join(" AND ");
  return `SELECT date_bin('10 seconds', ${time}, '2000-01-01') AS time, ${measure}\nFROM ${name}\nWHERE ${conditions}\n  AND ${time} > now() - interval '30 minutes'\nGROUP BY 1 ORDER BY 1`;
}

/** Does something that the Stop button can end, and shows its error if it fails. */
async function stoppable(work) {
  running?.abort();
  const own = (running = new AbortController());
  byId("stop").hidden = false;
  try {
    await work(own.signal);
  } catch (error) {
    if (running !== own) return;
    byId("outcome").textContent = "";
    byId("result").hidden = false;
    fill(byId("result"), el("p.bad", error.sqlstate ? error.message : `${own.signal.aborted ? "Stopped." : `No whole answer came (${error.message}).`} ${UNKNOWN}`));
  }
  if (running === own) byId("stop").hidden = true;
}

function run() {
  const statement = byId("statement").value;
  if (statement === awaited) return;
  const ofEarlier = awaited === null ? "" : `. The statement before it was stopped. ${UNKNOWN}`;
  awaited = statement;
  byId("outcome").textContent = "Running…";
  fill(byId("plot"));
  fill(byId("costs"), el("p.quiet", "Run a query on a table to see."));
  return stoppable(async (signal) => {
    const began = performance.now();
    const answer = await sql(statement, { signal, numbersAsText: true, once: true })
      .catch((error) => Promise.reject(Object.assign(new Error(error.message + ofEarlier), { sqlstate: error.sqlstate })))
      .finally(() => {
        if (awaited === statement) awaited = null;
      });
    const what = answer.columns ? `${answer.isCut ? "The first " : ""}${counted(answer.rows.length, "row")}` : answer.command;
    const hasWritten = !answer.columns && (Number(answer.rows) > 0 || WRITES_ROWS.test(answer.command));
    const written = hasWritten ? `: ${counted(Number(answer.rows), "row")}` : "";
    byId("outcome").textContent = `${what} in ${duration((performance.now() - began) / 1000)}${written}${ofEarlier}`;
    byId("result").hidden = !answer.columns;
    if (!answer.columns) return;
    showRows(answer);
    plot(answer);
    // A query that has run can be explained, unless it is one that only the catalog's tables can answer.
    const plan = IS_QUERY.test(statement) && (await sql(`EXPLAIN ${statement}`, { signal }).catch(() => null));
    if (plan) showCosts(statement, scansIn(plan.rows.map(([line]) => line)));
  });
}

/** A value as PostgreSQL writes it. */
function textOf(value) {
  if (!Array.isArray(value)) return String(value);
  const needsQuotes = (text) => /^$|^null$|[\s{},"\\]/i.test(text);
  const element = (it) => (it === null ? "NULL" : needsQuotes(it) ? `"${it.replace(/["\\]/g, "\\$&")}"` : it);
  return `{${value.map(element)}}`;
}

function showRows({ columns, rows }) {
  const cell = (value) => (value === null ? el("span.quiet", "null") : el("code", { style: { "white-space": "pre" } }, textOf(value)));
  const shown = columns.map((column, at) => [column.name, (row) => cell(row[at]), isNumber(column) ? "number" : ""]);
  const more = rows.length > SHOWN_ROWS && el("p.quiet", `Only the first ${SHOWN_ROWS} rows are shown.`);
  fill(byId("result"), table(rows.slice(0, SHOWN_ROWS), shown, "No rows."), more);
}

/** The seconds since 1970 of a time or a date, which is in UTC unless it has an offset. NaN if it is null or infinite. */
function secondsOf(text) {
  return Date.parse(OFFSET.test(text) || !text?.includes("T") ? text : `${text}Z`) / 1000;
}

/** How many seconds east of Greenwich a time's text is. */
function offsetOf(text) {
  const [, sign, hours = 0, minutes = 0] = OFFSET.exec(text) ?? [];
  return (sign === "-" ? -60 : 60) * (60 * hours + Number(minutes));
}

/** Lines if the answer has a time and numbers, one for each value of its other columns. Without a time, bars. */
function plot({ columns, rows }) {
  const positions = (test) => columns.flatMap((column, at) => (test(column) ? [at] : []));
  const [[time], numbers] = [positions(isTime), positions(isNumber)];
  const labels = positions((column) => !isTime(column) && !isNumber(column));
  if (rows.length < 2 || !numbers.length) return;
  const value = (row, at) => (row[at] !== null && Number.isFinite(Number(row[at])) ? Number(row[at]) : null);

  if (time === undefined) {
    const [names, at] = labels.length ? [labels, numbers[0]] : [numbers.slice(0, 1), numbers.at(-1)];
    const shown = rows.slice(0, SHOWN_BARS);
    const most = Math.max(...shown.map((row) => Math.abs(value(row, at))));
    const line = (row) => [
      el("span", names.map((at) => textOf(row[at])).join(" ")),
      bar({ fraction: Math.abs(value(row, at)) / most, colour: value(row, at) < 0 && "var(--bad)" }),
      el("span.quiet", String(row[at] ?? "–")),
    ];
    const note = rows.length > shown.length && el("span.quiet", `The first ${shown.length} of ${counted(rows.length, "row")}`);
    return fill(byId("plot"), el("div.card", el("h3", columns[at].name, note), el("div.ranking", shown.map(line))));
  }

  // The axis shows the times as the rows do, whatever the browser's zone.
  const shift = offsetOf(rows.find((row) => OFFSET.test(row[time]))?.[time]);
  const [lines, counts] = [new Map(), new Map()];
  for (const row of rows) {
    const seconds = secondsOf(row[time]) + shift;
    for (const at of Number.isNaN(seconds) ? [] : numbers) {
      const name = [...labels.map((at) => textOf(row[at])), ...(labels.length && numbers.length < 2 ? [] : [columns[at].name])].join(" ");
      // A line has one point for a time, so each further row of that time goes to another line.
      const nth = (counts.get(`${seconds} ${name}`) ?? 0) + 1;
      counts.set(`${seconds} ${name}`, nth);
      const label = nth > 1 ? `${name} (${nth})` : name;
      if (!lines.has(label)) lines.set(label, new Map());
      lines.get(label).set(seconds, value(row, at));
    }
  }
  const shown = [...lines].slice(0, LINE_COLOURS.length);
  const times = [...new Set(shown.flatMap(([, points]) => [...points.keys()]))].sort((a, b) => a - b);
  const chart = new Chart("", { format: plain.format, height: 260, fromZero: false, timeZone: "UTC" });
  if (lines.size > shown.length) chart.note.textContent = `The first ${shown.length} of ${lines.size} series`;
  fill(byId("plot"), chart.card);
  const series = ([label, points], at) => ({ label, colour: LINE_COLOURS[at], values: times.map((it) => points.get(it) ?? null) });
  chart.show(times, shown.map(series));
}

/** For each scan in the lines of an EXPLAIN, its table's layouts with their estimates. */
function scansIn(lines) {
  const scans = [];
  for (const [at, line] of lines.entries()) {
    const previous = lines[at - 1];
    const table = tables.find(({ name }) => line === `scan of ${name}`);
    if (table) scans.push({ table: table.name, layouts: table.layouts.map(([name]) => ({ name })) });
    for (const layout of scans.at(-1)?.layouts ?? []) {
      const estimate = line.startsWith(`  ${layout.name}: `) && line.slice(layout.name.length + 4);
      if (/^\d/.test(estimate)) Object.assign(layout, { estimate, blocks: parseInt(estimate) });
      layout.isChosen ||= line === `  chosen: ${layout.name}`;
      if (previous === `  chosen: ${layout.name}`) layout.reason = line.trim().replace(":", "");
    }
  }
  return scans;
}

function showCosts(statement, scans) {
  if (!scans.length) return;
  const scanCosts = ({ table, layouts }) => {
    const most = Math.max(...layouts.map((layout) => layout.blocks ?? 0));
    const cost = ({ name, estimate = "no estimate", blocks, isChosen, reason }, position) =>
      el(
        `div.cost.layout-${position}`,
        el("h3", el("span.name", name), isChosen && el("span.pill", "chosen"), reason && el("span.quiet", reason), el("span.quiet.right", estimate)),
        bar({ fraction: blocks / most }),
      );
    return [scans.length > 1 && el("p.quiet", `scan of ${table}`), ...layouts.map(cost)];
  };
  const verdict = el("p.quiet", { id: "verdict" });
  const onclick = () => stoppable((signal) => race(statement, scans[0].layouts, verdict, signal));
  const title = "Runs the query on each layout at one snapshot, with no summaries or caches";
  fill(byId("costs"), scans.flatMap(scanCosts), el("button", { onclick, title }, "Run it on each"), verdict);
}

async function race(statement, layouts, verdict, signal) {
  const [[snapshot]] = (await sql("SELECT trefoil_snapshot()::text", { signal })).rows;
  const [times, answers] = [[], new Set()];
  for (const { name } of layouts) {
    verdict.textContent = [...times, `${name}…`].join(", ");
    const settings = { "trefoil.snapshot": snapshot, "trefoil.layout": name, "trefoil.shortcuts": "off" };
    const began = performance.now();
    const { rows, isCut } = await sql(statement, { settings, signal, numbersAsText: true });
    times.push(`${name} ${duration((performance.now() - began) / 1000)}`);
    // Without ORDER BY, rows may come in any order.
    answers.add(isCut ? null : rows.map((row) => JSON.stringify(row)).sort().join());
  }
  const agreement = answers.has(null) ? "The answers are too long to compare" : answers.size === 1 ? "All gave the same answer" : "The answers differ";
  verdict.textContent = `${times.join(", ")}. ${agreement}.`;
}
