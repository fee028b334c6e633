// The lines and labels that lie on the map, at one zoom.

import { svg, tame } from '../dom.js';

const bow = 0.08; // a slight curve keeps ties along one row of regions apart

const [letterPx, maxLetters] = [5.8, 20];

const pair = (x, y) => `${x.toFixed(1)} ${y.toFixed(1)}`;

export const diamond = (x, y, r) => `M${x - r} ${y}L${x} ${y - r}L${x + r} ${y}L${x} ${y + r}Z`;

// signs has a shape for each kind of violation.
export const signs = {
  shortage: (x, y, r) => `M${x - r} ${y - 0.8 * r}H${x + r}L${x} ${y + r}Z`,
  surplus: (x, y, r) => `M${x - r} ${y + 0.8 * r}H${x + r}L${x} ${y - r}Z`,
  overload: diamond,
  losses: (x, y, r) => `M${x - 0.7 * r} ${y - 0.7 * r}h${1.4 * r}v${1.4 * r}h${-1.4 * r}Z`,
};

export class Marks {
  // px is the size of a screen pixel, in the map's units.
  constructor(px, crowded) {
    this.px = px;
    this.leastRadiiPx = crowded ? [20, 28] : [11, 20];
  }

  // lines is how much of a label fits: none, the region's number, or its price too.
  #lines(cell) {
    return this.leastRadiiPx.filter((least) => cell.radius >= least * this.px).length;
  }

  // curve runs between two cells, and stops short of their labels.
  #curve(a, b) {
    const [dx, dy] = [b.x - a.x, b.y - a.y];
    const gap = (cell) => Math.min(0.38, ([0, 11, 22][this.#lines(cell)] * this.px) / (Math.hypot(dx, dy) || 1));
    return {
      from: [a.x + gap(a) * dx, a.y + gap(a) * dy],
      via: [a.x + dx / 2 + bow * dy, a.y + dy / 2 - bow * dx],
      to: [b.x - gap(b) * dx, b.y - gap(b) * dy],
    };
  }

  tie(a, b) {
    const { from, via, to } = this.#curve(a, b);
    return `M${pair(...from)}Q${pair(...via)} ${pair(...to)}`;
  }

  arrow(a, b) {
    const { via, to } = this.#curve(a, b);
    const back = Math.atan2(via[1] - to[1], via[0] - to[0]);
    const barb = (turn) => pair(to[0] + 5.5 * this.px * Math.cos(back + turn), to[1] + 5.5 * this.px * Math.sin(back + turn));
    return `${this.tie(a, b)}M${barb(0.55)}L${pair(...to)}L${barb(-0.55)}`;
  }

  // inside marks a region with a binding line of its own, above its number.
  inside(cell) {
    return diamond(cell.x, cell.y - [0, 11, 17][this.#lines(cell)] * this.px, 4.5 * this.px);
  }

  // violated marks a region with its kinds of violation, side by side above its number.
  violated(cell, kinds) {
    const r = (this.#lines(cell) > 0 ? 6.5 : 4.5) * this.px;
    return kinds.map((kind, i) => signs[kind](cell.x + (2 * i + 1 - kinds.length) * 1.1 * r, cell.y - [0, 13, 19][this.#lines(cell)] * this.px, r)).join('');
  }

  // label has a region's number, as many words of its name as fit and, if there is room, a second line.
  label(cell, { id, name }, second, colour) {
    const lines = this.#lines(cell);
    const both = lines > 1 && second !== undefined;
    const room = Math.min(maxLetters, (1.9 * cell.radius) / (letterPx * this.px));
    const words = [id, ...tame(name ?? '').split(' ').filter(Boolean)];
    while (words.length > 1 && (words.join(' ').length > room || words.at(-1) === '&')) words.pop();
    return lines > 0 && svg('g', { class: colour },
      svg('text.id', { x: cell.x, y: cell.y + (both ? -2 : 3.5) * this.px }, words.join(' ')),
      both && svg('text.price', { x: cell.x, y: cell.y + 11 * this.px }, second));
  }
}
