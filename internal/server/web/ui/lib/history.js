// The queries that this browser has run, the newest first.
const key = 'vouch-history';
const most = 30;

export const pastQueries = () => JSON.parse(localStorage.getItem(key) ?? '[]');

export function rememberQuery(expr) {
  localStorage.setItem(key, JSON.stringify([...new Set([expr, ...pastQueries()])].slice(0, most)));
}
