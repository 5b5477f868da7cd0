// Tallowmere's dashboard, beside the controls that break it.
import { ask, grid } from '../lib/answer.js';
import { Failure, now, request } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { age, count, number, percent, sentence } from '../lib/format.js';
import { link } from '../lib/route.js';
import { completeCount, refusals, verdict } from '../parts/certificate.js';
import { Chart } from '../parts/chart.js';
import { badge, empty, live } from '../parts/widgets.js';
import { depotControls } from './depots.js';
import { replayControls } from './replay.js';

const shortestView = 120; // seconds

const formats = {
  reqps: (value, digits) => `${number(value, digits)}/s`,
  percentunit: percent,
  s: (value, digits) => (value > 0 && value < 1 ? `${number(1000 * value, digits)} ms` : `${number(value, digits)} s`),
};

export function dashboardPage(route, signal) {
  const board = h('div.board');
  const palettes = new Map();
  let panels;
  let refused = false;

  const replay = replayControls(() => panels[0].ask(now()), signal);
  const depots = depotControls(signal, replay.offer, () => refused);
  const { trouble } = live({
    signal,
    regions: [h('div')],
    async load(loading) {
      panels ??= (await request('GET', 'demo/panels', {}, loading)).data.map(spec => panel(spec, palettes, signal));
      const end = now();
      return { end, outcomes: await Promise.all(panels.map(panel => panel.ask(end, loading).catch(keepRefusal))) };
    },
    render({ end, outcomes }) {
      if (!board.hasChildNodes()) board.append(...panels.map(panel => panel.element));
      // A cluster that has just started has little to show, so the view grows with its history.
      const first = Math.min(...outcomes.flatMap(outcome => outcome.series ?? []).map(series => series.points.keys().next().value));
      panels.forEach((panel, i) => panel.show(outcomes[i], Math.min(first, end - shortestView), end));
      refused = outcomes.some(outcome => !outcome.series);
      depots.retell();
      return [];
    },
  });
  return [depots.headline, h('div.split', h('div.stack', trouble, board), h('aside.stack', depots.element, replay.element, depots.alerts))];
}

// A panel shows its own refusal. Any other failure is the whole page's.
function keepRefusal(error) {
  if (error instanceof Failure && error.certificate) return error;
  throw error;
}

function panel({ title, expr, legend, unit, step, range }, palettes, signal) {
  if (!palettes.has(legend)) palettes.set(legend, new Map());
  const label = ({ labels }) => legend.replace(/{{(\w+)}}/g, (_, name) => labels[name]);
  const chart = new Chart(signal, { format: formats[unit], label, palette: palettes.get(legend) });
  const [state, instead, footer] = [h('span'), h('div.instead'), h('p.muted.footer')];
  const demands = legend.includes('{{depot}}') ? { min_coverage: 1 } : {}; // A depot here has so few hosts that one less would look like a dip.
  const heading = h('a', { href: link('query', { expr, range, ...demands }), title: 'Open with its certificate' }, title);
  return {
    element: h('section.card.panel', h('div.row', h('h2', heading), state), chart.element, instead, footer),
    ask: (end, signal) => ask({ query: expr, certificate: 'full', ...demands, ...grid(end, range, step) }, signal),
    show(outcome, from, to) {
      const { certificate, series } = outcome;
      const drawn = series?.length > 0;
      [chart.element.hidden, instead.hidden] = [!drawn, drawn];
      if (drawn) chart.show(outcome, from, to);
      patch(instead, series ? empty('Waiting for samples', 'The first take some seconds.') : empty(refusals[certificate.refused] ?? 'No answer', sentence(outcome.message)));
      patch(state, series ? drawn && badge(...verdict(certificate)) : badge('bad', 'Refused'));
      patch(footer, drawn && digest(certificate, to));
    },
  };
}

const digest = ({ source, error, watermark, producers }, at) => [
  `From ${source === 'exact' ? 'raw samples' : 'summaries'}${error.kind === 'none' ? '' : `, within ${percent(error.bound)}`}`,
  `${count(completeCount(producers), 'host')} complete${producers.absent_count ? `, ${producers.absent_count} missing` : ''}`,
  `${age(at - watermark)} old`,
].join(' · ');
