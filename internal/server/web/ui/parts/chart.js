// A plot with what makes it usable: a legend, values under the pointer, and zooming.
import { toNumber } from '../lib/answer.js';
import { h, patch } from '../lib/dom.js';
import { clock, number } from '../lib/format.js';
import { interval, plot } from './plot.js';

const mostRemembered = 1000; // labels, in a palette
const mostReadings = 12;
const colours = 10; // in chart.css
const leastDrag = 8; // pixels

export class Chart {
  #area = h('div.area');
  #overlay = h('div.overlay');
  #legend = h('div.legend');
  element = h('div.chart', h('div.canvas', {
    onpointerdown: event => this.#press(event),
    onpointermove: event => this.#point(event.offsetX),
    onpointerup: event => this.#release(event.offsetX),
    onpointerleave: () => this.#point(undefined),
  }, this.#area, this.#overlay), this.#legend);

  #options;
  #view;
  #frame;
  #series = [];
  #alone; // the name of the one series that the reader has picked
  #pointer;
  #dragFrom;

  // Charts that are given the same palette, a Map, give the same colour to the same label.
  constructor(signal, { format = number, label, palette = new Map(), onZoom, alone, onPick }) {
    this.#options = { format, label, palette, onZoom, onPick };
    this.#alone = alone;
    const resizing = new ResizeObserver(() => this.#draw());
    resizing.observe(this.#area);
    signal.addEventListener('abort', () => resizing.disconnect());
  }

  // The style is stacked, heatmap, or anything else for lines.
  show(answer, from, to, style) {
    const { label, palette } = this.#options;
    if (palette.size > mostRemembered) palette.clear();
    this.#view = { certificate: answer.certificate, step: answer.params.step, from, to, style };
    this.#legend.hidden = style === 'heatmap';
    this.#series = answer.series.map(series => {
      const text = label(series);
      if (!palette.has(text)) palette.set(text, `var(--series-${palette.size % colours})`);
      return { ...series, text, colour: palette.get(text) };
    });
    if (this.#legend.hidden || !this.#series.some(s => s.name === this.#alone)) this.#alone = undefined;
    this.#draw();
  }

  #isShown = series => this.#alone === undefined || series.name === this.#alone;

  #draw() {
    const { clientWidth: width, clientHeight: height } = this.#area;
    if (!this.#view || !width) return;
    const { picture, frame } = plot({ ...this.#view, series: this.#series.filter(this.#isShown), format: this.#options.format, width, height });
    this.#frame = frame;
    this.#area.replaceChildren(picture);
    patch(this.#legend, this.#series.map(series =>
      h('button', { 'aria-pressed': String(this.#isShown(series)), onclick: () => this.#pick(series) }, swatch(series), series.text)));
    this.#point(this.#pointer);
  }

  #pick({ name }) {
    this.#alone = this.#alone === name ? undefined : name;
    this.#options.onPick?.(this.#alone);
    this.#draw();
  }

  #press(event) {
    if (!this.#options.onZoom || event.button !== 0) return;
    this.#dragFrom = event.offsetX;
    event.currentTarget.setPointerCapture(event.pointerId);
  }

  #release(x) {
    const from = this.#dragFrom;
    this.#dragFrom = undefined;
    this.#point(x);
    if (Math.abs(x - from) >= leastDrag) this.#options.onZoom(this.#frame.time(Math.min(x, from)), this.#frame.time(Math.max(x, from)));
  }

  #point(x) {
    this.#pointer = x;
    if (x === undefined || !this.#frame) {
      this.#dragFrom = undefined;
      patch(this.#overlay);
    } else if (this.#dragFrom !== undefined) {
      patch(this.#overlay, h('div.selection', { style: `left: ${Math.min(x, this.#dragFrom)}px; width: ${Math.abs(x - this.#dragFrom)}px` }));
    } else {
      const t = Math.round(this.#frame.time(x) / this.#view.step) * this.#view.step;
      const [at, width] = [this.#frame.x(t), this.#area.clientWidth];
      patch(this.#overlay,
        h('div.cursor', { style: `left: ${at}px` }),
        h('div.readings', { style: at < width / 2 ? `left: ${at + 12}px` : `right: ${width - at + 12}px` }, h('b', clock(t)), this.#readings(t)));
    }
  }

  #readings(t) {
    const { watermark, withheld, error } = this.#view.certificate;
    if (t > watermark) return h('p', 'Not complete yet');
    const groups = withheld.filter(group => group.from <= t && t <= group.to);
    const isWithheld = ({ labels }) => groups.some(group => Object.entries(group.labels).every(([name, value]) => (labels[name] ?? '') === value));
    const write = value => [...new Set(interval(value, error).map(end => this.#options.format(end, 4)))].join(' to ');
    const shown = this.#series.filter(this.#isShown);
    const rows = [
      ...shown.filter(s => !s.points.has(t) && isWithheld(s)).map(s => [s, h('em', 'withheld')]),
      ...shown.filter(s => s.points.has(t)).map(s => [s, toNumber(s.points.get(t))]).sort((a, b) => b[1] - a[1]).map(([s, value]) => [s, [write(value), s.lacking?.has(t) && h('em', ' lacks a host')]]),
    ];
    return [
      rows.slice(0, mostReadings).map(([series, value]) => h('p', swatch(series), h('span', series.text), h('b', value))),
      rows.length > mostReadings && h('p', `and ${rows.length - mostReadings} more`),
      rows.length === 0 && h('p', groups.length ? 'Some groups are withheld' : 'No samples'),
    ];
  }
}

const swatch = ({ colour }) => h('i.swatch', { style: `color: ${colour}` });
