// The map of nodes and replicas. A few nodes get a card each. Many get a small tile each, and only those that need
// attention, or that the viewer has clicked, get a card.

import { el, bar, bytes, counted, duration, percent, sum } from "./dom.js";

/** As in the server's overview, which lists every node's replicas up to this size. */
export const DETAILED_NODES = 12;
/** In the overview, replicas of all but the chosen table count as a fourth layout. */
const OTHER_TABLES = 3;
const TROUBLED_CARDS = 5;
const NOTABLE_LAG = 0.5;
const OUT_OF_SERVICE = ["lost", "unreachable", "failed", "repairing", "in_doubt"];

/** What is the matter with a node, the gravest first. */
export function troubles(node) {
  const { status } = node;
  if (!status) return node.draining && !sum(node.layouts) ? [] : ["down"];
  const states = Object.entries(status.states).filter(([state, count]) => state !== "ready" && count);
  return [
    ...(node.lost ? [`${node.lost} lost`] : []),
    ...states.map(([state, count]) => `${count} ${state.replace("_", " ")}`),
    ...(status.lag_seconds >= NOTABLE_LAG ? [`${duration(status.lag_seconds)} behind`] : []),
  ];
}

function replicaCell(replica) {
  const { state, task, lag_seconds: lag } = replica;
  let look = replica.sealed ? "sealed" : "";
  if (state === "catching_up" || lag >= NOTABLE_LAG) look = "lagging";
  if (task || state === "rebuilding") look = "building";
  if (OUT_OF_SERVICE.includes(state)) look = "out";
  const title = [
    `${replica.table}, ${replica.layout_name}, partition ${replica.partition}`,
    `shard ${replica.shard}, from ${new Date(replica.window / 1000).toLocaleString()}`,
    [state.replace("_", " "), task && `${task[0]}: ${percent(task[1])}`, lag && `${duration(lag)} behind`]
      .filter(Boolean)
      .join(", "),
  ].join("\n");
  return el(`span.replica.${look}`, { title, style: { "--done": percent(task?.[1] ?? 0) } });
}

function facts(status) {
  const gauge = (name, used, all) => el("div.quiet", `${name} ${bytes(used)} of ${bytes(all)}`, bar({ fraction: used / all }));
  const [toCopy, toSort] = status.rebuild_left;
  const left = [toCopy && `${bytes(toCopy)} to copy`, toSort && `${bytes(toSort)} to sort`].filter(Boolean).join(", ");
  return [
    el(
      "div.facts",
      gauge("memory", status.memory_bytes, status.memory_budget),
      gauge("disk", status.disk_size - status.disk_free, status.disk_size),
      el(`div.quiet${status.lag_seconds >= NOTABLE_LAG ? ".bad" : ""}`, `lag ${duration(status.lag_seconds)}`),
    ),
    left ? el("div.rebuild.quiet", `Rebuilding: ${left}`, bar({ fraction: 1 - (toCopy + toSort) / status.rebuild_bytes })) : null,
  ];
}

function nodeCard(node, names) {
  const holding = (count, layout) => {
    if (!count && !names[layout]) return null;
    const listed = node.replicas.filter((replica) => replica.layout === layout);
    const unlisted = count - listed.length;
    const more = unlisted > 0 && el("span.quiet", listed.length ? `and ${unlisted} older` : counted(count, "replica"));
    return el(
      `div.holding.layout-${layout}`,
      el("code", layout === OTHER_TABLES ? "other tables" : (names[layout] ?? "")),
      el("div.replicas", listed.map(replicaCell), more),
    );
  };
  const matter = troubles(node).join(", ");
  return el(
    `div.card.node${matter === "down" ? ".down" : ""}`,
    el(
      "h3",
      `Node ${node.id}`,
      el("span.quiet", [node.address, node.zone, node.status?.catalog_leader && "leads the catalog"].filter(Boolean).join(" · ")),
      (matter || node.draining) && el(`span.pill.right${matter === "down" ? ".bad" : ""}`, matter || "draining"),
    ),
    node.layouts.map(holding),
    node.status ? facts(node.status) : el("p.quiet", "It does not answer."),
  );
}

function tile(node, isChosen, choose) {
  const matter = troubles(node).join(", ");
  const look = matter === "down" ? "down" : matter ? "troubled" : "";
  const title = `Node ${node.id}: ${matter || "ready"}`;
  const layers = node.layouts.map((count, layout) => el(`i.layout-${layout}`, { style: { flex: String(count) } }));
  return el(`button.tile.${look}${isChosen ? ".chosen" : ""}`, { title, onclick: () => choose(node.id) }, layers);
}

/** The tiles, if the cluster is large, and the cards. `names` are those of the chosen table's layouts. */
export function nodeMap(nodes, names, chosen, choose) {
  if (nodes.length <= DETAILED_NODES) return { tiles: [], cards: nodes.map((node) => nodeCard(node, names)) };
  const troubled = nodes.filter((node) => node.id !== chosen && troubles(node).length);
  troubled.sort((a, b) => (b.status?.lag_seconds ?? Infinity) - (a.status?.lag_seconds ?? Infinity) || 0);
  const shown = [...nodes.filter((node) => node.id === chosen), ...troubled.slice(0, TROUBLED_CARDS)];
  return {
    tiles: nodes.map((node) => tile(node, node.id === chosen, choose)),
    cards: shown.map((node) => nodeCard(node, names)),
  };
}

/** Says what the map's marks mean. */
export function mapKey(nodes) {
  if (nodes.length > DETAILED_NODES) return ["Each tile is a node, filled by its mix of layouts. Click one to see its replicas."];
  const looks = { ready: "", sealed: "sealed", lagging: "lagging", rebuilding: "building", "out of service": "out" };
  const key = ([name, look]) => el("span.key", el(`span.replica.${look}`, { style: { "--done": "50%" } }), name);
  return ["Each square is a replica.", ...Object.entries(looks).map(key)];
}

/** Whether any zone can be lost, if the cluster has zones. Only the catalog's leader says. */
export function zoneVerdict(nodes) {
  const atRisk = nodes.map((node) => node.status?.zones_at_risk).find((zones) => zones != null);
  if (atRisk === undefined) return [];
  return [atRisk ? el("span.pill.bad", `${counted(atRisk, "zone")} cannot be lost`) : el("span.pill", "any one zone can be lost")];
}
