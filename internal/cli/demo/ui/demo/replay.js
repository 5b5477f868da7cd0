// Having a collector send its batches twice, and checking that they count once.
import { ask, compare, upToWatermark } from '../lib/answer.js';
import { request } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { count, sentence, whole } from '../lib/format.js';
import { card, choices, notice } from '../parts/widgets.js';

// askPanel gets the answer that is compared before and after.
export function replayControls(askPanel, signal) {
  const host = h('select', { 'aria-label': 'Host to replay' });
  const button = h('button', { onclick: run }, 'Replay');
  const outcome = h('div', { role: 'status' });

  async function run() {
    button.disabled = true;
    patch(outcome, await replay(host.value).catch(error => notice('bad', 'That did not work', sentence(error.message))));
    button.disabled = false;
  }

  async function replay(name) {
    const before = await askPanel();
    const { data: sent } = await request('POST', 'demo/replay', { host: name }, signal);
    const after = await ask(upToWatermark(before), signal);
    const { points, differences } = compare(after.series, before.series, 0);
    const what = `${name} sent ${count(sent.samples, 'sample')} again, with ${sent.acknowledged} of ${count(sent.batches, 'batch', 'batches')} acknowledged.`;
    if (points === 0) return notice('', 'Replayed', what, 'There is no graph to compare yet.');
    return differences.length
      ? notice('warn', `${whole(differences.length)} of ${count(points, 'point')} changed`, what, 'If a depot was catching up, its late samples did that. Try again once all hosts are live.')
      : notice('good', 'Nothing was counted twice', `${what} The first graph's ${count(points, 'point')} did not change.`);
  }

  return {
    element: card('Replay a collector', 'It sends its last minute a second time.', h('div.actions', host, button), outcome),
    offer: hosts => patch(host, choices(hosts.map(({ name, depot }) => [name, `${name} in ${depot}`]))),
  };
}
