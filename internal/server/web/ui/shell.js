// The frame around every page: the navigation, the route, and signing in.
import { hasToken, onDenied, setToken } from './lib/api.js';
import { h, patch } from './lib/dom.js';
import { timeZone } from './lib/format.js';
import { currentRoute, link } from './lib/route.js';
import { alertsPage } from './pages/alerts.js';
import { clusterPage } from './pages/cluster.js';
import { fleetPage } from './pages/fleet.js';
import { planPage } from './pages/plan.js';
import { queryPage } from './pages/query.js';
import { seriesPage } from './pages/series.js';
import { signInPage } from './pages/signin.js';

// A page is a function of its route and of a signal that says when it is left. It returns its elements.
export const pages = {
  query: { title: 'Query', open: queryPage },
  fleet: { title: 'Fleet', open: fleetPage },
  series: { title: 'Series', open: seriesPage },
  alerts: { title: 'Alerts', open: alertsPage },
  plan: { title: 'Plan', open: planPage },
  cluster: { title: 'Cluster', open: clusterPage },
};

// start shows the page that the address names, or else the first, and follows the address from then on.
export function start(pages) {
  let visit = new AbortController();

  function show(name, title, open) {
    visit.abort();
    visit = new AbortController();
    const focused = document.activeElement?.name; // A control that changes the address is made anew.
    document.title = `${title} · Vouch`;
    patch(document.querySelector('header'), navigation(pages, name, () => signIn('')));
    document.querySelector('main').replaceChildren(h(`div.page.${name}`, open(visit.signal)));
    ((focused && document.getElementsByName(focused)[0]) || document.querySelector('[autofocus]'))?.focus();
  }

  function follow() {
    const route = currentRoute(Object.keys(pages));
    show(route.page, pages[route.page].title, signal => pages[route.page].open(route, signal));
  }

  function signIn(token, remember) {
    setToken(token, remember);
    follow();
  }

  onDenied(why => show('signin', 'Sign in', () => signInPage(hasToken() && why, signIn)));
  addEventListener('hashchange', follow);
  follow();
}

function navigation(pages, current, signOut) {
  return [
    h('a.brand', { href: '#/' }, h('img', { src: 'ui/icon.svg', alt: '' }), 'Vouch'),
    h('nav', Object.entries(pages).map(([name, page]) =>
      h('a', { href: link(name), 'aria-current': name === current && 'page' }, page.title))),
    h('span.zone', `Times are in ${timeZone}`),
    hasToken() && current !== 'signin' && h('button.quiet', { onclick: signOut }, 'Sign out'),
  ];
}
