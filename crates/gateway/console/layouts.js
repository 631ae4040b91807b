// The idea of Trefoil as a picture: the same rows in each layout's order, and where one question's rows then lie.

import { el, counted, percent } from "./dom.js";

/** The made-up rows have every combination of so many values of each column that leads a layout. */
const VALUES = 4;
const SHOWN_COLUMNS = 3;

function madeUpRows(columns) {
  const withEach = (rows, column) =>
    rows.flatMap((row) => Array.from({ length: VALUES }, (_, value) => new Map(row).set(column, value)));
  return columns.reduce(withEach, [new Map()]);
}

/** One strip: the rows in a layout's order, with those marked that have one value of `column`. */
function question(rows, column, isSuited, table) {
  const wanted = rows.map((row) => row.get(column) === 1);
  const pieces = wanted.filter((is, at) => is && !wanted[at - 1]).length;
  return el(
    `div.question${isSuited ? ".suited" : ""}`,
    el("span", column === table.time_column ? "one moment" : `one ${column}`),
    el("div.strip", wanted.map((is) => el(is ? "i.wanted" : "i"))),
    el("span", counted(pieces, "piece")),
  );
}

/** A card for each of a table's layouts. `shares` has the fraction of recent scans that each answered. */
export function layoutCards(table, shares) {
  const leading = [...new Set(table.layouts.map(([, order]) => order[0]))];
  return table.layouts.map(([name, order], position) => {
    // A layout goes on with the columns that it does not name, the time first.
    const key = [...order, table.time_column, ...leading].filter((column) => leading.includes(column));
    const rows = madeUpRows(leading).sort((a, b) => key.map((it) => a.get(it) - b.get(it)).find(Boolean) ?? 0);
    return el(
      `div.card.layout.layout-${position}`,
      el(
        "h3",
        el("span.name", name),
        el("span.quiet.order", { title: order.join(", ") }, [...order.slice(0, SHOWN_COLUMNS), ...(order.length > SHOWN_COLUMNS ? ["…"] : [])].join(" › ")),
        el("span.figure.right", { title: "of the last minute's scans" }, shares ? percent(shares[position]) : "–"),
        el("span.quiet", "of scans"),
      ),
      leading.map((column) => question(rows, column, column === order[0], table)),
    );
  });
}
