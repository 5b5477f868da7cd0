// The small pieces that pages share. A tone is good, warn, bad, unknown, or '' for none.
import { now } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { clock, sentence, whole } from '../lib/format.js';
import { poll } from '../lib/poll.js';

export const pageSize = 25;

export const badge = (tone, text) => h(`span.badge.${tone}`, text);

export const notice = (tone, title, ...body) =>
  h(`div.notice.${tone}`, { role: tone === 'bad' && 'alert' }, h('strong', title), body.filter(Boolean).map(part => h('p', part)));

export const empty = (title, ...advice) => h('div.empty', h('strong', title), h('p', advice));

export const card = (title, about, ...body) => h('section.card', h('h2', title), about && h('p.about', about), body);

// headline is the one sentence that a page has to say.
export const headline = (tone, title, ...detail) => h(`div.headline.${tone}`, h('h1', title), h('p', detail));

// tile shows a figure. One with a link filters the page, and is `chosen` while it does.
export const tile = ({ label, value, about, tone = '', href, chosen }) =>
  h(`${href ? 'a' : 'div'}.tile.${tone}`, { href, 'aria-current': chosen && 'true' },
    h('span', label), h('b', typeof value === 'number' ? whole(value) : value), h('small', about));

// stateTiles counts each of the states, which map a name to its tone and meaning, and filters by them.
export const stateTiles = (route, states, counts) =>
  h('div.tiles', Object.entries(states).map(([name, { tone, about }]) => {
    const chosen = route.params.state === name;
    const value = counts[name] ?? 0;
    return tile({ label: name, value, about, tone: value ? tone : '', chosen, href: route.with({ state: !chosen && name, offset: 0 }) });
  }));

export const labelChips = labels =>
  h('span.chips', Object.entries(labels).map(([name, value]) => h('span.chip', h('i', `${name} `), value)));

// table takes columns of [heading, a function from a row to its cell, the cells' class].
export const table = (columns, rows) =>
  h('div.scroll', h('table',
    h('thead', h('tr', columns.map(([heading, , kind = '']) => h(`th.${kind}`, heading)))),
    h('tbody', rows.map(row => h('tr', columns.map(([, cell, kind = '']) => h(`td.${kind}`, cell(row))))))));

// meter shows parts of [tone, size] within a whole.
export const meter = (parts, total) =>
  h('span.meter', parts.map(([tone, size]) => size > 0 && h(`span.${tone}`, { style: `width: ${(100 * size) / total}%` })));

// pager moves the route's parameter through a list that the server sends a page at a time.
export function pager(route, parameter, total, refresh) {
  const offset = Number(route.params[parameter] ?? 0);
  const step = (label, to, possible) => h('button', {
    disabled: !possible,
    onclick() {
      route.amend({ [parameter]: Math.max(to, 0) });
      refresh();
    },
  }, label);
  return (total > pageSize || offset > 0) && h('div.pager',
    h('span', `${whole(Math.min(offset + 1, total))} to ${whole(Math.min(offset + pageSize, total))} of ${whole(total)}`),
    step('Previous', offset - pageSize, offset > 0),
    step('Next', offset + pageSize, offset + pageSize < total));
}

export const field = (label, control) => h('label.field', h('span', label), control);

// choices are the options of a select, from pairs of a value and its text.
export const choices = (pairs, chosen) => pairs.map(([value, text]) => h('option', { value, selected: value === chosen }, text));

export const searchBox = (route, placeholder, refresh) => h('input', {
  type: 'search', placeholder, 'aria-label': placeholder, value: route.params.search,
  oninput({ target }) {
    route.amend({ search: target.value.trim(), offset: 0, group_offset: 0, target_offset: 0 });
    refresh();
  },
});

// live keeps regions of a page up to date: render returns the content of each. When loading fails, they
// fade under a notice that says how old they are, so that nothing stale passes for current.
export function live({ signal, every, load, render, regions = [h('div.stack')] }) {
  const trouble = h('div.trouble', h('p.muted', 'Loading…'));
  let loadedAt;
  const refresh = poll({
    signal, every, load,
    show(data) {
      loadedAt = now();
      patch(trouble);
      render(data).forEach((content, i) => patch(regions[i], content));
      regions.forEach(region => region.classList.remove('stale'));
    },
    fail(error) {
      patch(trouble, notice('bad', loadedAt ? `Not updated since ${clock(loadedAt)}` : 'Cannot load this page', sentence(error.message), 'Still trying.'));
      regions.forEach(region => region.classList.add('stale'));
    },
  });
  return { trouble, regions, refresh };
}
