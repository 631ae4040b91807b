// A card with a chart over time, drawn by uPlot.

import { el, fill, count, clock } from "./dom.js";

/** The value of one of the style sheet's colours, which a canvas cannot look up by itself. */
export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

const SECOND_STEPS = [0.001, 0.01, 0.1, 1, 5, 15, 30, 60, 120, 300, 900, 1800, 3600, 10800, 21600];
const TIME_STEPS = [...SECOND_STEPS, ...[1, 2, 7, 30, 90, 365, 3650].map((days) => days * 86400)];

/** A midnight is labelled with its date. */
function timeLabel(seconds, step, timeZone) {
  const date = new Date(1000 * seconds);
  if (step >= 86400 || (step >= 1 && clock(date, timeZone) === "00:00:00")) return date.toLocaleDateString([], { dateStyle: "short", timeZone });
  return step >= 60 ? clock(date, timeZone).slice(0, 5) : clock(date, timeZone);
}

/** The width of an axis that has room for its longest label. */
const widthFor = (_, labels) => Math.max(56, 16 + 7 * Math.max(0, ...(labels ?? []).map((it) => it.length)));

export class Chart {
  /**
   * `format` writes a value. A chart that is `stacked` piles its series up, and one of `bars` draws each time as a
   * bar. `onPick` is told the time that the viewer clicks. Times are labelled in `timeZone`, or else in the browser's.
   */
  constructor(title, { format = count, height = 120, stacked, bars, fromZero = true, onPick, timeZone } = {}) {
    Object.assign(this, { format, height, stacked, bars, fromZero, onPick, timeZone });
    this.note = el("span.quiet");
    this.figure = el("span.figure.right");
    this.area = el("div");
    this.card = el("div.card.chart", el("h3", title, this.note, this.figure), this.area);
    new ResizeObserver(() => this.plot?.setSize(this.#size())).observe(this.area);
  }

  /** Shows series of `{ label, colour, values }`, with one value or null for each of `times`, in seconds. */
  show(times, series, range) {
    const shape = JSON.stringify(series.map(({ label, colour }) => [label, colour]));
    // The pile is drawn from its top down, so that each series covers the lower part of the one before.
    this.series = this.stacked ? series.toReversed() : series;
    this.range = range;
    const piled = (at) => times.map((_, time) => this.series.slice(at).reduce((sum, it) => sum + it.values[time], 0));
    const data = [times, ...this.series.map((it, at) => (this.stacked ? piled(at) : it.values))];
    if (shape === this.shape) return this.plot.setData(data);
    this.shape = shape;
    this.plot?.destroy();
    fill(this.area);
    this.plot = new uPlot(this.#options(), data, this.area);
    this.plot.over.onclick = () => this.onPick?.(this.plot.data[0][this.plot.cursor.idx]);
  }

  #size() {
    return { width: Math.max(this.area.clientWidth, 100), height: this.height };
  }

  #options() {
    const axis = { stroke: () => colour("quiet"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
    const line = ({ label, colour }, at) => ({
      label,
      stroke: colour,
      width: this.stacked ? 0 : 1.5,
      fill: this.stacked ? colour : this.series.length === 1 ? `${colour}22` : undefined,
      paths: this.bars ? uPlot.paths.bars({ size: [0.85, 40] }) : undefined,
      spanGaps: !this.range,
      points: { show: (plot) => !this.stacked && plot.data[at + 1].filter((it) => it != null).length < 30, size: 4 },
      // The legend gives the values under the pointer, or else the latest.
      value: (_plot, _value, _series, time) => {
        const value = this.series[at].values.at(time ?? -1);
        return value == null ? "–" : this.format(value);
      },
    });
    return {
      ...this.#size(),
      padding: [8, 24, 0, 0],
      cursor: { y: false, drag: { x: false }, points: { show: !this.stacked && undefined } },
      legend: { markers: { width: 0, fill: (_, at) => this.series[at - 1]?.colour } },
      scales: {
        x: { time: false, range: (_, first, last) => this.range ?? [first, last] },
        y: this.fromZero ? { range: (_, _least, most) => [0, 1.1 * most || 1] } : {},
      },
      axes: [
        {
          ...axis,
          size: 22,
          space: 70,
          grid: { show: false },
          incrs: TIME_STEPS,
          values: (_, times, _axis, _space, step) => times.map((time) => timeLabel(time, step, this.timeZone)),
        },
        { ...axis, size: widthFor, grid: { stroke: () => colour("line"), width: 1 }, values: (_, all) => all.map(this.format) },
      ],
      series: [{}, ...this.series.map(line)],
    };
  }
}
