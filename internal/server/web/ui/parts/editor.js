// A PromQL editor: a plain textarea, made transparent, over a coloured copy of its text.
import { post } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { loadWords, parseError, scan, suggest } from './promql.js';

const checkAfter = 700; // milliseconds without typing

export class Editor {
  #input = h('textarea', {
    rows: 1, spellcheck: 'false', autocapitalize: 'off', autofocus: true, placeholder: 'A PromQL query. Enter runs it, and Tab completes.',
    role: 'combobox', 'aria-label': 'PromQL query', 'aria-controls': 'suggestions',
    oninput: () => this.#edited(),
    onkeydown: event => this.#key(event),
    onblur: () => this.#offer(undefined),
    onclick: () => this.#offer(undefined),
  });
  #copy = h('pre', { 'aria-hidden': 'true' });
  #list = h('ul', { id: 'suggestions', role: 'listbox', onpointerdown: event => event.preventDefault() });
  #mistake = h('p.mistake', { role: 'status' });
  element = h('div.editor', h('div.sheet', this.#copy, this.#input, this.#list), this.#mistake);

  #onRun;
  #suggestions;
  #chosen = -1;
  #round = 0; // counts offers, so that suggestions which come late are dropped
  #timer;

  constructor(text, onRun) {
    this.#onRun = onRun;
    this.#input.value = text;
    this.#colour();
    loadWords().then(() => this.#colour());
  }

  get value() {
    return this.#input.value.trim();
  }

  set value(text) {
    this.#input.value = text;
    this.#colour();
    patch(this.#mistake);
  }

  focus() {
    this.#input.focus();
  }

  #colour(mistakeAt = -1) {
    const tokens = scan(this.#input.value);
    const wrong = mistakeAt >= 0 && tokens.findLast(token => token.from <= mistakeAt && token.kind !== 'space');
    patch(this.#copy, tokens.map(token => h(`span.is-${token.kind}.${token === wrong ? 'wrong' : ''}`, token.text)), '\n');
  }

  async #edited() {
    this.#colour();
    patch(this.#mistake);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#check(), checkAfter);
    this.#offer(undefined);
    const round = this.#round;
    const suggestions = await suggest(this.#input.value, this.#input.selectionStart);
    if (round === this.#round) this.#offer(suggestions);
  }

  // check has the server parse the text.
  async #check() {
    const text = this.#input.value;
    const failure = text.trim() && await post('format_query', { query: text }).then(() => '', error => error.message);
    const mistake = parseError(failure, text);
    if (!mistake || text !== this.#input.value) return;
    this.#colour(mistake.index);
    patch(this.#mistake, mistake.what);
  }

  #offer(suggestions, chosen = -1) {
    this.#round++;
    [this.#suggestions, this.#chosen] = [suggestions?.items.length ? suggestions : undefined, chosen];
    this.#input.ariaExpanded = String(Boolean(this.#suggestions));
    this.#input.setAttribute('aria-activedescendant', chosen < 0 ? '' : `suggestion-${chosen}`);
    this.#list.style.setProperty('--column', suggestions ? this.#input.value.slice(0, suggestions.from).split('\n').at(-1).length : 0);
    patch(this.#list, this.#suggestions?.items.map((item, i) =>
      h('li', { id: `suggestion-${i}`, role: 'option', 'aria-selected': String(i === chosen), onclick: () => this.#accept(i) }, h('span', item.text), h('small', item.hint))));
    this.#list.children[Math.max(chosen, 0)]?.scrollIntoView({ block: 'nearest' });
  }

  #accept(i) {
    const { from, to, items } = this.#suggestions;
    this.#input.setSelectionRange(from, to);
    document.execCommand('insertText', false, items[i].insert); // The only way to insert that can be undone.
    this.#offer(undefined);
  }

  #key(event) {
    const offered = this.#suggestions?.items.length;
    const { key, shiftKey } = event;
    if (offered && (key === 'ArrowDown' || key === 'ArrowUp')) {
      this.#offer(this.#suggestions, key === 'ArrowDown' ? (this.#chosen + 1) % offered : (this.#chosen > 0 ? this.#chosen : offered) - 1);
    } else if (offered && !shiftKey && (key === 'Tab' || (key === 'Enter' && this.#chosen >= 0))) {
      this.#accept(Math.max(this.#chosen, 0));
    } else if (key === 'Enter' && !shiftKey && !event.isComposing) {
      this.#offer(undefined);
      this.#onRun();
    } else {
      if (['Escape', 'ArrowLeft', 'ArrowRight', 'Home', 'End'].includes(key)) this.#offer(undefined);
      return;
    }
    event.preventDefault();
  }
}
