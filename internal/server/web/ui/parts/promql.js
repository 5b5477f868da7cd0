// Just enough of PromQL's syntax to colour a query and to know what may be typed next. It has to
// accept half-written text, and leaves judging it to the server's parser.
import { get, now } from '../lib/api.js';
import { quoteName } from '../lib/format.js';

const lexemes = /(?<comment>#.*)|(?<string>"(?:\\.?|[^"\\])*"?|'(?:\\.?|[^'\\])*'?|`[^`]*`?)|(?<number>\d[\w.]*)|(?<name>[a-zA-Z_:][\w:]*)|(?<space>\s+)|(?<mark>[=!]~|[=!<>]=|[^])/g;
const takesLabels = ['by', 'without', 'on', 'ignoring', 'group_left', 'group_right'];
const durations = ['30s', '1m', '5m', '15m', '1h', '6h', '1d'];
const mostSuggestions = 50;

let words = new Map();

// loadWords fetches the functions and keywords. Without them the editor still works, with less colour.
export async function loadWords() {
  if (!words.size) words = new Map(Object.entries(await fetch('ui/promql.json').then(reply => reply.json()).catch(() => ({}))));
}

// scan splits text into tokens, each with its kind and with the bracket that it is `inside`.
export function scan(text) {
  const tokens = [];
  const open = [];
  let previous;
  for (const match of text.matchAll(lexemes)) {
    const kind = Object.keys(match.groups).find(kind => match.groups[kind] !== undefined);
    const token = { kind, text: match[0], from: match.index, to: match.index + match[0].length, previous };
    if (kind === 'mark' && '({['.includes(token.text)) open.push(bracket(token));
    if (kind === 'mark' && ')}]'.includes(token.text)) open.pop();
    token.inside = open.at(-1);
    if (kind === 'name') token.kind = token.inside?.labels ? 'label' : words.get(token.text)?.kind ?? 'metric';
    if (kind !== 'space' && kind !== 'comment') previous = token;
    tokens.push(token);
  }
  return tokens;
}

function bracket({ text, previous }) {
  return { text, labels: text === '{' || (text === '(' && takesLabels.includes(previous?.text)), metric: previous?.kind === 'metric' && previous.text };
}

// suggest returns what could replace the text between `from` and `to`, around the caret.
export async function suggest(text, caret) {
  const tokens = scan(text);
  const token = tokens.find(token => token.from < caret && caret <= token.to) ?? { kind: 'space' };
  const begun = !['space', 'mark'].includes(token.kind);
  const [from, to] = begun ? [token.from, token.to] : [caret, caret];
  const before = token.kind === 'mark' ? token : token.previous;
  const typed = text.slice(from, caret).replace(/^["'`]/, '').toLowerCase();
  const candidates = await candidatesAt(token, before, tokens, text.slice(from, caret));
  const starts = item => item.text.toLowerCase().startsWith(typed);
  const items = candidates.filter(item => item.text.toLowerCase().includes(typed) && item.insert !== text.slice(from, to))
    .sort((a, b) => starts(b) - starts(a)).slice(0, mostSuggestions);
  // A string that is still open runs on to the end of the text, which is not all to be replaced.
  return { from, to: token.kind === 'string' && !isClosed(token.text) ? caret : to, items };
}

const isClosed = string => string.length > 1 && string.at(-1) === string[0];

async function candidatesAt({ kind, inside }, before, tokens, typed) {
  const offer = (texts, hint, write) => texts.map(text => ({ text, hint, insert: write(text) }));
  if (kind === 'comment' || (kind === 'string' && isClosed(typed))) return [];
  if (inside?.text === '[') return offer(durations, 'range', String);
  if (inside?.text === '{' && /^(=|!=|=~|!~)$/.test(before.text)) {
    return offer(await lookUp(`label/${encodeURIComponent(before.previous.text)}/values`, inside.metric), 'value', JSON.stringify);
  }
  if (kind === 'string' || kind === 'number') return [];
  if (inside?.labels) {
    const metric = inside.metric || tokens.find(token => token.kind === 'metric')?.text;
    const names = /^[{(,]$/.test(before.text) ? await lookUp('labels', metric) : [];
    return offer(names.filter(name => name !== '__name__'), 'label', quoteName);
  }
  if (!typed) return [];
  const metrics = offer(await lookUp('label/__name__/values'), 'metric', name => (quoteName(name) === name ? name : `{${quoteName(name)}}`));
  return metrics.concat([...words].map(([text, { kind, hint }]) => ({ text, hint: hint ?? kind, insert: kind === 'function' ? `${text}(` : text })));
}

const lookups = new Map();

// lookUp remembers a list for a minute. One that fails only means no suggestions.
function lookUp(path, metric) {
  const key = `${path} ${metric}`;
  if (!lookups.has(key)) {
    lookups.set(key, get(path, { 'match[]': metric || '', start: now() - 3600, limit: 50_000, timeout: '5s' }).then(reply => reply.data, () => []));
    setTimeout(() => lookups.delete(key), 60_000);
  }
  return lookups.get(key);
}

// parseError finds the place in a text that a server's message is about, if it is a parse error. The server counts bytes.
export function parseError(message, text) {
  const [, line, column, what] = message.match(/(\d+):(\d+): parse error: (.*)/s) ?? [];
  if (!what) return undefined;
  const lines = text.split('\n').slice(0, line);
  const before = new TextDecoder().decode(new TextEncoder().encode(lines.pop()).slice(0, column - 1));
  return { what, line, character: [...before].length + 1, index: [...lines, before].join('\n').length };
}
