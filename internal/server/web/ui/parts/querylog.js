// The queries that are running, or were slow or refused, and who asked them. It is what `vouch queries` lists.
import { get } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { clock, duration, sentence, unix, whole } from '../lib/format.js';
import { link } from '../lib/route.js';
import { badge, card, labelChips, live, table } from './widgets.js';

const mostOfAKind = 10;
const tones = { running: '', slow: 'warn', refused: 'bad' };

export function queryLog(signal) {
  const { trouble, regions } = live({
    signal,
    every: 5,
    load: signal => get('queries', { limit: mostOfAKind }, signal),
    render({ data }) {
      const rows = Object.keys(tones).flatMap(kind => (data[kind] ?? []).map(query => ({ ...query, kind })));
      return [rows.length > 0 && h('div.querylog', card('Running, slow and refused queries', 'Of a caller, only the role and the team are proved.', table([
        ['', q => badge(tones[q.kind], q.kind)],
        ['Began', q => clock(unix(q.began))],
        ['Query', q => [h('a.expr', { href: link('query', { expr: q.expr }) }, h('code', q.expr)), q.error && h('p.muted', sentence(q.error))], 'wide'],
        ['Caller', q => labelChips(q.caller), 'name'],
        ['Took', q => duration(q.seconds), 'number'],
        ['Raw samples', q => whole(q.samples), 'number'],
      ], rows)))];
    },
  });
  patch(trouble); // Mostly there is nothing to wait for.
  return [trouble, regions];
}
