// Builds the page. A string only ever becomes a text node or an attribute's
// value, so nothing that a member of the pool writes can become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child !== undefined && child !== null && child !== false) element.append(child);
  }
  return element;
}

function builder(create) {
  return (selector, ...children) => {
    const [tag, ...classes] = selector.split('.').filter(Boolean);
    const attributes = children[0]?.constructor === Object ? children.shift() : {};
    return fill(create(tag), { class: classes.join(' ') || undefined, ...attributes }, children);
  };
}

// h('a.quiet', {href}, 'text') makes an HTML element, and svg the same in SVG.
export const h = builder((tag) => document.createElement(tag));
export const svg = builder((tag) => document.createElementNS('http://www.w3.org/2000/svg', tag));

// patch gives an element these children, and touches only what differs. So a
// refresh costs the reader no selection, focus, scroll or click.
export function patch(element, ...children) {
  reconcile(element, fill(document.createDocumentFragment(), {}, children));
}

function reconcile(element, wanted) {
  const nodes = [...wanted.childNodes];
  while (element.childNodes.length > nodes.length) element.lastChild.remove();
  nodes.forEach((node, i) => {
    const old = element.childNodes[i];
    if (!old) element.append(node);
    else if (old.isEqualNode(node)) return;
    else if (old instanceof Element && identity(old) === identity(node)) rework(old, node);
    else old.replaceWith(node);
  });
}

// Its data say what a button does. One that has the focus must not come to acknowledge another alarm.
const identity = (node) => JSON.stringify([node.nodeName, { ...node.dataset }]);

function rework(element, wanted) {
  for (const name of element.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
  reconcile(element, wanted);
}

// foreign shows text from a member. It cannot reorder the text around it.
export const tame = (text) => text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, '\ufffd');
export const foreign = (text) => h('bdi', tame(text));

// A tag always says its meaning in words; the tone (good, warn, bad, busy or
// plain) only repeats it.
export const tag = (tone, text) => h(`span.tag.${tone}`, text);

export const heading = (title, ...aside) => h('div.heading', h('h2', title), h('div.aside', aside));

export const empty = (...text) => h('p.empty', text);

// loading stands wherever nothing is known yet, which is not the same as nothing.
export const loading = () => h('p.empty.loading', 'Loading…');

// facts lists [name, value] pairs, but for those that are false.
export const facts = (...pairs) => h('dl.facts', pairs.filter(Boolean).map(([name, ...value]) => [h('dt', name), h('dd', value)]));

// table shows items by columns: {title, cell(item), kind}.
export function table(columns, items) {
  const cell = (name, column, content) => h(name, { class: column.kind }, content);
  return h('div.scroll', h('table',
    h('thead', h('tr', columns.map((c) => cell('th', c, c.title)))),
    h('tbody', items.map((item) => h('tr', columns.map((c) => cell('td', c, c.cell(item))))))));
}
