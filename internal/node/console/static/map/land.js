// Shares out an imaginary country among the regions, on a fine lattice. Each
// gets a cell of a weighted Voronoi diagram, with an area that grows with its
// number of buses. Noise makes the coast and the borders easier to remember.

import { place } from './place.js';

export const width = 1000;
export const height = 480;
export const sea = -1;
const unclaimed = -2;
const relaxations = 14;

function hash(x, y, seed) {
  let v = Math.imul(x, 374761393) + Math.imul(y, 668265263) + Math.imul(seed, 1442695041);
  v = Math.imul(v ^ (v >>> 13), 1274126177);
  return ((v ^ (v >>> 16)) >>> 0) / 2 ** 31 - 1;
}

const blend = (a, b, t) => a + (b - a) * t * t * (3 - 2 * t);

// noise is smooth, lies roughly between -1 and 1, and has features of size 1 and less.
function noise(x, y, seed, octaves) {
  const [i, j] = [Math.floor(x), Math.floor(y)];
  const row = (k) => blend(hash(i, k, seed), hash(i + 1, k, seed), x - i);
  const finer = octaves > 1 ? noise(2.1 * x + y / 2, 2.1 * y - x / 2, seed + 1, octaves - 1) : 0;
  return 0.7 * blend(row(j), row(j + 1), y - j) + 0.52 * finer;
}

// isLand takes coordinates from -1 to 1.
function isLand(u, v) {
  const out = Math.cbrt(Math.abs(u) ** 3 + Math.abs(v) ** 3);
  return out < 0.6 || out < 0.88 + 0.105 * Math.tanh(2.2 * noise(u * 4.2, v * 2.1, 11, 5));
}

// A lattice has an owner for each point, and the point's place once bent by noise.
function lattice(regions) {
  const columns = regions > 1000 ? 800 : 500;
  const rows = (columns * height) / width;
  const grain = Math.min(60, Math.sqrt((columns * rows) / regions));
  const bend = 0.3 * grain;
  const l = { columns, rows, bend, points: [], owner: new Int32Array(columns * rows).fill(sea) };
  [l.x, l.y] = [new Float32Array(columns * rows), new Float32Array(columns * rows)];
  for (let p = 0; p < columns * rows; p++) {
    const [i, j] = [p % columns, Math.floor(p / columns)];
    if (!isLand((2 * i) / columns - 1, (2 * j) / rows - 1)) continue;
    l.points.push(p);
    l.owner[p] = unclaimed;
    l.x[p] = i + bend * noise(i / grain, j / grain, 20, 4);
    l.y[p] = j + bend * noise(i / grain, j / grain, 30, 4);
  }
  return l;
}

const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);

// spread halves the sites and the land alike, over and over. That evens out a
// crowded placement and keeps its order.
function spread(sites, points) {
  if (sites.length === 1) {
    for (const axis of ['x', 'y']) sites[0][axis] = sum(points, (p) => p[axis]) / points.length;
    return;
  }
  const variance = (axis) => sum(points, (p) => p[axis] ** 2) - sum(points, (p) => p[axis]) ** 2 / points.length;
  const axis = variance('x') > variance('y') ? 'x' : 'y';
  for (const list of [sites, points]) list.sort((a, b) => a[axis] - b[axis]);
  const half = sites.length >> 1;
  const share = sum(sites.slice(0, half), (s) => s.area) / sum(sites, (s) => s.area);
  const cut = Math.min(Math.max(Math.round(share * points.length), half), points.length - (sites.length - half));
  spread(sites.slice(0, half), points.slice(0, cut));
  spread(sites.slice(half), points.slice(cut));
}

// claim gives each point to the site that is nearest, less its head start.
function claim(l, sites) {
  const best = new Float32Array(l.owner.length).fill(Infinity);
  sites.forEach(({ x, y, radius, start }, site) => {
    const reach = 1.8 * radius + l.bend;
    for (let j = Math.max(0, Math.floor(y - reach)); j < Math.min(l.rows, y + reach); j++) {
      for (let i = Math.max(0, Math.floor(x - reach)); i < Math.min(l.columns, x + reach); i++) {
        const p = j * l.columns + i;
        const cost = Math.sqrt((l.x[p] - x) ** 2 + (l.y[p] - y) ** 2) - start;
        if (cost < best[p] && l.owner[p] !== sea) {
          best[p] = cost;
          l.owner[p] = site;
        }
      }
    }
  });
  for (const p of l.points) if (best[p] === Infinity) l.owner[p] = unclaimed;
}

// measure finds the middle and the radius of each site's cell.
function measure(l, sites, xOf, yOf) {
  const cells = sites.map(() => ({ x: 0, y: 0, area: 0 }));
  for (const p of l.points) {
    if (l.owner[p] < 0) continue;
    const cell = cells[l.owner[p]];
    cell.x += xOf(p);
    cell.y += yOf(p);
    cell.area++;
  }
  return cells.map(({ x, y, area }, i) => ({ x: area ? x / area : sites[i].x, y: area ? y / area : sites[i].y, radius: Math.sqrt(area / Math.PI) }));
}

// tug draws regions that have ties but no border yet towards each other.
function tug(sites, links, strength) {
  const pulls = sites.map(() => ({ x: 0, y: 0, ties: 1 }));
  for (const { a, b, ties } of links) {
    const [dx, dy] = [sites[b].x - sites[a].x, sites[b].y - sites[a].y];
    const touching = sites[a].radius + sites[b].radius;
    const apart = Math.hypot(dx, dy) || 1;
    const pull = (ties * Math.min(Math.max(apart - touching, 0), touching)) / apart;
    for (const [end, sign] of [[a, 1], [b, -1]]) {
      pulls[end].x += sign * pull * dx;
      pulls[end].y += sign * pull * dy;
      pulls[end].ties += ties;
    }
  }
  sites.forEach((s, i) => {
    s.x += (strength * pulls[i].x) / pulls[i].ties;
    s.y += (strength * pulls[i].y) / pulls[i].ties;
  });
}

// annex hands what no site reached to its neighbours, or else to the sea.
function annex(l) {
  const queue = l.points.filter((p) => l.owner[p] >= 0);
  for (const p of queue) {
    for (const q of [p - 1, p + 1, p - l.columns, p + l.columns]) {
      if (l.owner[q] !== unclaimed) continue;
      l.owner[q] = l.owner[p];
      queue.push(q);
    }
  }
  for (const p of l.points) l.owner[p] = Math.max(l.owner[p], sea);
}

// rescue gives land to any region that was crowded out, so that none is missing
// from the map. It takes the nearest points of regions that can spare them.
function rescue(l, sites) {
  const areas = sites.map(() => 0);
  for (const p of l.points) if (l.owner[p] !== sea) areas[l.owner[p]]++;
  sites.forEach(({ x, y, area }, site) => {
    if (areas[site] > 0) return;
    const cost = (p) => (areas[l.owner[p]] > 1 ? (l.x[p] - x) ** 2 + (l.y[p] - y) ** 2 : Infinity);
    const queue = [l.points.reduce((best, p) => (cost(p) < cost(best) ? p : best))];
    for (const p of queue) {
      if (areas[site] > area / 2 || l.owner[p] === site || cost(p) === Infinity) continue;
      areas[l.owner[p]]--;
      areas[site]++;
      l.owner[p] = site;
      queue.push(p - 1, p + 1, p - l.columns, p + l.columns);
    }
  });
}

// divide returns the lattice with its owners, and each region's cell in map units.
export function divide(buses, links) {
  const l = lattice(buses.length);
  // The power keeps a region of one bus large enough to point at.
  const shares = buses.map((n) => (n + 2) ** 0.6);
  const total = sum(shares, Number);
  const sites = shares.map((share) => (share / total) * l.points.length).map((area) => ({ area, radius: Math.sqrt(area / Math.PI) }));
  const [x, y] = place(sites.map((s) => s.radius), links);
  sites.forEach((s, i) => Object.assign(s, { x: x[i], y: y[i], start: s.radius / 2 }));
  spread([...sites], l.points.filter((p) => p % 7 === 0).map((p) => ({ x: l.x[p], y: l.y[p] })));

  for (let step = 0; step < relaxations; step++) {
    tug(sites, links, Math.max(0, 1 - step / (relaxations - 3)));
    claim(l, sites);
    measure(l, sites, (p) => l.x[p], (p) => l.y[p]).forEach((cell, i) =>
      Object.assign(sites[i], { x: cell.x, y: cell.y, start: sites[i].start + (sites[i].radius - cell.radius) / 2 }));
  }
  annex(l);
  rescue(l, sites);
  const unit = width / l.columns;
  const cells = measure(l, sites, (p) => (p % l.columns) + 0.5, (p) => Math.floor(p / l.columns) + 0.5);
  return { lattice: l, cells: cells.map((c) => ({ x: c.x * unit, y: c.y * unit, radius: c.radius * unit })) };
}
