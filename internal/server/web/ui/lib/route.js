// All that a page shows is decided by its address, #/page?name=value, so any view can be shared.

// link leaves out the parameters that are empty.
export function link(page, params = {}) {
  const query = new URLSearchParams(Object.entries(params).filter(([, value]) => value));
  return `#/${page}${query.size ? `?${query}` : ''}`;
}

export function currentRoute(pages) {
  const [, name, query] = location.hash.match(/^#\/(\w*)\??(.*)/) ?? [];
  return {
    page: pages.includes(name) ? name : pages[0],
    params: Object.fromEntries(new URLSearchParams(query)),

    // with is a link to this view with some parameters changed.
    with(changes) {
      return link(this.page, { ...this.params, ...changes });
    },

    // amend changes the address without opening the page anew.
    amend(changes, { undoable = false } = {}) {
      const address = this.with(changes);
      Object.assign(this.params, changes);
      if (address !== location.hash) history[undoable ? 'pushState' : 'replaceState'](null, '', address);
    },
  };
}
