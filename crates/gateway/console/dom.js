// Building elements and writing numbers. Text only ever enters the page as text nodes, never as markup.

export const byId = (id) => document.getElementById(id);

/** An element, from a tag with classes such as "div.card.wide", and any properties and children. */
export function el(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  for (const part of parts.flat(2)) {
    if (part == null || part === false) continue;
    if (part.constructor !== Object) element.append(part);
    else {
      const { style = {}, ...properties } = part;
      Object.entries(style).forEach(([name, value]) => element.style.setProperty(name, value));
      Object.assign(element, properties);
    }
  }
  return element;
}

export function fill(parent, ...children) {
  parent.replaceChildren(...children.flat().filter(Boolean));
}

/** The same for a periodic update, which must not take away what the viewer is clicking or has selected. */
export function refill(parent, ...children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && parent.contains(selection.anchorNode);
  if (!isSelected && !parent.matches(":active")) fill(parent, ...children);
}

/** A bar of parts, each with its fraction of the width, and a colour unless it is to inherit one. */
export function bar(...parts) {
  const part = ({ fraction, colour, title = "" }) =>
    el("i", { title, style: { width: `${100 * Math.min(fraction || 0, 1)}%`, ...(colour && { background: colour }) } });
  return el("div.bar", parts.map(part));
}

/** A table. Each column has a title, a function that gives a row's cell, and perhaps a class. */
export function table(rows, columns, whenEmpty) {
  if (!rows.length) return el("p.quiet", whenEmpty);
  const head = el("tr", columns.map(([title, , kind = ""]) => el(`th.${kind}`, title)));
  const line = (row) => el("tr", columns.map(([, cell, kind = ""]) => el(`td.${kind}`, cell(row))));
  return el("table", el("thead", head), el("tbody", rows.map(line)));
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (number) => compact.format(number);
export const counted = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (fraction) => `${Math.round(100 * fraction)}%`;
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
export const clock = (time, timeZone) => new Date(time).toLocaleTimeString([], { hourCycle: "h23", timeZone });

export function bytes(number) {
  const power = Math.min(Math.floor(Math.log2(Math.max(number, 1)) / 10), 5);
  const scaled = number / 1024 ** power;
  return `${scaled.toFixed(scaled < 10 && power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function duration(seconds) {
  const [size, unit] = seconds < 0.9995 ? [0.001, "ms"] : seconds < 600 ? [1, "s"] : [60, "min"];
  return `${Number((seconds / size).toPrecision(seconds < 0.01 ? 2 : 3))} ${unit}`;
}
