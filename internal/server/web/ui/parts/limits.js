// What the servers and the teams use of their limits. The servers judge it, so the page agrees with the alerts.
import { h } from '../lib/dom.js';
import { bytes, count, number, sentence, whole } from '../lib/format.js';
import { card, headline, meter, notice, table } from './widgets.js';

const tones = { near: 'warn', full: 'bad', failing: 'bad' };
const rounded = n => whole(Math.round(n));
const serverColumns = [['Memory for series', 'memory', bytes], ['Disk', 'disk', bytes], ['Cores', 'cores', n => number(Number(n.toFixed(1)))]];
const teamColumns = [
  ['Series', 'max-series', rounded], ['Samples/s', 'max-samples', rounded], ['Raw samples/s', 'max-exact-samples', rounded],
  ['Queries at once', 'max-queries', rounded], ['Rules', 'max-rules', rounded], ['Declared queries', 'max-declared-queries', rounded],
];

// limitsOf joins the servers' own accounts. A team's use is the highest that any server sees.
export function limitsOf(reports) {
  const servers = new Map(), teams = new Map(), refusals = new Map();
  for (const { server, data } of reports) {
    for (const { team, shard, samples } of data?.team_refusals ?? []) { // Every replica counts them.
      if (!refusals.has(team)) refusals.set(team, []);
      refusals.get(team)[shard] = Math.max(refusals.get(team)[shard] ?? 0, samples);
    }
    for (const use of data?.uses ?? []) {
      const [owners, name] = use.team ? [teams, use.team] : [servers, server];
      if (!owners.has(name)) owners.set(name, {});
      if (use.used >= (owners.get(name)[use.resource]?.used ?? 0)) owners.get(name)[use.resource] = use;
    }
  }
  // Only a shard's owners add why samples were refused.
  const [refused] = reports.map(({ data }) => data?.samples_refused ?? '').sort((a, b) => b.length - a.length);
  return { servers, teams, refusals, refused };
}

const warned = owners => [...owners.values()].flatMap(Object.values).filter(use => use.level);
const advice = entry => h('a', { href: `runbook/${entry}` }, 'What to do');

// limitHeadlines has one for each kind of trouble that there is, for the page to rank among its others.
export function limitHeadlines({ servers, teams, refused }) {
  const all = [...warned(servers), ...warned(teams)];
  const of = (resource, level) => all.filter(use => use.resource === resource && use.level === level);
  const tell = (tone, title, uses) => uses.length > 0 && headline(tone, title, sentence(uses[0].warning), ' ', advice(uses[0].runbook));
  const stop = (uses, title) => tell('bad', `${title} on ${count(uses.length, 'server')}`, uses);
  const reached = all.filter(use => use.level === 'full');
  return {
    disks: stop(of('disk', 'full'), 'The disk is full') || stop(of('disk', 'failing'), 'The disk takes no writes'),
    refusing: stop(of('memory', 'full'), 'Memory is full') || (refused && headline('bad', 'Samples were refused in the last 2 minutes', refused, ' ', advice('VouchSamplesRefused'))),
    nearing: tell('warn', 'A team has reached a limit', reached) || tell('warn', all.length === 1 ? 'A limit is near' : `${all.length} limits are near`, all),
  };
}

function gauge(use, format) {
  if (!use?.limit) return use ? format(use.used) : h('span.muted', '–');
  const tone = tones[use.level] ?? 'good';
  return h('div.use', h(use.level ? `b.${tone}.tinted` : 'span', `${format(use.used)} of ${format(use.limit)}`), meter([[tone, Math.min(use.used, use.limit)]], use.limit));
}

function limitTable(title, about, heading, owners, columns, ...more) {
  return owners.size > 0 && card(title, about,
    table([[heading, ([name]) => name], ...columns.map(([column, resource, format]) => [column, ([, uses]) => gauge(uses[resource], format)]), ...more], [...owners]),
    warned(owners).map(use => notice(tones[use.level], use.runbook, [sentence(use.warning), ' ', advice(use.runbook)])));
}

export const limitTables = ({ servers, teams, refusals }) => [
  limitTable('Servers’ limits', 'A server refuses new series once its memory for them is full. Cores are the last minute’s.', 'Server', servers, serverColumns),
  limitTable('Teams’ limits', 'Rates and queries are those of the busiest server or gateway. Refused samples are counted since the servers started.', 'Team', teams, teamColumns,
    ['Refused samples', ([name]) => whole((refusals.get(name) ?? []).reduce((sum, n) => sum + n, 0))]),
];
