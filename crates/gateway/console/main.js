// Switches between the three pages, and keeps the one that is shown up to date.

import { keepCalling, overview } from "./api.js";
import * as cluster from "./cluster.js";
import { byId, counted, sum } from "./dom.js";
import * as editor from "./editor.js";
import { troubles } from "./map.js";
import * as queries from "./queries.js";

const PAGES = ["cluster", "queries", "sql"];

let latest = null;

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

function showHealth(text, isBad) {
  Object.assign(byId("health"), { textContent: text, className: isBad ? "pill bad" : "pill" });
}

async function refresh() {
  try {
    latest = await overview(cluster.chosenNode);
  } catch (error) {
    return showHealth(`Out of date: ${error.message}`, true);
  }
  const { nodes } = latest;
  const down = nodes.filter((node) => troubles(node)[0] === "down").length;
  const replicas = counted(sum(nodes.flatMap((node) => node.layouts)), "replica");
  showHealth(down ? `${down} of ${counted(nodes.length, "node")} down` : `${counted(nodes.length, "node")}, ${replicas}`, down);
  byId("served-by").textContent = `through node ${latest.node}`;
  editor.show(latest, cluster.chosenTable(latest));
  if (page() === "cluster") cluster.show(latest);
}

cluster.start(refresh);
queries.start();
editor.start();
addEventListener("hashchange", showPage);
showPage();
keepCalling(async () => {
  await Promise.all([refresh(), latest && page() === "queries" && queries.refresh()]);
  return latest?.refresh_seconds ?? 2;
});
