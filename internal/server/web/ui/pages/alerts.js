// Alerting rules, for which unknown is a state: what cannot be seen is neither firing nor well.
import { get, now } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { age, clock, count, duration, number, sentence, seriesName, unix, whole } from '../lib/format.js';
import { link } from '../lib/route.js';
import { badge, card, empty, field, headline, labelChips, live, notice, pager, pageSize, searchBox, stateTiles, table } from '../parts/widgets.js';

const states = {
  firing: { tone: 'bad', about: 'True for long enough' },
  unknown: { tone: 'unknown', about: 'Cannot be decided, so it neither fires nor resolves' },
  pending: { tone: 'warn', about: 'True, but not for long enough yet' },
  inactive: { tone: 'good', about: 'Known to be false' },
};

export const ruleBadge = state => badge(states[state].tone, state);

const mostCorrections = 10;

export function alertsPage(route, signal) {
  const { trouble, regions: [top, lists], refresh } = live({
    signal,
    regions: [h('div.stack'), h('div.stack')],
    load: signal => Promise.all([overviewOf(route, signal), get('alerts/corrections', {}, signal)]),
    render: ([overview, { data: { corrections } }]) => [
      [summary(overview, route.params), overview.builtin.map(builtin), stateTiles(route, states, overview.states)],
      [rules(overview, route, refresh), corrections.length > 0 && corrected(corrections)],
    ],
  });
  return [trouble, top, h('div.toolbar', field('Rule', searchBox(route, 'Part of a name', () => refresh()))), lists];
}

// overviewOf gives each rule, in `lacking`, those of its missing producers that are there, and lack only some samples.
async function overviewOf(route, signal) {
  const { data: overview } = await get('alerts/overview', { ...route.params, limit: pageSize }, signal);
  if (!overview.rules.some(r => r.missing)) return overview;
  const { data: { producers } } = await get('fleet/overview', { state: 'incomplete', limit: 500 }, signal);
  const isNamed = (r, { id }) => r.missing?.replace(/ and \d+ more$/, '').split(', ').includes(id);
  return { ...overview, rules: overview.rules.map(r => ({ ...r, lacking: producers.filter(p => isNamed(r, p)) })) };
}

function summary({ states: counts, builtin, behind }, { search }) {
  const { firing = 0, unknown = 0, pending = 0, inactive = 0 } = counts;
  const all = firing + unknown + pending + inactive;
  const rules = n => count(n, search ? 'matching rule' : 'rule');
  const undecided = unknown > 0 && `${rules(unknown)} cannot be decided`;
  if (firing) return headline('bad', `${rules(firing)} ${firing === 1 ? 'is' : 'are'} firing`, undecided && `Besides, ${undecided}.`);
  if (unknown) return headline('unknown', undecided, 'No rule is known to be firing, which is not to say that all is well.');
  if (builtin.length) return headline('bad', 'Vouch has an alert of its own');
  if (behind) return headline('warn', `${rules(behind)} ${behind === 1 ? 'is' : 'are'} behind`, 'Nothing was firing at the last steps that were decided. See who holds ', h('a', { href: link('fleet') }, 'the watermark'), ' back.');
  if (all) return headline('good', search ? 'No matching rule is firing' : 'Nothing is firing', 'Every rule was decided at its last step.');
  return headline('', search ? 'No rule matches' : 'There are no alerting rules');
}

const builtin = ({ labels: { alertname }, annotations }) =>
  notice('bad', `${alertname}: ${annotations.summary}`, annotations.description, h('a', { href: `runbook/${alertname}` }, 'What to do about it'));

function rules({ rules, rule_count: size }, route, refresh) {
  const { state, search } = route.params;
  const none = state || search ? empty('None', 'Choose another state, or clear the search.')
    : empty('Load a Prometheus rule file', h('code', 'vouch rules apply FILE'), ', or start the servers with ', h('code', '--rules'), '.');
  return h('div.stack.rules', size === 0 && h('section.card', none), rules.map(rule), pager(route, 'offset', size, refresh));
}

function rule(r) {
  return h('article.card', { key: `${r.group} ${r.name}` },
    h('div.actions', ruleBadge(r.state), h('h2', r.name),
      h('span.muted', [r.group, r.shadow && 'in the shadow: notifies nobody', r.duration && `for ${duration(r.duration)}`, r.alert_count && count(r.alert_count, 'alert')].filter(Boolean).join(' · '))),
    h('a.expr', { href: link('query', { expr: r.query.trim(), range: 900 }) }, h('code', r.query)),
    (r.cause || r.health === 'unknown') && h('p.unknown.tinted', whyUnknown(r)),
    r.alerts.length > 0 && alerts(r));
}

function whyUnknown(r) {
  if (r.cause === 'stalled') return ['Its steps are not being decided. See ', h('a', { href: link('cluster') }, 'the cluster'), '.'];
  if (!r.cause) return 'It has not been evaluated yet.';
  const since = `Since ${clock(unix(r.unknownSince))}`;
  if (r.cause === 'refused') return `${since} its query gets no answer. ${sentence(r.lastError ?? '')}`;
  const toFleet = (text, params) => h('a', { href: link('fleet', params) }, text);
  const failing = (r.lacking ?? []).filter(p => p.lacking === 'failing').map(p => p.id).join(', ');
  const because = failing ? ['the scrapes of ', toFleet(failing, { state: 'incomplete' }), ' fail', failing !== r.missing && `. It lacks ${r.missing}`]
    : ['samples of ', toFleet(r.missing ?? 'some producers'), ' are missing'];
  return [`${since} some of its groups are withheld, because `, because, '.'];
}

// A template may fill a runbook_url from labels, which any sender chooses. So only a web address is linked.
const runbook = url => /^https?:\/\//i.test(url) && h('a.runbook', { href: url, target: '_blank', rel: 'noreferrer' }, 'Runbook');

// texts leaves out Vouch's own annotations, which the rule's state and certificate show.
const texts = ({ summary, description, runbook_url, ...others }) => [
  [summary, description].map(text => text && h('p', text)),
  Object.entries(others).map(([name, text]) => !name.startsWith('vouch_') && h('p', h('span.muted', `${name}: `), text)),
];

function alerts(r) {
  const own = ({ alertname, ...labels }) => labels;
  const isUnknown = a => a.unknownSince || r.cause === 'stalled';
  return [
    table([
      ['State', a => (isUnknown(a) ? [ruleBadge('unknown'), h('span.muted', ` was ${a.state}`)] : ruleBadge(a.state))],
      ['Alert', a => [texts(a.annotations), labelChips(own(a.labels))], 'wide'],
      ['', a => runbook(a.annotations.runbook_url)],
      ['Value', a => (Number.isFinite(Number(a.value)) ? number(Number(a.value)) : a.value), 'number'],
      ['Since', a => `${age(now() - unix(a.unknownSince ?? a.activeAt))} ago`, 'number'],
    ], r.alerts),
    r.alert_count > r.alerts.length && h('a', { href: link('query', { expr: seriesName({ __name__: 'ALERTS', alertname: r.name }), view: 'table' }) },
      `and ${whole(r.alert_count - r.alerts.length)} more`),
  ];
}

function corrected(corrections) {
  return card('Corrections', 'Samples that came late show that these would have been decided otherwise. Nobody is paged for the past.',
    table([
      ['Rule', c => c.rule],
      ['Series', c => labelChips(c.series), 'wide'],
      ['Steps', c => `${clock(unix(c.from))} to ${clock(unix(c.to))}`],
      ['Was', c => c.was],
      ['Is', c => h('b', c.is)],
    ], corrections.slice(0, mostCorrections)),
    corrections.length > mostCorrections && h('p.muted', h('code', 'vouch rules corrections'), ` lists all ${whole(corrections.length)}.`));
}
