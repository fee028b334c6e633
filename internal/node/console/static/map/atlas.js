// Turns the divided land into outlines.

import { divide, sea, width } from './land.js';

// sides lists each side of a lattice square that lies on a border, clockwise
// around its owner. A corner has the number of the square below and right of it.
function sides({ columns, points, owner }) {
  const found = [];
  for (const p of points) {
    const corners = [p, p + 1, p + columns + 1, p + columns];
    [p - columns, p + 1, p + columns, p - 1].forEach((q, k) => {
      if (owner[p] !== sea && owner[q] !== owner[p]) found.push({ owner: owner[p], beyond: owner[q], from: corners[k], to: corners[(k + 1) % 4] });
    });
  }
  return found;
}

// smooth takes the steps out of the borders. Neighbours share their corners, so
// no gap opens between them.
function smooth(border, columns) {
  let at = new Map(border.map(({ from }) => [from, [from % columns, Math.floor(from / columns)]]));
  for (let pass = 0; pass < 3; pass++) {
    const sums = new Map([...at.keys()].map((corner) => [corner, [0, 0, 0]]));
    for (const { from, to } of border) {
      const [a, b] = [at.get(from), at.get(to)];
      for (const sum of [sums.get(from), sums.get(to)]) {
        sum[0] += a[0] + b[0];
        sum[1] += a[1] + b[1];
        sum[2] += 2;
      }
    }
    at = new Map([...sums].map(([corner, [x, y, n]]) => [corner, [x / n, y / n]]));
  }
  return (corner) => at.get(corner).map((v) => ((v * width) / columns).toFixed(1)).join(' ');
}

// outline joins sides into the closed loops of an SVG path.
function outline(list, point) {
  const leaving = Map.groupBy(list, (side) => side.from);
  let path = '';
  for (const first of leaving.keys()) {
    const loop = [];
    for (let side = leaving.get(first).pop(); side; side = leaving.get(side.to).pop()) loop.push(point(side.from));
    if (loop.length > 0) path += `M${loop.join(' ')}Z`;
  }
  return path;
}

let last = {};

// atlas returns the coast, and each region's cell with its path. It is drawn
// again only if the regions or their ties have changed.
export function atlas(roster) {
  const buses = roster.regions.map((r) => r.buses);
  const key = JSON.stringify([buses, roster.links]);
  if (key !== last.key) {
    const { lattice, cells } = divide(buses, roster.links);
    const border = sides(lattice);
    const point = smooth(border, lattice.columns);
    const byOwner = Map.groupBy(border, (side) => side.owner);
    last = {
      key,
      coast: outline(border.filter((side) => side.beyond === sea), point),
      cells: cells.map((cell, i) => ({ ...cell, path: outline(byOwner.get(i) ?? [], point) })),
    };
  }
  return last;
}
