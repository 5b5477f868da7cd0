// What is kept as summaries, what that costs, and which recurring queries do without.
import { get, now } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { age, bytes, count, duration, sentence, unix, whole } from '../lib/format.js';
import { link } from '../lib/route.js';
import { whyExact } from '../parts/certificate.js';
import { card, empty, headline, live, meter, notice, table, tile } from '../parts/widgets.js';

const mostListed = 15;

export function planPage(route, signal) {
  const { trouble, regions } = live({
    signal,
    every: 5,
    load: signal => Promise.all(['plan', 'plan/fallbacks', 'plan/definitions', 'plan/sets'].map(path => get(path, { limit: mostListed }, signal))),
    render: ([rollout, fallbacks, definitions, { sets }]) => [
      [summary(rollout), figures(rollout), stillExact(fallbacks), costliest(definitions.data), declared(sets)],
    ],
  });
  return [trouble, regions];
}

function summary({ active, rolling_out: next, backfilling, definitions }) {
  if (next) return headline('warn', `Plan ${next} is rolling out`, `Plan ${active} answers meanwhile. Queries that are new go to raw samples.`);
  if (!definitions) return headline('', 'The plan is empty', 'Every query is answered from raw samples, until it has been asked a few times or is declared.');
  if (backfilling) return headline('warn', `Plan ${active} is backfilling`, 'History is being summarized. Queries that reach further back than it has got go to raw samples.');
  return headline('good', `Plan ${active} is in force`, 'Summaries cover the whole range of every planned query that is within budget.');
}

const figures = r => h('div.tiles',
  tile({ label: 'Definitions', value: r.definitions, about: 'Pieces of queries that producers evaluate' }),
  tile({ label: 'Views', value: r.views, about: "One for each value of a dashboard's variables" }),
  tile({ label: 'Summaries', value: bytes(r.bytes), about: 'In memory' }),
  tile({ label: 'Collectors behind', value: r.collectors_behind, about: 'On an older plan. Servers do their share' }));

const exprLink = expr => h('a.expr', { href: link('query', { expr }) }, h('code', expr));

function stillExact({ data: { count: size, queries }, warnings = [] }) {
  return card('Recurring queries that still go exact', size > 0 && 'They keep reading raw samples. The costliest come first.',
    warnings.map(warning => notice('warn', sentence(warning))),
    size === 0 ? empty('None', 'No query has lately kept falling back to raw samples.') : table([
      ['Query, and why', q => [q.rules && h('p', 'The rule ', h('b', q.rules)), exprLink(q.expr), h('p.muted', whyExact(q.reason))], 'wide'],
      ['Runs', q => whole(q.runs), 'number'],
      ['Each', q => duration(q.seconds / q.runs), 'number'],
      ['In all', q => duration(q.seconds), 'number'],
      ['Last', q => `${age(now() - unix(q.last))} ago`, 'number'],
    ], queries),
    size > queries.length && h('p.muted', `and ${count(size - queries.length, 'cheaper one')}`));
}

function costliest(definitions) {
  const largest = Math.max(1, ...definitions.map(d => d.bytes));
  return definitions.length > 0 && card('The costliest definitions', 'By the memory that their summaries take on this server, measured twice a minute.', table([
    ['Definition', d => [
      h('code.expr', d.expr),
      h('p.muted', d.merge, d.lifted && `, for each ${d.lifted.join(' and ')} that is asked about`),
      d.over_budget && h('p.bad.tinted', `Over budget: ${d.over_budget}.`),
    ], 'wide'],
    ['Views', d => whole(d.views), 'number'],
    ['Step', d => duration(d.step), 'number'],
    ['History', d => duration(d.history), 'number'],
    ['Memory', d => (d.bytes ? bytes(d.bytes) : h('span.muted', '–')), 'number'],
    ['', d => meter([['good', d.bytes]], largest)],
  ], definitions));
}

function declared(sets) {
  return card('Declared sets', null, sets.length === 0
    ? empty('None', 'To have summaries ready before they are needed: ', h('code', 'vouch plan apply NAME dashboard.json rules.yml'))
    : table([['Name', set => set.name, 'wide'], ['Queries', set => whole(set.queries), 'number']], sets));
}
