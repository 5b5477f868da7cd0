// Turns histograms into one series for each bucket.
import { toNumber } from './answer.js';
import { number } from './format.js';

// buckets returns the observations in each bucket, lowest first, added up over all the histograms.
// It takes classic ones, whose buckets are cumulative series with `le`, and native ones.
export function buckets(series) {
  const byBound = new Map();
  function add(bound, time, count) {
    if (!byBound.has(bound)) byBound.set(bound, new Map());
    const points = byBound.get(bound);
    points.set(time, (points.get(time) ?? 0) + count);
  }
  for (const [time, value] of series.flatMap(s => [...s.points])) {
    for (const [, , upper, count] of value.buckets ?? []) add(toNumber(upper), time, toNumber(count));
  }
  const classic = series.filter(s => s.labels.le !== undefined).sort((a, b) => toNumber(a.labels.le) - toNumber(b.labels.le));
  for (const histogram of Map.groupBy(classic, ({ labels: { le, ...others } }) => JSON.stringify(others)).values()) {
    histogram.forEach(({ labels, points }, i) => {
      for (const [time, value] of points) {
        // Where the bucket below is missing, this one's own count is not known.
        add(toNumber(labels.le), time, toNumber(value) - (i ? toNumber(histogram[i - 1].points.get(time)) : 0));
      }
    });
  }
  return [...byBound].sort(([a], [b]) => a - b).map(([bound, points]) => ({
    labels: {},
    name: `≤ ${bound === Infinity ? '∞' : number(bound, 3)}`,
    points: new Map([...points].sort(([a], [b]) => a - b).map(([time, count]) => [time, String(count)])),
  }));
}
