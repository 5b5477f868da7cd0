// The servers and their shards, each by its own account.
import { get } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { bytes, count, number, percent, sentence, whole } from '../lib/format.js';
import { limitHeadlines, limitsOf, limitTables } from '../parts/limits.js';
import { queryLog } from '../parts/querylog.js';
import { badge, card, headline, live, meter, table } from '../parts/widgets.js';

const tones = { ready: 'good', serving: 'good', unreachable: 'bad', failed: 'bad', stopped: 'bad', 'disk full': 'bad', 'disk failing': 'bad' };
const toneOf = state => tones[state] ?? 'warn';
const nothing = () => h('span.muted', '–');
const records = lag => (Number.isNaN(lag) ? h('span.muted', 'unknown') : count(lag, 'record'));
const sum = values => values.reduce((a, b) => a + b, 0);

export function clusterPage(route, signal) {
  const { trouble, regions } = live({
    signal,
    load: signal => Promise.all([get('status/cluster', {}, signal), get('status/servers', {}, signal)]),
    render([{ data: cluster }, { data: reports }]) {
      const servers = cluster.servers.map(server => describeServer(server, reports, cluster.placement));
      const shards = Array.from({ length: cluster.shards }, (_, index) => describeShard(index, servers));
      const limits = limitsOf(reports);
      return [[
        summary(cluster, servers, shards, limits), serverTable(servers, shards, cluster.self), ...limitTables(limits),
        cluster.placement?.moves.length > 0 && moves(cluster.placement), budgets(servers), shardTable(shards),
      ]];
    },
  });
  return [trouble, regions, queryLog(signal)];
}

function describeServer(server, reports, placement) {
  const { data, error } = reports.find(report => report.server === server.name) ?? {};
  return {
    ...server, error, exact: data?.exact, refusals: data?.refused_lately ?? {}, lacksArchives: data?.archive_files_missing > 0,
    state: data?.servers.find(({ name }) => name === server.name)?.state ?? 'unreachable',
    place: placement?.servers.find(({ name }) => name === server.name),
    replicas: data?.store?.shards.filter(copy => copy.state !== 'mirrored') ?? [],
    streams: data?.log?.streams ?? [],
  };
}

// describeShard lists the replicas that should be there, and how many of the log's records each has yet to
// apply. That is NaN if nobody who is in touch with the log can say.
function describeShard(index, servers) {
  const name = `shard-${index}`;
  const streamOf = server => server.streams.find(stream => stream.name === name);
  const copyAt = server => server.replicas.find(copy => copy.shard === index);
  const serving = servers.filter(server => copyAt(server)?.state === 'serving');
  const replicas = servers.flatMap(server => {
    const copy = copyAt(server);
    if (server.place ? !server.place.streams.includes(name) && copy?.state !== 'serving' : !copy) return [];
    if (!copy) return { server: server.name, state: server.state === 'ready' ? 'arriving' : server.state, lag: 0, series: 0 };
    // Servers answer at slightly different moments, so one that serves is judged by what it has itself heard of.
    const judges = copy.state === 'serving' ? [server] : serving;
    const lag = judges.length ? Math.max(0, ...judges.map(judge => streamOf(judge)?.committed - copy.position)) : NaN;
    return { ...copy, server: server.name, lag };
  });
  return { index, replicas, leader: servers.find(server => streamOf(server)?.leading)?.name };
}

function summary({ replicas, placement, self, outages }, servers, shards, limits) {
  if (outages) {
    const advice = ({ logs, missing, needed, recovered }) => `For ${logs.join(', ')}: bring back ${recovered ? 'or replace ' : ''}${needed} of ${missing.join(', ')}. `;
    return headline('bad', 'A majority is lost', outages.map(advice), `If they are running, mend the network to ${self}. `, h('a', { href: 'runbook/unavailable' }, 'If their disks are gone'));
  }
  const { disks, refusing, nearing } = limitHeadlines(limits);
  if (disks) return disks;
  const unready = servers.filter(server => server.state !== 'ready');
  const unserved = shards.filter(shard => !shard.replicas.some(copy => copy.state === 'serving')).length;
  const who = unready.map(server => `${server.name} is ${server.state}. `);
  if (unserved) return headline('bad', `${whole(unserved)} of ${count(shards.length, 'shard')} cannot be read`, who, `If ${self} is the one that is cut off, the others may be well. Collectors keep what they cannot send.`);
  const damaged = shards.filter(shard => shard.replicas.some(copy => copy.lost)).length;
  if (damaged) return headline('bad', `Samples of ${count(damaged, 'shard')} are lost`, who, 'They are damaged on every replica. ', h('a', { href: 'runbook/VouchDataLost' }, 'What to do'));
  if (refusing) return refusing;
  if (unready.length) return headline('warn', `${whole(unready.length)} of ${count(servers.length, 'server')} ${unready.length === 1 ? 'is' : 'are'} not ready`, who, 'Every shard is still served.');
  if (servers.some(server => server.lacksArchives)) return headline('bad', 'Files of archives are lost', h('a', { href: 'runbook/VouchArchiveFailing' }, 'What to do'));
  if (placement?.unsettled) return headline('warn', 'The cluster is settling', `Every shard is served, but ${placement.unsettled}.`);
  const reasons = new Set(servers.flatMap(server => Object.keys(server.refusals)));
  if (reasons.size) {
    return headline('warn', 'Queries were refused in the last minute', 'Every server is ready. They were refused as ',
      [...reasons].map((reason, i) => [i > 0 && ', ', reason === 'timeout' ? reason : h('a', { href: `runbook/${reason}` }, reason)]), ', and ', h('code', 'vouch queries'), ' lists them.');
  }
  if (nearing) return nearing;
  return headline('good', servers.length === 1 ? 'The server is ready' : `All ${servers.length} servers are ready`,
    replicas === 1 ? 'It keeps one replica: losing its disk loses the data.' : `The log keeps ${replicas} replicas of every saved sample.`);
}

function serverTable(servers, shards, self) {
  const known = cell => server => (server.exact ? cell(server) : nothing());
  const held = server => shards.flatMap(shard => shard.replicas).filter(copy => copy.server === server.name);
  return card('Servers', null, table([
    ['Name', s => [h('a', { href: `${s.url}/#/cluster` }, s.name), s.name === self && h('span.muted', ' (this one)')]],
    ['State', s => h('span', { title: s.error }, badge(toneOf(s.state), s.state), s.joining && ' joining', s.leaving && ' leaving')],
    ['Safe to stop', s => (!s.place || s.state === 'unreachable' ? nothing() : s.place.safe_to_stop ? 'Yes' : [h('b.warn.tinted', 'No'), `: ${s.place.risk}`]), 'wide'],
    ['Shards served', known(s => `${held(s).filter(copy => copy.state === 'serving').length} of ${held(s).length}`), 'number'],
    ['Lag', known(s => records(sum(held(s).map(copy => copy.lag)))), 'number'],
    ['Writes queued', known(s => bytes(sum(s.replicas.map(copy => copy.queued_bytes)))), 'number'],
    ['Series', known(s => whole(sum(s.replicas.map(copy => copy.series)))), 'number'],
    ['Log', known(s => bytes(sum(s.streams.map(stream => stream.bytes)))), 'number'],
  ], servers));
}

const moves = placement => card('Replicas on the move', `${count(placement.moves_due, 'move')} to go, these included.`, table([
  ['Stream', move => move.stream],
  ['From', move => move.from || nothing()],
  ['To', move => move.to],
  ['Log', move => h('span.actions', meter([['good', move.log]], 1), percent(move.log))],
  ['Store', move => (move.store_ready ? badge('good', 'ready') : badge('warn', 'filling'))],
], placement.moves));

function budgets(servers) {
  const gauge = (used, limit) => h('span.actions', meter([[used < limit ? 'good' : 'warn', used]], limit), `${number(used, 3)} of ${number(limit, 3)}`);
  return card('The exact budget', 'Queries on raw samples get only this much, to leave room for ingest and summaries. The rest wait, and are then refused.', table([
    ['Server', s => s.name],
    ['Running', s => gauge(s.exact.running, s.exact.slots)],
    ['Samples of costly queries', s => gauge(s.exact.samples, s.exact.sample_limit)],
    ['Waiting', s => (s.exact.waiting ? badge('warn', whole(s.exact.waiting)) : '0'), 'number'],
  ], servers.filter(server => server.exact)));
}

function shardTable(shards) {
  const copyBadge = ({ server, state }) => badge(toneOf(state), state === 'serving' ? server : `${server}: ${state}`);
  const most = (shard, field) => Math.max(0, ...shard.replicas.map(copy => copy[field]));
  return card('Shards', null, table([
    ['Shard', shard => shard.index],
    ['Replicas', ({ replicas }) => [
      h('span.chips', replicas.map(copyBadge)),
      replicas.map(copy => copy.error && h('p.muted', `${copy.server}: ${sentence(copy.error)}`)),
    ], 'wide'],
    ['Log led by', shard => shard.leader ?? h('b.bad.tinted', 'nobody')],
    ['Worst lag', shard => records(most(shard, 'lag')), 'number'],
    ['Series', shard => whole(most(shard, 'series')), 'number'],
  ], shards));
}
