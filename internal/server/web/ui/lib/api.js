// The HTTP API. Addresses are relative, so the page works behind a proxy that adds a prefix.

const tokenKey = 'vouch-token';
const token = () => sessionStorage.getItem(tokenKey) ?? localStorage.getItem(tokenKey);
export const hasToken = () => token() !== null;

// setToken keeps a token for this tab or, if it is to be remembered, for this browser. '' forgets it.
export function setToken(value, remember) {
  sessionStorage.removeItem(tokenKey);
  localStorage.removeItem(tokenKey);
  if (value) (remember ? localStorage : sessionStorage).setItem(tokenKey, value);
}

let denied = () => {};

// onDenied names who to tell when there is no token that may read.
export function onDenied(listener) {
  denied = listener;
}

let skew = 0;

// now is the server's time in Unix seconds, to within a few. A laptop's clock may be anywhere.
export const now = () => Date.now() / 1000 + skew;

function setClock(response) {
  const ahead = (Date.parse(response.headers.get('Date')) - Date.now()) / 1000;
  skew = Math.abs(ahead) > 3 ? ahead : 0;
}

// A Failure is a request that got no answer. It has the certificate, if the server sent one.
export class Failure extends Error {
  constructor(message, certificate) {
    super(message);
    this.certificate = certificate;
  }
}

// request returns the body of a successful reply, or throws a Failure. Empty parameters are left out.
export async function request(method, path, params = {}, signal = undefined) {
  const form = new URLSearchParams(Object.entries(params).filter(([, value]) => value !== '' && value != null));
  const headers = hasToken() ? { Authorization: `Bearer ${token()}` } : {};
  let response, text;
  try {
    response = await (method === 'GET'
      ? fetch(`${path}?${form}`, { headers, signal })
      : fetch(path, { method, headers, signal, body: form }));
    text = await response.text();
  } catch (error) {
    const what = error.name === 'TimeoutError' ? 'is not replying' : 'cannot be reached';
    throw new Failure(`The server at ${location.host} ${what}. Any other server of the cluster has this page too.`);
  }
  setClock(response);
  const body = parse(text);
  if (response.ok && body) return body;
  const message = body?.error ?? `the reply was HTTP ${response.status}, and not one of Vouch's`;
  const forOtherTabs = /a team-(read|admin) token/.test(message); // A team may not see the whole cluster's tabs.
  if (response.status === 401 || (response.status === 403 && path.startsWith('api/') && !forOtherTabs)) denied(message);
  throw new Failure(message, body?.certificate);
}

function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}

export const get = (path, params, signal) => request('GET', `api/v1/${path}`, params, signal);
export const post = (path, params, signal) => request('POST', `api/v1/${path}`, params, signal);
