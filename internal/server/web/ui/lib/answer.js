// Asking queries, and checking their answers.
import { post } from './api.js';
import { seriesName } from './format.js';

// Steps are multiples of the plan's usual one, and times are multiples of the step, as summaries need.
const steps = [15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600];
const mostPoints = 360;

export function grid(end, range, step = steps.find(step => range / step <= mostPoints) ?? 86400) {
  const last = Math.floor(end / step) * step;
  return { start: last - Math.ceil(range / step) * step, end: last, step };
}

const truncation = 'results truncated due to limit';
const repeatsCertificate = /^Vouch: (answered from|\d+ (producer|group)s? (is|are) (absent|withheld))/; // for clients that cannot read it

// ask sends the API's parameters: a range query if they have a step. Each series of the answer has
// a Map of points, from a time to the value as the server wrote it, or to a histogram.
export async function ask(params, signal) {
  const { data, warnings = [], infos = [], certificate } = await post(params.step ? 'query_range' : 'query', params, signal);
  const results = ['scalar', 'string'].includes(data.resultType) ? [{ metric: {}, value: data.result }] : data.result;
  const series = results.map(({ metric, value, histogram, values = [], histograms = [] }) => ({
    labels: metric,
    name: seriesName(metric),
    points: new Map([value, histogram].filter(Boolean).concat(values, histograms)),
  }));
  const annotations = [...warnings, ...infos].filter(text => text !== truncation && !repeatsCertificate.test(text));
  return { params, series, certificate, annotations, truncated: warnings.includes(truncation) };
}

// markLacking gives each series of a graph the times at which it is shown though a host behind it is missing. Those are the
// points that go if nobody may be missing. Where that cannot be asked, the answer says why in `unmarked`.
export async function markLacking(answer, signal) {
  const { params, certificate: { cut, producers } } = answer;
  if (!params.step || !cut || !producers.absent_count || params.min_coverage === '1') return answer;
  let whole = new Map();
  try {
    const strict = await ask({ ...params, cut, min_coverage: '1', certificate: null }, signal);
    whole = new Map(strict.series.map(s => [s.name, s.points]));
  } catch (error) {
    if (error.certificate?.refused !== 'incomplete') return { ...answer, unmarked: error.message };
  }
  const lacking = ({ name, points }) => new Set([...points.keys()].filter(time => !whole.get(name)?.has(time)));
  return { ...answer, series: answer.series.map(s => ({ ...s, lacking: lacking(s) })) };
}

// whereWhole returns an answer's series without the steps at which some group is withheld. A total there would count it as zero.
export function whereWhole({ series, certificate: { withheld } }) {
  const times = new Set(series.flatMap(s => [...s.points.keys()]));
  const whole = new Set([...times].filter(time => !withheld.some(({ from, to }) => from <= time && time <= to)));
  return series.map(s => ({ ...s, points: new Map([...s.points].filter(([time]) => whole.has(time))) }));
}

export const toNumber = value => (typeof value === 'string' ? Number(value.replace('Inf', 'Infinity')) : NaN);

// upToWatermark gives the parameters that ask for just the times that an answer covers.
export function upToWatermark({ params, certificate: { watermark } }) {
  const name = params.step ? 'end' : 'time';
  return { ...params, [name]: Math.min(params[name] || Infinity, watermark) };
}

// verify compares the very answer that is on the screen with exact data at the same cut.
export async function verify(answer, signal) {
  const { cut, error } = answer.certificate;
  const exact = await ask({ ...upToWatermark(answer), source: 'exact', cut, limit: null }, signal);
  const shown = new Set(answer.series.map(s => s.name));
  const found = compare(answer.series, exact.series.filter(s => !answer.truncated || shown.has(s.name)), error.bound);
  if (found.differences.length && exact.annotations.some(text => text.includes('beyond the retention'))) {
    throw new Error('the query reads beyond the retention, where summaries may have what the raw samples have lost');
  }
  return found;
}

// rounding is how far two ways of computing the same thing may differ, relative to its size. Without a bound, they round alike.
const rounding = 1e-12;

// compare finds the points that only one side has, or that are further apart than a relative bound.
export function compare(got, want, bound) {
  const sides = [got, want].map(side => new Map(side.map(s => [s.name, s.points])));
  const result = { points: 0, identical: 0, worst: 0, differences: [] };
  for (const name of new Set(sides.flatMap(side => [...side.keys()]))) {
    const [a, b] = sides.map(side => side.get(name) ?? new Map());
    for (const time of new Set([...a.keys(), ...b.keys()])) {
      const off = distance(a.get(time), b.get(time));
      result.points++;
      if (off === 0) result.identical++;
      else if (bound > 0 && off <= bound + rounding) result.worst = Math.max(result.worst, off);
      else result.differences.push({ name, time, got: a.get(time), want: b.get(time) });
    }
  }
  return result;
}

// distance is infinite or NaN if the values are not comparable.
function distance(got, want) {
  const [a, b] = [got, want].map(numbersOf);
  if (a.length !== b.length) return Infinity;
  return Math.max(...a.map((x, i) => (x === b[i] || Object.is(x, b[i]) ? 0 : Math.abs((x - b[i]) / b[i]))));
}

function numbersOf(value) {
  if (typeof value !== 'object') return value === undefined ? [] : [toNumber(value)];
  return [value.count, value.sum, ...(value.buckets ?? []).flatMap(bucket => bucket.slice(1))].map(toNumber);
}
