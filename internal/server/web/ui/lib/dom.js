// Elements are built from values and never from markup, so no label can become HTML.

// h('a.big', {href, onclick}, 'text', [children]) makes an element. The attributes are optional, and
// attributes and children that are false, null or undefined are left out.
export const h = builder(tag => document.createElement(tag));
export const svg = builder(tag => document.createElementNS('http://www.w3.org/2000/svg', tag));

const handlers = ['onclick', 'onchange'];
const present = value => value !== false && value != null;

function builder(create) {
  return (selector, ...children) => {
    const [tag, ...classes] = selector.split('.');
    const element = create(tag);
    element.classList.add(...classes.filter(Boolean));
    const attributes = children[0]?.constructor === Object ? children.shift() : {};
    for (const [name, value] of Object.entries(attributes)) {
      if (name.startsWith('on')) element[name] = value;
      else if (present(value)) setAttribute(element, name, value === true ? '' : value);
    }
    for (const node of nodes(children)) element.append(node);
    return element;
  };
}

function setAttribute(element, name, value) {
  if (name === 'style') element.style.cssText = value; // The page's security policy forbids the attribute.
  else element.setAttribute(name, value);
}

// visible spells out the characters that would turn the rest of a line around.
const visible = text => String(text).replace(/[\u202a-\u202e\u2066-\u2069]/g, mark => `\\u${mark.charCodeAt(0).toString(16)}`);

function nodes(children) {
  return children.flat(Infinity).filter(present).map(child => (child instanceof Node ? child : new Text(visible(child))));
}

// patch gives parent these children. It changes only what differs, so that a refresh does not take
// away the focus, a selection, or a button from under the pointer. Elements with different `key`s
// are never taken for each other.
export function patch(parent, ...children) {
  const wanted = nodes(children);
  const had = [...parent.childNodes];
  wanted.forEach((node, i) => (had[i] ? update(had[i], node) : parent.append(node)));
  had.slice(wanted.length).forEach(node => node.remove());
}

function update(old, node) {
  if (old.nodeName !== node.nodeName || old.getAttribute?.('key') !== node.getAttribute?.('key')) {
    old.replaceWith(node);
  } else if (old instanceof Text) {
    if (old.data !== node.data) old.data = node.data;
  } else {
    for (const name of old.getAttributeNames()) {
      if (!node.hasAttribute(name) && name !== 'open') old.removeAttribute(name); // Opening is the reader's doing.
    }
    for (const { name, value } of node.attributes) {
      if (old.getAttribute(name) !== value) setAttribute(old, name, value);
    }
    for (const name of handlers) old[name] = node[name];
    const { value } = node;
    patch(old, [...node.childNodes]);
    if (old instanceof HTMLSelectElement) old.value = value; // Once the reader has chosen, its options' attributes no longer count.
  }
}
