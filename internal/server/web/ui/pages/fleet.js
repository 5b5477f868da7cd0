// Who is late, absent or down. The server does the grouping and paging, so the fleet's size does not matter here.
import { get } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { age, clock, count, matcher, whole } from '../lib/format.js';
import { link } from '../lib/route.js';
import { badge, card, choices, empty, field, headline, labelChips, live, meter, pager, pageSize, searchBox, stateTiles, table } from '../parts/widgets.js';

const states = {
  live: { tone: 'good', about: 'On time' },
  late: { tone: 'warn', about: 'Answers wait for them' },
  incomplete: { tone: 'bad', about: 'Scrapes fail, or samples are refused' },
  absent: { tone: 'bad', about: 'Answers go on, and name them' },
  down: { tone: 'unknown', about: 'Long silent, no longer expected' },
  retired: { tone: '', about: 'Gone for good' },
};

export const producerBadge = (state, text = state) => badge(states[state].tone, text);

export function fleetPage(route, signal) {
  const grouping = h('select', { name: 'by', onchange: ({ target }) => (location.hash = route.with({ by: target.value, group_offset: 0 })) });
  const groupBy = names => patch(grouping, choices([['', 'Nothing'], ...names.map(name => [name, name])], route.params.by ?? ''));
  groupBy(route.params.by ? [route.params.by] : []);
  const { trouble, regions: [top, lists], refresh } = live({
    signal,
    regions: [h('div.stack'), h('div.stack')],
    load: signal => get('fleet/overview', { ...route.params, limit: pageSize }, signal),
    render({ data: fleet }) {
      groupBy(fleet.labels);
      return [
        [summary(fleet, route.params), stateTiles(route, states, fleet.states)],
        [route.params.by && fleet.group_count > 0 && groups(fleet, route, refresh), producers(fleet, route, refresh)],
      ];
    },
  });
  const { match } = route.params;
  const targets = failingTargets(route, signal);
  const search = () => [refresh, targets.refresh].forEach(again => again());
  const toolbar = h('div.toolbar', field('Group by', grouping), field('Name', searchBox(route, 'Part of a name', search)),
    match && h('a.button', { href: route.with({ match: '', offset: 0, group_offset: 0 }), title: 'Remove this filter' }, h('code', match), ' ×'));
  return [trouble, top, toolbar, targets.trouble, targets.regions, lists];
}

// A producer may have several targets, and each has an error of its own.
function failingTargets(route, signal) {
  const { trouble, regions, refresh } = live({
    signal,
    every: 10,
    load: signal => get('targets', { health: 'down', match: route.params.match, search: route.params.search, offset: route.params.target_offset, limit: pageSize }, signal),
    render: ({ data: { activeTargets: targets, activeTargetCount: size } }) => [size > 0 && h('section.card.targets',
      h('h2', badge('bad', `${count(size, 'target')} ${size === 1 ? 'is' : 'are'} down`)),
      table([
        ['Target', t => labelChips(t.labels)],
        ['Last error', t => [t.lastError, t.scrapeUrl && !t.lastError.includes(t.scrapeUrl) && h('p.muted', t.scrapeUrl)], 'wide'],
      ], targets),
      pager(route, 'target_offset', size, refresh))],
  });
  patch(trouble); // Mostly there is nothing to wait for.
  return { trouble, regions, refresh };
}

const total = counts => counts.live + counts.late + counts.incomplete + counts.absent + counts.down;

function summary({ states: counts, watermark, laggards, now }, { match, search }) {
  const all = total(counts);
  const these = count(all, match || search ? 'matching producer' : 'producer');
  const missing = counts.incomplete + counts.absent + counts.down;
  if (all === 0) return headline('', match || search ? 'No producer matches' : 'No producer is reporting');
  const title = missing ? `${whole(missing)} of ${these} ${missing === 1 ? 'is' : 'are'} missing${counts.incomplete ? ' samples' : ''}`
    : counts.late ? `${whole(counts.late)} of ${these} ${counts.late === 1 ? 'is' : 'are'} late`
      : `${all === 1 ? `${these} is` : `All ${these} are`} on time`;
  const names = laggards.map((p, i) => [i > 0 && ', ', h('b', p.id)]);
  return headline(missing ? 'bad' : counts.late ? 'warn' : 'good', title,
    watermark ? [`The watermark is ${clock(watermark)}, ${age(now - watermark)} ago. `,
      counts.late ? ['It is held back by ', names, counts.late > laggards.length && ` and ${whole(counts.late - laggards.length)} more`, '.'] : 'Nobody holds it back.']
      : 'There is nobody left to wait for.');
}

function groups({ groups, group_count: size, now }, route, refresh) {
  const { by, match } = route.params;
  const within = value => `{${[match?.slice(1, -1), matcher(by, value)].filter(Boolean).join(', ')}}`;
  const counted = state => [state, g => (g.states[state] ? h(`b.${states[state].tone}.tinted`, whole(g.states[state])) : h('span.muted', '–')), 'number'];
  return card(`By ${by}`, null, table([
    ['Group', ({ value = '' }) => h('a', { href: route.with({ match: within(value), by: '', offset: 0, group_offset: 0 }) }, value || '(none)'), 'name'],
    ['live', g => whole(g.states.live), 'number'], counted('late'), counted('incomplete'), counted('absent'), counted('down'),
    ['Watermark', g => (g.watermark ? `${age(now - g.watermark)} ago` : h('span.muted', 'none')), 'number'],
    ['', g => meter(['live', 'late', 'incomplete', 'absent', 'down'].map(state => [states[state].tone, g.states[state]]), total(g.states)), 'wide'],
  ], groups), pager(route, 'group_offset', size, refresh));
}

function producers({ producers, producer_count: size, labels, now }, route, refresh) {
  const { state } = route.params;
  if (!labels.length && !size) {
    return h('section.card', empty('Nothing has been sent yet', 'Start ', h('code', 'vouch collector'), ' on a host, or point remote write or OTLP at a gateway.'));
  }
  const ago = t => (t ? h('span', { title: clock(t) }, `${age(now - t)} ago`) : h('span.muted', 'never'));
  const others = p => Object.fromEntries(Object.entries(p.labels).filter(([name, value]) => value !== p.id && name !== '__name__'));
  const history = p => {
    const name = Object.keys(p.labels).find(name => p.labels[name] === p.id);
    return name && link('query', { expr: `vouch_producer_up{${matcher(name, p.id)}}`, range: 900 });
  };
  return card(state ? `Producers that are ${state}` : 'Producers', null,
    size === 0 ? empty('None', 'Choose another state, or clear the filters.') : table([
      ['Name', p => h('a', { href: history(p) }, p.id || '(unnamed)'), 'name'],
      ['State', p => producerBadge(p.state, p.lacking)],
      ['Labels', p => [labelChips(others(p)), p.lacking_metrics && h('p.muted', `It lacks series such as ${p.lacking_metrics.join(', ')}.`)], 'wide'],
      ['Complete to', p => ago(p.seal), 'number'],
      ['Last sample', p => ago(p.through), 'number'],
      ['Series', p => whole(p.series), 'number'],
    ], producers),
    pager(route, 'offset', size, refresh));
}
