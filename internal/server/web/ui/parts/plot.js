// Draws an answer as SVG: its lines, and all that its certificate says about where they cannot be trusted.
import { toNumber } from '../lib/answer.js';
import { svg } from '../lib/dom.js';
import { count, second } from '../lib/format.js';
import { timeAxis, valueAxis } from './scale.js';

const margin = { top: 22, right: 8, bottom: 22 };
const charWidth = 6.5;

// interval is where the exact value lies, given that |value - exact| <= bound * |exact|.
export function interval(value, { kind, bound }) {
  return kind === 'relative' && bound < 1 ? [value / (1 + bound), value / (1 - bound)].sort((a, b) => a - b) : [value, value];
}

// runs splits a series where a step is missing, so that no line is drawn across a gap.
function runs(series, from, step) {
  const all = [];
  let last = -Infinity;
  for (const [t, text] of series.points) {
    const value = toNumber(text);
    if (t < from || !Number.isFinite(value)) continue;
    if (t - last > 1.5 * step) all.push([]);
    all.at(-1).push([t, value]);
    last = t;
  }
  return all;
}

// stack puts each point on top of those of the earlier lines, and gives it the height that it starts from.
function stack(lines) {
  const totals = new Map();
  for (const point of lines.flatMap(line => line.runs.flat())) {
    const [t, value] = point;
    const base = totals.get(t) ?? 0;
    point.splice(1, 1, base + value, base);
    totals.set(t, base + value);
  }
}

// withheldSpans joins the spans that touch.
function withheldSpans(withheld, step) {
  const spans = [];
  for (const { from, to, labels } of withheld.toSorted((a, b) => a.from - b.from)) {
    if (!(from <= spans.at(-1)?.to + step)) spans.push({ from, to, groups: new Set() });
    const span = spans.at(-1);
    span.to = Math.max(span.to, to);
    span.groups.add(Object.values(labels).join(' '));
  }
  return spans;
}

// plot returns the picture, and the frame that maps between its pixels and times.
export function plot({ series, certificate, step, from, to, style, format, width, height }) {
  const lines = series.map(s => ({ colour: s.colour, lacking: s.lacking, runs: runs(s, from, step) }));
  if (style === 'stacked') stack(lines);
  let [low, high] = style === 'stacked' ? [0, 0] : [Infinity, -Infinity];
  for (const [, value] of lines.flatMap(line => line.runs.flat())) {
    const [least, most] = interval(value, certificate.error);
    [low, high] = [Math.min(low, least), Math.max(high, most)];
  }
  const { ticks, digits } = style === 'heatmap' ? { ticks: [...Array(series.length + 1).keys()] } : valueAxis(low, high, Math.max(4, height / 70));
  const every = Math.ceil((20 * series.length) / height); // A heatmap names as many of its rows' upper edges as fit.
  const texts = ticks.map(tick => (style !== 'heatmap' ? format(tick, digits) : tick > 0 && tick % every === 0 ? series[tick - 1].name : ''));
  const frame = {
    left: 12 + charWidth * Math.max(4, ...texts.map(text => text.length)),
    right: width - margin.right, top: margin.top, bottom: height - margin.bottom,
    x: t => frame.left + (frame.right - frame.left) * Math.min(1, Math.max(0, (t - from) / (to - from))),
    y: value => frame.bottom - ((frame.bottom - frame.top) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]),
    time: x => from + (to - from) * Math.min(1, Math.max(0, (x - frame.left) / (frame.right - frame.left))),
  };
  const gaps = withheldSpans(certificate.withheld, step).filter(span => span.to >= from).map(span => gap(frame, span, step, certificate.watermark));
  const picture = svg('svg', { width, height, role: 'img', 'aria-label': `A graph of ${count(series.length, 'series', 'series')}` },
    hatching(),
    ticks.map((tick, i) => [
      svg('line.grid', { x1: frame.left, x2: frame.right, y1: frame.y(tick), y2: frame.y(tick) }),
      svg('text.end', { x: frame.left - 8, y: frame.y(tick) + 4 }, texts[i])]),
    timeAxis(from, to, width / 100).map(({ t, text }) =>
      frame.x(t) < width - 24 && svg('text.middle', { x: frame.x(t), y: height - 5 }, text)),
    gaps.map(gap => gap.area),
    style === 'heatmap' ? cells(frame, lines, step, high, format) : [
      style === 'stacked' && lines.map(line => layer(frame, line)),
      certificate.error.kind === 'relative' && lines.map(line => band(frame, line, certificate.error)),
      lines.map(line => stroke(frame, line)),
      lines.map(line => line.lacking && rings(frame, line)),
    ],
    gaps.map(gap => gap.caption),
    certificate.watermark <= to && certificate.watermark >= from && watermark(frame, certificate));
  return { picture, frame };
}

const hatching = () =>
  svg('pattern', { id: 'hatch', width: 7, height: 7, patternUnits: 'userSpaceOnUse', patternTransform: 'rotate(45)' },
    svg('rect.hatch', { width: 2, height: 7 }));

const path = (frame, points) => points.map(([t, value]) => `${frame.x(t).toFixed(1)},${frame.y(value).toFixed(1)}`).join('L');

// A run of one point is drawn as a dot.
const stroke = (frame, { colour, runs }) => [
  svg('path.line', { style: `color: ${colour}`, d: runs.map(run => `M${path(frame, run)}`).join('') }),
  svg('path.dots', { style: `color: ${colour}`, d: runs.filter(run => run.length === 1).map(run => `M${path(frame, run)}h0`).join('') }),
];

// rings marks the steps that lack a host.
const rings = (frame, { colour, runs, lacking }) => svg('path.lacking', {
  style: `color: ${colour}`,
  d: runs.flat().filter(([t]) => lacking.has(t)).map(point => `M${path(frame, [point])}m-3,0a3,3 0 1 0 6,0a3,3 0 1 0 -6,0`).join(''),
});

const layer = (frame, { colour, runs }) =>
  svg('path.layer', { style: `color: ${colour}`, d: runs.map(run => `M${path(frame, [...run, ...run.map(([t, , base]) => [t, base]).reverse()])}Z`).join('') });

const shades = 16;

// cells draws a row for each line, with one path for each shade. A square root keeps a thin tail in sight.
function cells(frame, lines, step, most, format) {
  const paths = Array(shades + 1).fill('');
  lines.forEach(({ runs }, row) => {
    for (const [t, value] of runs.flat().filter(([, value]) => value > 0)) {
      paths[Math.ceil(shades * Math.sqrt(value / most))] += `M${frame.x(t - step).toFixed(1)},${frame.y(row).toFixed(1)}H${frame.x(t).toFixed(1)}V${frame.y(row + 1).toFixed(1)}H${frame.x(t - step).toFixed(1)}Z`;
    }
  });
  return [
    paths.map((d, shade) => d && svg('path.cells', { d, opacity: shade / shades })),
    most > 0 && svg('text', { x: frame.left, y: 13 }, `The strongest colour is ${format(most, 3)}`),
  ];
}

function band(frame, { colour, runs }, error) {
  const edge = (run, side) => run.map(([t, value]) => [t, interval(value, error)[side]]);
  return svg('path.band', { style: `color: ${colour}`, d: runs.map(run => `M${path(frame, [...edge(run, 1), ...edge(run, 0).reverse()])}Z`).join('') });
}

function gap(frame, { from, to, groups }, step, watermark) {
  const [left, right] = [frame.x(from - step), frame.x(Math.min(to + step, watermark))];
  const [only] = groups;
  const texts = [groups.size > 1 ? `${groups.size} groups withheld` : `${only} withheld`, 'withheld'];
  const text = texts.find(text => text.length * charWidth < right - left - 8);
  return {
    area: svg('rect.withheld', { x: left, y: frame.top, width: Math.max(right - left, 2), height: frame.bottom - frame.top, fill: 'url(#hatch)' }),
    caption: text && svg('text.withheld', { x: left + 5, y: frame.top + 14 }, text),
  };
}

function watermark(frame, { watermark: t, certified }) {
  const x = frame.x(t);
  return svg('g.watermark',
    svg('rect', { x, y: frame.top, width: frame.right - x, height: frame.bottom - frame.top }),
    svg('line', { x1: x, x2: x, y1: 4, y2: frame.bottom }),
    svg(x > 160 ? 'text.end' : 'text', { x: x > 160 ? x - 6 : x + 6, y: 13 }, `${certified === false ? 'unconfirmed, up' : 'complete'} to ${second(t)}`));
}
