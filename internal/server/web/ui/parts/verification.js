// The button that checks an answer against exact data, and what it finds.
import { verify } from '../lib/answer.js';
import { h, patch } from '../lib/dom.js';
import { clock, count, percent, sentence, whole } from '../lib/format.js';
import { notice } from './widgets.js';

const mostListed = 5;

export function verification(answer, signal) {
  const outcome = h('div', { role: 'status' });
  const button = h('button', { onclick: run }, 'Verify against exact data');

  async function run() {
    button.disabled = true;
    patch(outcome, h('p.muted', 'Reading the raw samples…'));
    patch(outcome, await verify(answer, signal).then(
      found => findings(found, answer.certificate.error),
      error => notice('warn', 'Could not verify', sentence(error.message))));
    button.disabled = false;
  }

  return h('div.stack.verification', button, outcome);
}

function findings({ points, identical, worst, differences }, { bound }) {
  if (differences.length) {
    return notice('bad', `${whole(differences.length)} of ${count(points, 'point')} differ`,
      ...differences.slice(0, mostListed).map(({ name, time, got, want }) =>
        [h('code', name), ` at ${clock(time)} is ${written(got)}, and exactly ${written(want)}.`]),
      'Trust the exact answer, under Source, and report this: it should never happen.');
  }
  if (points === 0) return notice('good', 'Verified', 'The raw samples give an empty answer too.');
  if (identical === points) return notice('good', 'Verified', `${count(points, 'point')} computed again from raw samples at the same cut: no difference.`);
  return notice('good', 'Verified', `${count(points, 'point')} computed again from raw samples at the same cut. ` +
    (bound ? `The largest error is ${percent(worst)}, within the ${percent(bound)} promised.` : 'They differ only by rounding.'));
}

export const written = value => (typeof value === 'object' ? `a histogram with count ${value.count} and sum ${value.sum}` : value ?? 'missing');
