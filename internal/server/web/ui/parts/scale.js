// Where a chart's ticks go.
import { day, minute, second } from '../lib/format.js';

// valueAxis returns round ticks that enclose the values. They start at zero unless that would flatten the lines.
export function valueAxis(low, high, most) {
  if (low > high) [low, high] = [0, 1];
  if (high - low <= Math.abs(high) * 1e-9) [low, high] = [Math.min(0, 1.25 * low), Math.max(0, 1.25 * high) || Number(low === 0)];
  if (low > 0 && low < high / 2) low = 0;
  const rough = (high - low) / most;
  const magnitude = 10 ** Math.floor(Math.log10(rough));
  const step = magnitude * [1, 2, 5, 10].find(multiple => multiple * magnitude >= rough * (1 - 1e-9));
  const first = Math.floor(low / step);
  const ticks = Array.from({ length: Math.ceil(high / step) - first + 1 }, (_, i) => (first + i) * step);
  const digits = Math.ceil(Math.log10(Math.max(-low, high) / step)) + 2;
  return { ticks, digits };
}

const daily = 86400;
const timeSteps = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, daily, 2 * daily, 7 * daily];

// timeAxis returns ticks at round local times.
export function timeAxis(from, to, most) {
  const step = timeSteps.find(step => (to - from) / step <= most) ?? Math.ceil((to - from) / most / daily) * daily;
  const zone = -60 * new Date(to * 1000).getTimezoneOffset();
  const ticks = [];
  for (let t = Math.ceil((from + zone) / step) * step - zone; t <= to; t += step) {
    const write = step < 60 ? second : (t + zone) % daily === 0 ? day : minute;
    ticks.push({ t, text: write(t) });
  }
  return ticks;
}
