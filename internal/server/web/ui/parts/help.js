// What the metrics in a query mean, as their exporters have described them.
import { get } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { loadWords, scan } from './promql.js';

const mostMetrics = 5;

// metricHelp leaves out a metric whose description cannot be had.
export async function metricHelp(exprs, signal) {
  await loadWords();
  const names = new Set(exprs.flatMap(scan).filter(token => token.kind === 'metric').map(token => token.text));
  return Promise.all([...names].slice(0, mostMetrics).map(async name => {
    for (const family of new Set([name, name.replace(/_(bucket|sum|count|total)$/, '')])) {
      const [about] = await get('metadata', { metric: family }, signal).then(({ data }) => data[family] ?? [], () => []);
      if (about?.help) return h('p.muted', h('code', name), ` (${about.type}) ${about.help}`);
    }
  }));
}
