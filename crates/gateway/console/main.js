// Switches between the three pages, and keeps the one that is shown up to date.

import { keepCalling, overview } from "./api.js";
import * as cluster from "./cluster.js";
import { byId } from "./dom.js";
import * as editor from "./editor.js";
import * as health from "./health.js";
import * as queries from "./queries.js";

const PAGES = ["cluster", "queries", "sql"];

let latest = null;
let awaited = null;

const page = () => PAGES.find((name) => location.hash === `#${name}`) ?? PAGES[0];

function showPage() {
  for (const name of PAGES) {
    byId(`${name}-page`).hidden = name !== page();
    document.querySelector(`nav a[href="#${name}"]`).ariaCurrent = name === page() ? "page" : null;
  }
  if (latest && page() === "cluster") cluster.show(latest);
  queries.expire();
  if (page() === "queries") queries.refresh();
}

async function refresh() {
  const own = (awaited = overview(cluster.choices()));
  const answer = await health.watch(own);
  // A later request may be for another table or node.
  if (!answer || awaited !== own) return;
  latest = answer;
  byId("served-by").textContent = `through node ${latest.node}`;
  editor.show(latest, cluster.chosenTable(latest));
  if (page() === "cluster") cluster.show(latest);
}

cluster.start(refresh);
queries.start();
editor.start();
addEventListener("hashchange", showPage);
showPage();
// Each has its own loop, so that a slow list of queries does not hold up the header.
for (const step of [refresh, () => latest && page() === "queries" && queries.refresh()]) {
  keepCalling(async () => {
    await step();
    return latest?.refresh_seconds ?? 2;
  });
}
