// Which layouts would suit a table's queries. The nodes sort samples to find out, so it is asked only on a click.

import { sql } from "./api.js";
import { byId, counted, el, fill, table } from "./dom.js";

const FIGURES = { cost: "cost", cost_with_one_lost: "with one lost", size: "size" };

function adviceOn(row) {
  const figure = ([name, title]) => [title, (which) => row[`${which}_${name}`].toFixed(2), "number"];
  const columns = [["", (which) => which], ...Object.entries(FIGURES).map(figure), ["layouts", (which) => row[`${which}_layouts`]]];
  const judged = ["present", "best"].filter((which) => row[`${which}_layouts`]);
  return [
    el("h3", `Advice for ${row.table_name}`, el("span.quiet", `from ${counted(row.scans, "scan")}`)),
    table(judged, columns, ""),
    el("p", row.advice),
    row.statement && el("p", el("code", `${row.statement};`)),
  ];
}

/** Fills the card below the layouts. */
export async function showAdvice(name) {
  const [card, button] = [byId("advice"), byId("advise")];
  [card.hidden, button.disabled] = [false, true];
  fill(card, el("p.quiet", "Trying other layouts on a sample of the rows…"));
  try {
    const { columns, rows } = await sql(`SELECT * FROM trefoil_advise('${name.replaceAll("'", "''")}')`);
    fill(card, adviceOn(Object.fromEntries(columns.map(({ name }, at) => [name, rows[0][at]]))));
  } catch (error) {
    fill(card, el("p.bad", error.message));
  }
  button.disabled = false;
}
