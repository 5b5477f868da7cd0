// One query, as a graph or a table, beside its certificate.
import { ask, grid, toNumber } from '../lib/answer.js';
import { now } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { clock, duration, percent, sentence, seriesName } from '../lib/format.js';
import { link } from '../lib/route.js';
import { certificateFacts, refusals, verdict } from '../parts/certificate.js';
import { Chart } from '../parts/chart.js';
import { Editor } from '../parts/editor.js';
import { verification, written } from '../parts/verification.js';
import { badge, choices, empty, field, notice, table } from '../parts/widgets.js';

const defaultRange = 3600;
const ranges = [300, 900, 3600, 3 * 3600, 6 * 3600, 86400, 7 * 86400];
const mostSeries = 200;
const mostRows = 2000;

// What a query may demand, by the API's name for it. The empty choice is the cluster's default.
const demands = {
  source: ['Source', [['', 'Best'], ['summary', 'Summaries only'], ['exact', 'Raw samples only']]],
  min_coverage: ['Withhold groups', [['', 'As usual'], ['1', 'If anyone is missing'], ['0', 'Never']]],
  max_staleness: ['Accept data as old as', [['', 'Usual'], ['15s', '15 s'], ['5m', '5 min'], ['1d', '1 d']]],
  unconfirmed: ['Unconfirmed data', [['', 'Refuse'], ['allow', 'Show']]],
};

const examples = ['count by (job) (up)', 'vouch_producer_absent', 'ALERTS'];

export function queryPage(route, signal) {
  const editor = new Editor(route.params.expr ?? '', () => change({}));
  const chart = new Chart(signal, {
    label: ({ name }) => (name === '{}' ? 'the result' : name),
    onZoom: (from, to) => change({ range: Math.max(60, Math.round(to - from)), end: Math.ceil(to) }),
  });
  const [toolbar, result, aside] = [h('div.toolbar'), h('section.card.result'), h('aside.card.certificate')];
  const outcome = h('div.split', result, aside);
  let asking = new AbortController();

  function change(changes) {
    route.amend({ expr: editor.value, ...changes }, { undoable: true });
    run();
  }

  async function run() {
    asking.abort();
    asking = new AbortController();
    const superseded = AbortSignal.any([signal, asking.signal]);
    patch(toolbar, controls(route, change));
    if (!route.params.expr) return show(welcome());
    const end = Number(route.params.end) || now();
    outcome.ariaBusy = 'true';
    try {
      const answer = await ask(request(route.params, end), superseded);
      show([annotations(answer), values(answer, chart)], certificate(answer, end, superseded));
      if (answer.params.step) chart.show(answer, answer.params.start, end);
    } catch (error) {
      if (!superseded.aborted) show(failure(error, change), error.certificate?.cut && certificate(error, end));
    }
  }

  function show(main, beside) {
    outcome.ariaBusy = 'false';
    result.replaceChildren(h('div.stack', main));
    aside.replaceChildren(h('div.stack', beside));
    aside.hidden = !beside;
  }

  run();
  return [h('div', h('div.ask', editor.element, h('button.primary', { onclick: () => change({}) }, 'Run')), toolbar), outcome];
}

const rangeOf = params => (Number(params.range) > 0 ? Number(params.range) : defaultRange);

function request(params, end) {
  return {
    query: params.expr, certificate: 'full', limit: mostSeries,
    ...(params.view === 'table' ? { time: Number(params.end) || null } : grid(end, rangeOf(params))),
    ...Object.fromEntries(Object.keys(demands).map(name => [name, params[name]])),
  };
}

function controls(route, change) {
  const { params } = route;
  const select = (name, pairs, chosen) => h('select', { name, key: chosen, onchange: ({ target }) => change({ [name]: target.value }) }, choices(pairs, chosen));
  const tab = (view, text) => h('button', { 'aria-pressed': String((params.view || '') === view), onclick: () => change({ view }) }, text);
  const spans = [...new Set([...ranges, rangeOf(params)])].sort((a, b) => a - b);
  return [
    h('div.tabs', tab('', 'Graph'), tab('table', 'Table')),
    params.view !== 'table' && field('Range', select('range', spans.map(span => [span, duration(span)]), rangeOf(params))),
    field(params.view === 'table' ? 'At' : 'Until', endPicker(Number(params.end), change)),
    Object.entries(demands).map(([name, [label, pairs]]) => field(label, select(name, pairs, params[name] || ''))),
    h('button.share', { key: location.hash, disabled: !params.expr, onclick: ({ target }) => share(route, target) }, 'Copy link'),
  ];
}

function endPicker(end, change) {
  if (!end) return h('button', { title: 'Choose an earlier time', onclick: () => change({ end: Math.floor(now()) }) }, 'Now');
  const local = new Date((end - 60 * new Date(end * 1000).getTimezoneOffset()) * 1000).toJSON()?.slice(0, 19);
  return h('span.joined',
    h('input', { type: 'datetime-local', step: 1, value: local, onchange: ({ target }) => target.value && change({ end: Date.parse(target.value) / 1000 }) }),
    h('button', { onclick: () => change({ end: 0 }) }, 'Back to now'));
}

// share fixes the time, so that whoever opens the link sees what was seen here.
async function share(route, button) {
  const address = new URL(route.with({ end: route.params.end || Math.floor(now()) }), location).href;
  try {
    await navigator.clipboard.writeText(address);
    button.textContent = 'Copied';
  } catch {
    prompt('Copy this link:', address); // There is no clipboard without TLS.
  }
}

const annotations = answer => [
  answer.truncated && notice('warn', `Only the first ${mostSeries} series are shown. Aggregate, or add a matcher.`),
  answer.annotations.map((annotation, i) => notice(i === 0 && answer.certificate.certified === false ? 'bad' : 'warn', sentence(annotation.replace(/^Vouch: /, '')))),
];

function values({ series, params, certificate }, chart) {
  if (!series.length) {
    return certificate.withheld_count
      ? empty('Nothing to show, but some groups are withheld', 'They might have matched. The certificate names them.')
      : empty('No series match', 'Check the names and matchers, or try another range.');
  }
  if (params.step) {
    const undrawn = series.some(s => [...s.points.values()].some(value => !Number.isFinite(toNumber(value))));
    return [chart.element, undrawn && h('p.muted', 'Some values are NaN, infinite or histograms. They are not drawn, but the table has them.')];
  }
  const margin = certificate.error.kind === 'relative' && ` ± ${percent(certificate.error.bound)}`;
  const rows = [
    ...certificate.withheld.slice(0, mostSeries).map(({ labels, to }) => ({ name: seriesName(labels), time: to, value: badge('warn', 'withheld') })),
    ...series.flatMap(({ name, points }) => [...points].map(([time, value]) => ({ name, time, value: [written(value), h('span.muted', margin)] }))),
  ];
  return [
    table([['Series', row => h('code', row.name), 'wide'], ['Time', row => clock(row.time)], ['Value', row => row.value, 'number']], rows.slice(0, mostRows)),
    rows.length > mostRows && notice('warn', `Only the first ${mostRows} samples are listed.`),
  ];
}

function certificate(answer, end, signal) {
  const c = answer.certificate;
  return [
    h('div.row', h('h2', 'Certificate'), badge(...verdict(c, answer.annotations?.some(annotation => annotation.startsWith('Vouch: '))))),
    c.cut && c.source && c.source !== 'exact' && verification(answer, signal),
    certificateFacts(c, end),
  ];
}

// A refusal may be overruled by a reader who knows what that means.
const overrulings = {
  stale: ['Show the old data', { max_staleness: '1d' }],
  incomplete: ['Show the partial values', { min_coverage: '0' }],
  unplanned: ['Answer from raw samples', { source: '' }],
  unavailable: ['Show what this server has, uncertified', { unconfirmed: 'allow' }],
  accuracy: ['Answer from raw samples', { source: '' }],
};

function failure({ message, certificate }, change) {
  const reason = certificate?.refused;
  if (!reason) return notice('bad', certificate ? 'This query cannot be run' : 'No answer', sentence(message.replace(/^.*?(\d+):(\d+): parse error:/, 'line $1, character $2:')));
  const [text, changes] = overrulings[reason] ?? ['Try again', {}];
  return [
    notice('bad', `Refused: ${refusals[reason]?.toLowerCase() ?? reason}`, sentence(message)),
    h('div.actions', h('button', { onclick: () => change(changes) }, text),
      reason === 'unavailable' && h('button', { onclick: () => change({}) }, 'Try again'), h('a', { href: `runbook/${reason}` }, 'What to do about it')),
  ];
}

const welcome = () => empty('Every answer comes with a certificate',
  'It says where the numbers came from, how fresh they are, and who is missing from them. To begin with:',
  h('span.examples', examples.map(expr => h('a', { href: link('query', { expr, range: 900 }) }, h('code', expr)))));
