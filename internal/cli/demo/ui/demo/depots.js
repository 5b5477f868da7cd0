// Cutting depots off, and saying what Vouch makes of it. All that is said comes from the cluster's API.
import { get, request } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { count, sentence } from '../lib/format.js';
import { poll } from '../lib/poll.js';
import { link } from '../lib/route.js';
import { ruleBadge } from '../pages/alerts.js';
import { producerBadge } from '../pages/fleet.js';
import { card, headline, notice } from '../parts/widgets.js';

const listOf = names => new Intl.ListFormat('en-GB').format(names);

// onHosts hears of the hosts that are running. isRefused tells whether some panel is, and retell is to be called when that changes.
export function depotControls(signal, onHosts, isRefused) {
  const [top, list, failure, rules] = [h('div'), h('div.depots'), h('div', { role: 'status' }), h('div.states')];
  let depots;
  const retell = () => depots && patch(top, story(depots, isRefused()));
  const refresh = poll({
    signal,
    every: 1,
    load: signal => Promise.all([request('GET', 'demo/hosts', {}, signal), get('fleet/overview', { by: 'depot' }, signal), get('alerts/overview', {}, signal)]),
    show([{ data: hosts }, { data: fleet }, { data: alerts }]) {
      depots = fleet.groups.filter(group => group.value).sort((a, b) => a.value.localeCompare(b.value)).map(({ value: name, states }) => {
        const running = hosts.filter(host => host.depot === name);
        const stopped = fleet.producers.filter(p => p.labels.depot === name && p.state !== 'retired' && !hosts.some(host => host.name === p.id)).map(p => p.id);
        return { name, states, running: running.length, cut: running.some(host => host.cut), stopped };
      });
      retell();
      patch(list, depots.map(depot => row(depot, toggle)));
      patch(rules, alerts.rules.slice(0, 6).map(rule => h('div.row', h('a', { href: link('alerts', { search: rule.name }) }, rule.name), ruleBadge(rule.state))));
      onHosts(hosts);
    },
    fail(error) {
      depots = undefined;
      patch(top, headline('bad', 'Cannot tell how the fleet is', sentence(error.message)));
      patch(list);
      patch(rules);
    },
  });

  async function toggle({ name, cut }) {
    patch(failure, await request('POST', cut ? 'demo/mend' : 'demo/cut', { depot: name }, signal).then(() => null, error => notice('bad', 'That did not work', sentence(error.message))));
    refresh();
  }

  return {
    headline: top,
    retell,
    element: card('Cut off a depot', 'Its hosts run on, but cannot reach Vouch.', list, failure),
    alerts: card('Alerts', null, rules),
  };
}

function row(depot, toggle) {
  const { name, states, running, cut } = depot;
  const state = ['absent', 'down', 'late', 'live'].find(state => states[state] > 0);
  return state && h('div.row', { key: name },
    h('span', name), producerBadge(state, `${states[state]} ${state}`),
    h(`button.${cut ? 'primary' : ''}`, { disabled: !running, 'aria-label': `${cut ? 'Reconnect' : 'Cut off'} ${name}`, onclick: () => toggle(depot) }, cut ? 'Reconnect' : 'Cut off'));
}

function story(depots, refused) {
  const missing = depot => depot.states.absent + depot.states.down;
  const named = test => listOf(depots.filter(test).map(depot => depot.name));
  const waiting = named(depot => depot.states.late > 0 || (depot.cut && depot.states.live > 0));
  const dark = named(depot => depot.cut && missing(depot) > 0);
  const others = named(depot => !depot.cut && missing(depot) > 0);
  const live = depots.reduce((sum, depot) => sum + depot.states.live, 0);
  if (waiting) return headline('warn', `Vouch is waiting for ${waiting}`, 'The graphs stop at the watermark instead of dipping. In a few seconds, the silent hosts will be declared absent.');
  if (dark) return headline('bad', `Vouch goes on without ${dark}, and says so`, 'Totals that would be wrong are withheld, and rules on them are unknown. Reconnect, and the gaps fill from what the hosts have kept.');
  const stopped = depots.filter(depot => missing(depot) > 0).flatMap(depot => depot.stopped);
  if (stopped.length) return headline('bad', `${listOf(stopped)} ${stopped.length === 1 ? 'has' : 'have'} stopped`, 'Answers go on, and say who is missing. A host takes no samples while it is stopped, so this gap will stay.');
  if (others) return headline('warn', `Hosts of ${others} are absent`, 'Once they have sent what they kept meanwhile, the gaps fill.');
  if (!live) return headline('', 'Tallowmere Logistics is starting', 'Its simulated hosts report every five seconds.');
  if (refused) return headline('bad', 'Vouch refuses to answer', 'Each panel says why.');
  return headline('good', `Tallowmere Logistics: ${count(live, 'host')} reporting`, 'The hosts are simulated, and all else is real. Break something, and see what Vouch does. A title opens its graph with the certificate.');
}
