// A certificate in plain words.
import { h } from '../lib/dom.js';
import { clock, count, duration, percent, sentence, seriesName, whole } from '../lib/format.js';
import { link } from '../lib/route.js';

const mostNamed = 6;

export const refusals = {
  stale: 'The data is too old',
  incomplete: 'Too much is missing',
  accuracy: 'Not accurate enough',
  unplanned: 'Summaries do not cover this',
  cut_expired: 'That cut has expired',
  unavailable: 'The cluster cannot answer now',
  overloaded: 'Too much exact work',
};

// whyExact leaves off the advice to ask for an exact answer, since that is what was given.
export const whyExact = detail => sentence(detail.replace(/; use source=auto.*/, '').replace(/PUT \/api\/v1\/plan\/sets\/<name>/, 'vouch plan apply'));

// verdict sums a certificate up in a tone and a few words. An answer is `qualified` if the server has
// warned of something that its certificate does not cover, such as the end of the retention.
export function verdict({ refused, certified, withheld_count: withheld, producers }, qualified) {
  if (refused) return ['bad', 'Refused'];
  if (certified === false) return ['bad', 'Not certified'];
  if (withheld) return ['warn', `${count(withheld, 'group')} withheld`];
  if (producers.absent_count) return ['warn', `${count(producers.absent_count, 'producer')} missing`];
  return qualified ? ['warn', 'See the warning'] : ['good', 'Complete'];
}

// certificateFacts explains a certificate for a query up to the time `asked`. A graph's last step may be well before that.
export function certificateFacts(c, asked, lastStep) {
  const fact = (name, ...body) => [h('dt', name), h('dd', body)];
  return [
    h('dl',
      c.source && fact('Source', source(c)),
      c.certified === false && c.source && fact('Freshness', `Unconfirmed. It is what this server had up to ${clock(c.watermark)}.`),
      c.cut && fact('Freshness', freshness(c, lastStep ?? asked), lastStep <= c.watermark && [' The last step is at ', h('b', clock(lastStep)), '.']),
      c.cut && fact('Producers', producers(c.producers)),
      c.withheld_count > 0 && fact('Withheld', withheld(c)),
      c.source && fact('Accuracy', accuracy(c.error))),
    c.checks.length > 0 && h('details', h('summary', 'Checks and cut'),
      h('ul.plain', c.checks.map(check => h(`li.${check.ok ? 'passed' : 'failed'}`, check.name, check.detail && h('span.muted', `: ${check.detail}`)))),
      c.cut && h('p.muted', `Plan ${c.plan}, cut `, h('code', c.cut))),
  ];
}

function source(c) {
  if (c.certified === false) return c.source === 'summary' ? 'Summaries.' : 'Raw samples.';
  if (!c.cut) return 'The query reads no series.';
  if (c.source === 'summary') return 'Summaries. They passed every check.';
  const failed = c.checks.find(check => !check.ok);
  const from = c.source === 'exact' ? 'Raw samples' : 'Partly summaries and partly raw samples';
  return failed ? [`${from}, since summaries could not answer.`, h('p.muted', whyExact(failed.detail))] : `${from}, as asked.`;
}

function freshness({ watermark }, asked) {
  if (watermark <= 0) return 'Nothing is complete yet.';
  if (watermark >= asked) return 'Complete for all of the time asked about.';
  return ['Complete up to ', h('b', clock(watermark)), `, ${duration(Math.ceil(asked - watermark))} short of the time asked about. Nothing later is shown.`];
}

// A producer in one of these states is still waited for, so it is also among the required.
const past = { gap: 'lost some samples', failing: 'had scrapes that failed', limited: 'had samples refused by a limit', conflict: 'had two sources for one series' };

// completeCount is how many of the required producers are not named.
export const completeCount = ({ required, absent }) => Math.max(0, required - absent.filter(a => past[a.state]).length);

function producers({ required, absent_count: missing, absent }) {
  if (!missing) return required ? `${required === 1 ? 'The only one' : `All ${whole(required)}`} that could match reported in full.` : 'None had to be waited for.';
  const trouble = ({ state, through, labels }) => (past[state] ?? `${state}, counted up to ${clock(through)}`) + (labels ? `, in ${seriesName(labels)}` : '');
  return [
    h('b', `${whole(missing)} missing`), `, and ${whole(completeCount({ required, absent }))} complete.`,
    some(absent, missing, a => [h('a', { href: link('fleet', { search: a.id }) }, a.id || '(unnamed)'), h('span.muted', ` ${trouble(a)}`)], link('fleet')),
  ];
}

function withheld(c) {
  return [
    'Left out, since too few producers reported for the value to be right:',
    some(c.withheld, c.withheld_count, ({ labels, from, to, coverage }) => [
      Object.keys(labels).length ? h('code', seriesName(labels).replace(/^\{|\}$/g, '')) : 'the whole result',
      h('p.muted', `${from === to ? `At ${clock(from)}` : `${clock(from)} to ${clock(to)}`}, with ${coverage ? percent(coverage) : 'none'} of its producers`),
    ]),
  ];
}

function some(items, total, write, href) {
  const shown = items.slice(0, mostNamed);
  return h('ul.plain', shown.map(item => h('li', write(item))),
    total > shown.length && h('li', h(href ? 'a' : 'span', { href }, `and ${whole(total - shown.length)} more`)));
}

function accuracy({ kind, bound, confidence }) {
  if (kind === 'none') return 'Exact. Nothing was estimated.';
  const sure = confidence < 1 ? `, with ${percent(confidence, 8)} confidence` : '';
  return ['Estimated. Every value is within ', h('b', percent(bound)), ` of the exact ${kind === 'rank' ? 'rank' : 'one'}${sure}.`];
}
