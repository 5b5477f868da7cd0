// How values are written for people. Times and durations are in seconds.

const formatter = options => new Intl.DateTimeFormat('en-GB', options);
const timeOfDay = formatter({ timeStyle: 'medium' });
const hourAndMinute = formatter({ timeStyle: 'short' });
const dayAndMonth = formatter({ day: 'numeric', month: 'short' });

export const timeZone = formatter({ timeZoneName: 'short' }).formatToParts().find(part => part.type === 'timeZoneName').value;

export const day = t => dayAndMonth.format(t * 1000);
export const minute = t => hourAndMinute.format(t * 1000);
export const second = t => timeOfDay.format(t * 1000);

// clock names the day unless it is today.
export const clock = t => (day(t) === day(Date.now() / 1000) ? second(t) : `${day(t)} ${second(t)}`);

export const unix = rfc3339 => Date.parse(rfc3339) / 1000;

export function duration(seconds) {
  if (seconds > 0 && seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  const [size, unit] = [[86400, 'd'], [3600, 'h'], [60, 'min']].find(([size]) => seconds >= 2 * size || seconds === size) ?? [1, 's'];
  return `${Math.round(Math.max(seconds, 0) / size)} ${unit}`;
}

// age is a duration between two clocks, which are not to be trusted with less than a second.
export const age = seconds => duration(Math.round(seconds));

export const whole = n => n.toLocaleString('en');

export const count = (n, noun, plural = `${noun}s`) => `${whole(n)} ${n === 1 ? noun : plural}`;

export const percent = (share, digits = 2) => `${Number((100 * share).toPrecision(digits))}%`;

export function number(value, digits = 4) {
  const size = Math.abs(value);
  if (!Number.isFinite(value)) return String(value);
  if (size >= 1e15 || (size > 0 && size < 1e-4)) return Number(value.toPrecision(digits)).toExponential();
  const [scale, suffix] = [[1e12, 'T'], [1e9, 'G'], [1e6, 'M'], [1e3, 'k']].find(([scale]) => size >= scale) ?? [1, ''];
  return Number((value / scale).toPrecision(digits)) + suffix;
}

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** power).toFixed(1))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

// quoteName writes a metric's or a label's name as PromQL needs it.
export const quoteName = name => (/^[a-zA-Z_:][\w:]*$/.test(name) ? name : JSON.stringify(name));

export const matcher = (name, value) => `${quoteName(name)}=${JSON.stringify(value)}`;

export function seriesName({ __name__ = '', ...labels }) {
  const pairs = Object.keys(labels).sort().map(name => matcher(name, labels[name]));
  return __name__ && !pairs.length ? __name__ : `${__name__}{${pairs.join(', ')}}`;
}

// sentence makes one of the server's messages stand on its own.
export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1) + (/[.?!]$/.test(text) ? '' : '.');
