// The header's verdict on the cluster, and the list of problems behind it. Both are kept up to date on every page.

import { records } from "./api.js";
import { byId, counted, el, fill, sum } from "./dom.js";
import { troubles } from "./map.js";

export const PROBLEMS = "SELECT severity, message FROM system.problems";

const SHOWN_PROBLEMS = 5;
/** `system.problems` has every replica report. So it is read when the map changes, and otherwise seldom. */
const PROBLEMS_MS = { least: 5_000, most: 120_000 };
/** The severities that make the cluster unhealthy, the gravest first. */
const VERDICTS = { unavailable: "Refusing requests", at_risk: "Cannot lose a node", unhealthy: "Not healthy" };
/** An overview waits a moment for silent peers, so a shorter wait says nothing about the node that was asked. */
const LATE_SECONDS = 4;

const problems = { rows: [], seen: null, asked: -Infinity, isAsking: false };
let nodes = [];
/** Why `nodes` may no longer be true, or null. */
let doubt = null;

/** Waits for an overview, and has the header say what it shows, or that it is late. Gives null if it fails. */
export async function watch(request) {
  const began = performance.now();
  const timer = setInterval(() => {
    const seconds = Math.round((performance.now() - began) / 1000);
    if (seconds >= LATE_SECONDS) showDoubt(`this node has not answered for ${seconds} s`);
  }, 1000);
  try {
    const overview = await request;
    nodes = overview.nodes;
    showDoubt(null);
    readProblems();
    return overview;
  } catch (error) {
    showDoubt(error.message);
    return null;
  } finally {
    clearInterval(timer);
  }
}

function showDoubt(reason) {
  doubt = reason;
  showVerdict();
}

/** The gravest thing that is wrong, if anything is. */
function fault() {
  if (doubt) return `Out of date: ${doubt}`;
  const down = nodes.filter((node) => troubles(node)[0] === "down").length;
  if (down) return `${down} of ${counted(nodes.length, "node")} down`;
  const lost = sum(nodes.map((node) => node.lost));
  if (lost) return `${counted(lost, "replica")} lost`;
  return VERDICTS[Object.keys(VERDICTS).find((severity) => problems.rows.some((row) => row.severity === severity))];
}

function showVerdict() {
  const wrong = fault();
  const size = `${counted(nodes.length, "node")}, ${counted(sum(nodes.flatMap((node) => node.layouts)), "replica")}`;
  Object.assign(byId("health"), { textContent: wrong ?? size, className: wrong ? "pill bad" : "pill" });
}

async function readProblems() {
  const seen = nodes.map((node) => Math.sign(troubles(node).length)).join("");
  const hasNews = seen !== problems.seen || problems.rows.length;
  const age = performance.now() - problems.asked;
  if (problems.isAsking || age < (hasNews ? PROBLEMS_MS.least * Math.ceil(nodes.length / 200) : PROBLEMS_MS.most)) return;
  problems.isAsking = true;
  const rows = await records(PROBLEMS).catch(({ message }) => [{ severity: "unhealthy", message }]);
  Object.assign(problems, { rows, seen, asked: performance.now(), isAsking: false });
  // The gravest come last.
  const lines = rows.map(({ message }) => message).reverse();
  if (lines.length > SHOWN_PROBLEMS) lines.splice(SHOWN_PROBLEMS, Infinity, `and ${lines.length - SHOWN_PROBLEMS} more`);
  fill(byId("problems"), lines.map((line) => el("li", line)));
  showVerdict();
}
