// The servers and their shards, each by its own account.
import { get } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { bytes, count, number, sentence, whole } from '../lib/format.js';
import { badge, card, headline, live, meter, table } from '../parts/widgets.js';

const tones = { ready: 'good', serving: 'good', unreachable: 'bad', failed: 'bad', stopped: 'bad' };
const stateBadge = state => badge(tones[state] ?? 'warn', state);
const nothing = () => h('span.muted', '–');
const sum = values => values.reduce((a, b) => a + b, 0);

export function clusterPage(route, signal) {
  const { trouble, regions } = live({
    signal,
    load: signal => Promise.all([get('status/cluster', {}, signal), get('status/servers', {}, signal)]),
    render([{ data: cluster }, { data: reports }]) {
      const servers = cluster.servers.map(server => describe(server, reports.find(report => report.server === server.name)));
      const shards = Array.from({ length: cluster.shards }, (_, index) => describeShard(index, servers));
      return [[summary(cluster, servers, shards), serverTable(servers, shards, cluster.self), budgets(servers), shardTable(shards, servers)]];
    },
  });
  return [trouble, regions];
}

function describe({ name, url }, { data, error } = {}) {
  const state = data?.servers.find(server => server.name === name)?.state ?? 'unreachable';
  return { name, url, state, error, shards: data?.store?.shards ?? [], streams: data?.log?.streams ?? [], exact: data?.exact };
}

// describeShard finds each server's copy, and how many of the log's records it has yet to apply.
function describeShard(index, servers) {
  const streamOf = server => server.streams.find(stream => stream.name === `shard-${index}`);
  const copies = new Map();
  for (const server of servers) {
    const copy = server.shards.find(copy => copy.shard === index);
    // Servers answer at slightly different moments, so one that serves is judged by what it has itself heard of.
    const judges = copy?.state === 'serving' ? [server] : servers;
    if (copy) copies.set(server.name, { ...copy, lag: Math.max(0, ...judges.map(judge => (streamOf(judge)?.committed ?? 0) - copy.position)) });
  }
  return { index, copies, leader: servers.find(server => streamOf(server)?.leading)?.name, serving: [...copies.values()].filter(copy => copy.state === 'serving').length };
}

function summary({ copies }, servers, shards) {
  const unready = servers.filter(server => server.state !== 'ready');
  const unserved = shards.filter(shard => shard.serving === 0).length;
  const who = unready.map(server => `${server.name} is ${server.state}. `);
  if (unserved) return headline('bad', `${whole(unserved)} of ${count(shards.length, 'shard')} cannot be read`, who, 'Queries are refused, and collectors keep their samples until this is over.');
  if (unready.length) return headline('warn', `${whole(unready.length)} of ${count(servers.length, 'server')} ${unready.length === 1 ? 'is' : 'are'} not ready`, who, 'Every shard is still served.');
  return headline('good', servers.length === 1 ? 'The server is ready' : `All ${servers.length} servers are ready`,
    copies === 1 ? 'It keeps one copy: losing its disk loses the data.' : `The log keeps ${copies} copies of every saved sample.`);
}

function serverTable(servers, shards, self) {
  const known = cell => server => (server.shards.length ? cell(server) : nothing());
  return card('Servers', null, table([
    ['Name', s => [h('a', { href: `${s.url}/#/cluster` }, s.name), s.name === self && h('span.muted', ' (this one)')]],
    ['State', s => [stateBadge(s.state), s.error && h('span.muted', ` ${sentence(s.error)}`)], 'wide'],
    ['Shards served', known(s => `${s.shards.filter(copy => copy.state === 'serving').length} of ${s.shards.length}`), 'number'],
    ['Lag', known(s => count(sum(shards.map(shard => shard.copies.get(s.name)?.lag ?? 0)), 'record')), 'number'],
    ['Writes queued', known(s => bytes(sum(s.shards.map(copy => copy.queued_bytes)))), 'number'],
    ['Series', known(s => whole(sum(s.shards.map(copy => copy.series)))), 'number'],
    ['Log', known(s => bytes(sum(s.streams.map(stream => stream.bytes)))), 'number'],
  ], servers));
}

function budgets(servers) {
  const gauge = (used, limit) => h('span.actions', meter([[used < limit ? 'good' : 'warn', used]], limit), `${number(used, 3)} of ${number(limit, 3)}`);
  return card('The exact budget', 'Queries on raw samples get only this much, so that they cannot slow ingest or summaries. The rest wait, and are then refused.', table([
    ['Server', s => s.name],
    ['Running', s => gauge(s.exact.running, s.exact.slots)],
    ['Samples of costly queries', s => gauge(s.exact.samples, s.exact.sample_limit)],
    ['Waiting', s => (s.exact.waiting ? badge('warn', whole(s.exact.waiting)) : '0'), 'number'],
  ], servers.filter(server => server.exact)));
}

function shardTable(shards, servers) {
  const cell = server => ({ copies, leader }) => {
    const copy = copies.get(server.name);
    if (!copy) return server.state === 'unreachable' ? h('span.muted', 'unknown') : nothing();
    const notes = [leader === server.name && 'leads the log', copy.lag > 0 && `${whole(copy.lag)} behind`, copy.error];
    return [stateBadge(copy.state), h('span.muted', ` ${notes.filter(Boolean).join(', ')}`)];
  };
  return card('Shards', null, table([
    ['Shard', shard => shard.index],
    ...servers.map(server => [server.name, cell(server), 'even']),
    ['Series', shard => whole(Math.max(0, ...[...shard.copies.values()].map(copy => copy.series))), 'number'],
  ], shards));
}
