// timeout is how many milliseconds a server may be silent before a page says so.
export const timeout = 10_000;

// poll calls load now, and again some seconds after each time it ends, while the page is in sight and
// until signal aborts. It hands each outcome to show or to fail, and returns a function that loads at once.
export function poll({ signal, every = 2, load, show, fail }) {
  let timer, round;

  async function refresh() {
    clearTimeout(timer);
    round?.abort();
    if (signal.aborted) return;
    round = new AbortController();
    const superseded = AbortSignal.any([signal, round.signal]);
    try {
      const data = await load(AbortSignal.any([superseded, AbortSignal.timeout(timeout)]));
      if (!superseded.aborted) show(data);
    } catch (error) {
      if (!superseded.aborted) fail(error);
    }
    if (!superseded.aborted && !document.hidden) timer = setTimeout(refresh, every * 1000);
  }

  document.addEventListener('visibilitychange', refresh, { signal });
  refresh();
  return refresh;
}
