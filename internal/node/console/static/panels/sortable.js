// A long table, in the order of whichever heading was clicked.

import { h, patch, table } from '../dom.js';
import { number } from '../format.js';

// Each column has a name, a cell(item), and a value(item) by which the largest come first.
// The result draws the table into the element, under a heading.
export function sortable(element, columns, { by = 0, most = 100 } = {}) {
  let [top, items, direction] = [undefined, [], 1];
  const draw = (heading = top, given = items) => {
    [top, items] = [heading, given];
    const value = (item) => columns[by].value(item) || 0;
    const sorted = items.toSorted((a, b) => direction * (value(b) - value(a)));
    const titled = columns.map((c, i) => ({ ...c, title: h('button.sort', { type: 'button', 'data-column': i, 'aria-pressed': `${i === by}` }, c.name) }));
    patch(element, top.cloneNode(true), table(titled, sorted.slice(0, most)),
      items.length > most && h('div.more', h('button', { type: 'button', 'data-more': '' }, `Show more of the ${number(items.length)}`)));
  };
  element.onclick = ({ target: { dataset } }) => {
    if ('more' in dataset) most *= 4;
    else if ('column' in dataset) [by, direction] = [Number(dataset.column), Number(dataset.column) === by ? -direction : 1];
    else return;
    draw();
  };
  return draw;
}
