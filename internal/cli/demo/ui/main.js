// In place of the page's own main.js, this adds the dashboard and opens onto it.
import { dashboardPage } from './demo/dashboard.js';
import { h } from './lib/dom.js';
import { pages, start } from './shell.js';

document.head.append(h('link', { rel: 'stylesheet', href: 'ui/demo/dashboard.css' }));
start({ demo: { title: 'Tallowmere', open: dashboardPage }, ...pages });
