// Where the series are, and what has grown. Counting them is a costly request, so this page does not refresh itself.
import { get } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { count, duration, matcher, sentence, whole } from '../lib/format.js';
import { card, choices, field, headline, notice, table } from '../parts/widgets.js';

const spans = [900, 3600, 86400, 7 * 86400];
const mostRows = 15;

export function seriesPage(route, signal) {
  const { match, order = 'size', since = '3600' } = route.params;
  const body = h('div.stack', h('p.muted', 'Counting…'));
  const select = (name, pairs, chosen) => h('select', { name, onchange: ({ target }) => (location.hash = route.with({ [name]: target.value })) }, choices(pairs, chosen));
  get('status/cardinality', { match, order, since, limit: mostRows }, signal).then(
    ({ data }) => patch(body, summary(data.series, match, Number(since)), lists(data, route)),
    async error => {
      const failed = () => notice('bad', 'Cannot count the series', sentence(error.message));
      patch(body, failed());
      const { data } = await get('usage', { match, limit: mostRows }, signal).catch(() => ({}));
      if (data) patch(body, failed(), largest(data.metrics ?? [], route));
    });
  return [
    h('div.toolbar',
      field('Selector', h('input', { name: 'match', size: 50, placeholder: '{job="node"}', value: match, onchange: ({ target }) => (location.hash = route.with({ match: target.value.trim() })) })),
      field('Order', select('order', [['size', 'Largest first'], ['growth', 'Most grown first']], order)),
      field('Growth over', select('since', spans.map(span => [String(span), duration(span)]), since))),
    body,
  ];
}

const growth = ({ now, before }) => (now === before ? h('span.muted', '–') : now > before ? h('b.warn.tinted', `+${whole(now - before)}`) : `−${whole(before - now)}`);

const summary = (series, match, since) =>
  headline('', count(series.now, match ? 'matching series' : 'series', match ? 'matching series' : 'series'),
    `These have had a sample in the last 5 minutes. The count was ${whole(series.before)}, ${duration(since)} ago.`);

function within(route, label, value) {
  const { match = '' } = route.params;
  return route.with({ match: /^[\w:]+$/.test(match) ? `${match}{${matcher(label, value)}}`
    : match.includes('{') ? match.replace('{', () => `{${matcher(label, value)}, `) : `{${matcher(label, value)}}` });
}

// largest reads no labels, so it works in the very flood that makes them too many to count.
const largest = (metrics, route) => card('By metric', 'These are the series that have not ended.', table([
  ['Name', row => h('a', { href: within(route, '__name__', row.name) }, h('code', row.name)), 'wide'],
  ['Series', row => whole(row.series), 'number'],
], metrics));

function lists({ metrics, producers, labels, producer_label: producerLabel }, route) {
  const list = (title, unit, rows, label) => card(title, null, table([
    ['Name', row => h(label ? 'a' : 'span', { href: label && within(route, label, row.name) }, h('code', row.name)), 'wide'],
    [unit, row => whole(row.now), 'number'],
    ['Growth', growth, 'number'],
  ], rows));
  return h('div.columns', list('By metric', 'Series', metrics, '__name__'), list('By producer', 'Series', producers, producerLabel), list('By label', 'Values', labels));
}
