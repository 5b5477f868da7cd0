import { h } from '../lib/dom.js';
import { sentence } from '../lib/format.js';
import { field, notice } from '../parts/widgets.js';

// signInPage asks for a token. refusal says why the last one would not do, if there was one.
export function signInPage(refusal, signIn) {
  const token = h('input', { type: 'password', required: true, autofocus: true, pattern: '\\s*[!-~]+\\s*', autocomplete: 'current-password' });
  const remember = h('input', { type: 'checkbox' });
  return h('form.card.stack', {
    onsubmit(event) {
      event.preventDefault();
      signIn(token.value.trim(), remember.checked);
    },
  },
  h('h1', 'This cluster needs a token'),
  h('p.muted', 'Paste the content of ', h('code', 'read/token'), ', from the folder of credentials that ', h('code', 'vouch certs'), ' or ', h('code', 'vouch up'), ' made.'),
  refusal && notice('bad', 'That token was refused', sentence(refusal)),
  field('Token', token),
  h('label.actions', remember, 'Remember it in this browser, not only in this tab'),
  h('button.primary', 'Sign in'));
}
