// Some queries, as a graph or a table, beside their certificates.
import { ask, grid, markLacking, toNumber, upToWatermark, whereWhole } from '../lib/answer.js';
import { now } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { clock, count, duration, percent, sentence, seriesName, whole } from '../lib/format.js';
import { buckets } from '../lib/heatmap.js';
import { pastQueries, rememberQuery } from '../lib/history.js';
import { timeout } from '../lib/poll.js';
import { link } from '../lib/route.js';
import { certificateFacts, refusals, verdict } from '../parts/certificate.js';
import { Chart } from '../parts/chart.js';
import { Editor } from '../parts/editor.js';
import { metricHelp } from '../parts/help.js';
import { parseError } from '../parts/promql.js';
import { verification, written } from '../parts/verification.js';
import { badge, choices, empty, field, notice, pager, pageSize, table } from '../parts/widgets.js';

const defaultRange = 3600;
const ranges = [300, 900, 3600, 3 * 3600, 6 * 3600, 86400, 7 * 86400];
const steps = [15, 30, 60, 300, 1800, 3600];
const [mostDrawn, mostListed] = [200, 20_000]; // series
const lastTime = Date.UTC(9999, 0) / 1000;
const fadeFor = 1000; // milliseconds for which the last result stays, faded, so that a quick answer does not flicker
const slots = ['expr', 'expr2', 'expr3', 'expr4', 'expr5']; // the address's parameter for each query
const views = { '': 'Graph', stacked: 'Stacked', heatmap: 'Heatmap', table: 'Table' };

// What a query may demand, by the API's name for it. The empty choice is the cluster's default.
const demands = {
  source: ['Source', [['', 'Best'], ['summary', 'Summaries only'], ['exact', 'Raw samples only']]],
  min_coverage: ['Withhold groups', [['', 'As usual'], ['1', 'If anyone is missing'], ['0', 'Never']]],
  max_staleness: ['Accept data as old as', [['', 'Usual'], ['15s', '15 s'], ['5m', '5 min'], ['1d', '1 d']]],
  unconfirmed: ['Unconfirmed data', [['', 'Refuse'], ['allow', 'Show']]],
};

const examples = ['count by (job) (up)', 'vouch_producer_absent', 'ALERTS'];

export function queryPage(route, signal) {
  const editors = slots.map(slot => new Editor(route.params[slot] ?? '', () => change({})));
  const actions = h('div.actions');
  const rows = editors.map((editor, i) => h('div.ask', { hidden: i > 0 && !editor.value }, editor.element,
    i === 0 ? [h('button.primary', { onclick: () => change({}) }, 'Run'), actions] : h('button.quiet', { onclick: () => remove(i) }, 'Remove')));
  const chart = new Chart(signal, {
    label: ({ name }) => (name === '{}' ? 'the result' : name),
    onZoom: (from, to) => change({ range: Math.max(60, Math.round(to - from)), end: Math.ceil(to) }),
    alone: route.params.only,
    onPick: only => route.amend({ only }),
  });
  const [toolbar, result, aside, help] = [h('div.toolbar'), h('section.card.result'), h('aside.card.certificate'), h('div.help')];
  const outcome = h('div.split', result, aside);
  let asking = new AbortController();

  function change(changes) {
    route.amend({ ...Object.fromEntries(slots.map((slot, i) => [slot, editors[i].value])), offset: 0, cut: '', upto: '', ...changes }, { undoable: true });
    run();
  }

  function remove(i) {
    [editors[i].value, rows[i].hidden] = ['', true];
    change({});
  }

  function add() {
    const i = rows.findIndex(row => row.hidden);
    if (i < 0) return;
    rows[i].hidden = false;
    editors[i].focus();
  }

  function recall(expr) {
    editors[0].value = expr;
    change({});
  }

  async function run() {
    asking.abort();
    asking = new AbortController();
    const superseded = AbortSignal.any([signal, asking.signal]);
    const exprs = slots.map(slot => route.params[slot]).filter(Boolean);
    exprs.forEach(rememberQuery);
    patch(toolbar, controls(route, change));
    patch(actions, shortcuts(route, add, recall));
    metricHelp(exprs, superseded).then(lines => superseded.aborted || patch(help, lines));
    if (!exprs.length) return show(welcome());
    if (route.params.end && !isTime(route.params.end)) return show(notice('bad', 'The address has an end that is no time', 'It must be in Unix seconds. Choose another above.'));
    const end = Number(route.params.end) || now();
    outcome.ariaBusy = 'true';
    const meanwhile = [
      [fadeFor, h('p.muted', 'Asking…')],
      [timeout, notice('bad', 'No reply yet', `The server at ${location.host} is not replying, or this query is slow. Any other server of the cluster has this page too.`)],
    ].map(([after, content]) => setTimeout(() => superseded.aborted || show(content), after));
    const replies = await askAll(exprs.map((expr, i) => request(expr, route.params, end, i)), superseded);
    meanwhile.forEach(timer => clearTimeout(timer));
    if (superseded.aborted) return;
    const numbered = (i, content) => content && [exprs.length > 1 && h('p.muted', `Query ${i + 1}`), content];
    const all = together(replies);
    patch(actions, shortcuts(route, add, recall, pin(replies, all, end)));
    show([
      replies.map((reply, i) => numbered(i, reply instanceof Error ? failure(reply, exprs[i], change) : annotations(reply))),
      all && values(all, route, chart, end),
    ], replies.map((reply, i) => numbered(i, (reply.series || reply.certificate?.cut) && certificate(reply, end, superseded))).filter(Boolean));
  }

  function show(main, beside = []) {
    outcome.ariaBusy = 'false';
    result.replaceChildren(h('div.stack', main));
    aside.replaceChildren(h('div.stack', beside));
    aside.hidden = !beside.length;
  }

  run();
  return [h('div', rows, help, toolbar), outcome];
}

const isTime = text => Number(text) >= 0 && Number(text) < lastTime;

// pin returns the parameters by which an address shows these very replies: at their cuts, and once those have expired, up to their watermarks.
const pin = (replies, all, end) => ({
  end: all && !all.params.step ? upToWatermark(all).time : end,
  cut: replies.map(reply => (reply.series && reply.certificate.cut) || '').join(' ').trimEnd(),
  upto: all?.params.step && replies.map(reply => (reply.series ? upToWatermark(reply).end : '')).join(' '),
});

async function askOne({ upto, ...params }, signal) {
  const answer = await ask(params, signal).catch(async error => {
    if (!params.cut || error.certificate?.refused !== 'cut_expired') throw error;
    return { ...await ask({ ...params, cut: null, end: upto || params.end }, signal), expired: true };
  });
  return markLacking(answer, signal);
}

// askAll returns an answer or an error for each request. Instant queries end up at one time, though each has its own watermark.
async function askAll(requests, signal) {
  const attempt = params => askOne(params, signal).catch(error => error);
  const replies = await Promise.all(requests.map(attempt));
  const instants = replies.filter(reply => reply.series && !reply.params.step);
  const time = Math.min(...instants.map(answer => upToWatermark(answer).time));
  return Promise.all(replies.map(reply => (instants.includes(reply) && upToWatermark(reply).time > time ? attempt({ ...reply.params, time }) : reply)));
}

// together joins the answers among some replies, and claims no more for them than the weakest does.
function together(replies) {
  const answers = replies.filter(reply => reply.series);
  if (replies.length === 1 || !answers.length) return answers[0];
  const certificates = answers.map(answer => answer.certificate);
  const { params } = answers[0];
  const watermark = Math.min(...certificates.map(c => c.watermark));
  const numbered = (reply, i) => (reply.series ?? []).map(({ labels, name, points, lacking }) => ({
    lacking,
    labels: { ...labels, __query__: i },
    name: `${i + 1}: ${name === '{}' ? reply.params.query : name}`,
    points: new Map([...points].filter(([time]) => !params.step || time <= watermark)),
  }));
  return {
    params,
    truncated: answers.length < replies.length || answers.some(answer => answer.truncated),
    series: replies.flatMap(numbered),
    certificate: {
      certified: certificates.every(c => c.certified !== false),
      watermark,
      error: certificates.map(c => c.error).reduce((a, b) => (b.bound > a.bound ? b : a)),
      withheld: certificates.flatMap(c => c.withheld),
      withheld_count: certificates.reduce((sum, c) => sum + c.withheld_count, 0),
    },
  };
}

const rangeOf = params => (Number(params.range) > 0 ? Number(params.range) : defaultRange);

function request(expr, params, end, place) {
  return {
    query: expr, certificate: 'full', cut: params.cut?.split(' ')[place], upto: Number(params.upto?.split(' ')[place]) || null,
    ...(params.view === 'table' ? { limit: mostListed, time: Number(params.end) || null }
      : { limit: mostDrawn, ...grid(end, rangeOf(params), Number(params.step) > 0 ? Number(params.step) : undefined) }),
    ...Object.fromEntries(Object.keys(demands).map(name => [name, params[name]])),
  };
}

function controls(route, change) {
  const { params } = route;
  const select = (name, pairs, chosen) => h('select', { name, onchange: ({ target }) => change({ [name]: target.value }) }, choices(pairs, chosen));
  const tab = ([view, text]) => h('button', { 'aria-pressed': String((params.view || '') === view), onclick: () => change({ view }) }, text);
  const durations = (usual, chosen) => [...new Set([...usual, chosen])].filter(Boolean).sort((a, b) => a - b).map(span => [span, duration(span)]);
  return [
    h('div.tabs', Object.entries(views).map(tab)),
    params.view !== 'table' && [
      field('Range', select('range', durations(ranges, rangeOf(params)), rangeOf(params))),
      field('Step', select('step', [['', 'Auto'], ...durations(steps, Number(params.step))], Number(params.step) || '')),
    ],
    field(params.view === 'table' ? 'At' : 'Until', endPicker(Number(params.end), change)),
    Object.entries(demands).map(([name, [label, pairs]]) => field(label, select(name, pairs, params[name] || ''))),
  ];
}

// pinned is for what is on the screen, if anything is. A link has it, so that whoever opens it sees the same.
const shortcuts = (route, add, recall, pinned) => [
  h('select.history', { name: 'history', 'aria-label': 'History', onchange: ({ target }) => recall(target.value) },
    choices([['', 'History'], ...pastQueries().map(expr => [expr, expr.slice(0, 120)])], '')),
  h('button', { onclick: add }, 'Add a query'),
  h('button', { key: location.hash, disabled: !pinned, onclick: ({ target }) => share(route.with(pinned), target) }, 'Copy link'),
];

function endPicker(end, change) {
  if (!end) return h('button', { title: 'Choose an earlier time', onclick: () => change({ end: Math.floor(now()) }) }, 'Now');
  const local = new Date((end - 60 * new Date(end * 1000).getTimezoneOffset()) * 1000).toJSON()?.slice(0, 19);
  return h('span.joined',
    h('input', { type: 'datetime-local', step: 1, value: local, onchange: ({ target }) => target.value && change({ end: Date.parse(target.value) / 1000 }) }),
    h('button', { onclick: () => change({ end: 0 }) }, 'Back to now'));
}

async function share(view, button) {
  const address = new URL(view, location).href;
  try {
    await navigator.clipboard.writeText(address);
    button.textContent = 'Copied';
  } catch {
    prompt('Copy this link:', address); // There is no clipboard without TLS.
  }
}

const annotations = answer => (answer.truncated || answer.expired || answer.unmarked || answer.annotations.length > 0) && [
  answer.expired && notice('warn', 'This link is too old for its certificate', 'These are the same times, asked again. Late samples may have changed them.'),
  answer.unmarked && notice('warn', 'Cannot mark the steps that lack a host', sentence(answer.unmarked)),
  answer.truncated && notice('warn', `Only the first ${whole(answer.params.limit)} series are shown. Aggregate, or add a matcher.`),
  answer.annotations.map((annotation, i) => notice(i === 0 && answer.certificate.certified === false ? 'bad' : 'warn', sentence(annotation.replace(/^Vouch: /, '')))),
];

function values(answer, route, chart, end) {
  if (!answer.series.length) {
    if (answer.certificate.withheld_count) return empty('Nothing to show, but some groups are withheld', 'They might have matched. The certificate names them.');
    return answer.params.step
      ? empty(`No series match at any step up to ${clock(answer.params.end)}`, `Steps are ${duration(answer.params.step)} apart, so a newer or briefer series needs a shorter range. Or check the names and matchers.`)
      : empty('No series match', 'Check the names and matchers, or try another range.');
  }
  return answer.params.step ? graph(answer, route.params.view, chart, end) : pagedTable(answer, route);
}

function graph(answer, view, chart, end) {
  const addsUp = view === 'stacked' || view === 'heatmap';
  if (addsUp && answer.truncated) return empty('Some series are missing', 'Their total would be too low, so only the plain graph shows the rest.');
  const drawn = addsUp ? whereWhole(answer) : answer.series;
  if (addsUp && answer.certificate.withheld_count && !drawn.some(s => s.points.size)) return empty('Some groups are withheld', 'The total would be too low at every step, so only the plain graph shows the rest.');
  const series = view === 'heatmap' ? buckets(drawn) : drawn;
  if (!series.length) return empty('These are no histograms', 'A heatmap needs native histograms, or buckets as in ', h('code', 'sum by (le) (rate(NAME_bucket[5m]))'), '.');
  chart.show({ ...answer, series }, answer.params.start, end, view);
  const undrawn = series.some(s => [...s.points.values()].some(value => !Number.isFinite(toNumber(value))));
  const lacks = drawn.some(s => s.lacking?.size > 0);
  return [chart.element, lacks && h('p.muted', view === 'heatmap' ? 'Some steps lack a host. The plain graph marks them.' : 'Steps with a ring lack a host. So may the next ones, if their windows reach back that far.'),
    undrawn && h('p.muted', 'Some values are NaN, infinite or histograms. They are not drawn, but the table has them.')];
}

// pagedTable pages through one answer, so that every page is of the same cut.
function pagedTable({ series, certificate }, route) {
  const margin = certificate.error.kind === 'relative' && ` ± ${percent(certificate.error.bound)}`;
  const rows = [
    ...certificate.withheld.map(({ labels, to }) => ({ name: seriesName(labels), time: to })),
    ...series.flatMap(({ name, points }) => [...points].map(([time, value]) => ({ name, time, value }))),
  ];
  const cell = ({ value }) => (value === undefined ? badge('warn', 'withheld') : [written(value), h('span.muted', margin)]);
  const element = h('div');
  function draw() {
    const offset = Number(route.params.offset) || 0;
    patch(element,
      table([[count(series.length, 'series', 'series'), row => h('code', row.name), 'wide'], ['Time', row => clock(row.time)], ['Value', cell, 'number']], rows.slice(offset, offset + pageSize)),
      pager(route, 'offset', rows.length, draw));
  }
  draw();
  return element;
}

function certificate(answer, end, signal) {
  const c = answer.certificate;
  return [
    h('div.row', h('h2', 'Certificate'), badge(...verdict(c, answer.annotations?.some(annotation => annotation.startsWith('Vouch: '))))),
    c.cut && c.source && c.source !== 'exact' && verification(answer, signal),
    certificateFacts(c, end, answer.params?.end),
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

function failure({ message, certificate }, expr, change) {
  const reason = certificate?.refused;
  const mistake = parseError(message, expr);
  if (!reason) return notice('bad', certificate ? 'This query cannot be run' : 'No answer', sentence(mistake ? `line ${mistake.line}, character ${mistake.character}: ${mistake.what}` : message));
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
