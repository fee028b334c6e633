// Places regions in the plane, so that those with many ties lie side by side.
// The roster has no coordinates, and nothing here is random: every operator
// sees the same map.
//
// Pivot MDS (Brandes and Pich, 2006) finds the overall shape without folds, and
// stress descent (Zheng, Pawar and Goodman, 2018) then mends it locally.

const maxPivots = 100;
const sweeps = 30;

// distances are the shortest paths from one region. Islands count as far off.
function distances(neighbours, from) {
  const d = new Float64Array(neighbours.length).fill(Infinity);
  d[from] = 0;
  for (let changed = new Set([from]); changed.size > 0;) {
    const next = new Set();
    for (const a of changed) {
      for (const [b, length] of neighbours[a]) {
        if (d[a] + length < d[b]) {
          d[b] = d[a] + length;
          next.add(b);
        }
      }
    }
    changed = next;
  }
  const far = d.reduce((most, x) => (x < Infinity ? Math.max(most, x) : most), 1);
  return d.map((x) => Math.min(x, far));
}

// Each pivot is the region farthest from those chosen so far.
function choosePivots(neighbours) {
  const pivots = [];
  let nearest = new Float64Array(neighbours.length).fill(Infinity);
  for (let at = 0; pivots.length < Math.min(maxPivots, neighbours.length);) {
    const d = distances(neighbours, at);
    pivots.push({ at, d });
    nearest = nearest.map((x, i) => Math.min(x, d[i]));
    at = nearest.reduce((best, x, i) => (x > nearest[best] ? i : best), 0);
  }
  return pivots;
}

function dot(a, b) {
  let sum = 0;
  for (let i = 0; i < a.length; i++) sum += a[i] * b[i];
  return sum;
}

function addTo(a, factor, b) {
  for (let i = 0; i < a.length; i++) a[i] += factor * b[i];
}

const mean = (a) => a.reduce((sum, x) => sum + x, 0) / a.length;

// mainAxes are the two leading singular vectors of the centred squared distances.
function mainAxes(pivots) {
  const n = pivots[0].d.length;
  const rows = pivots.map(({ d }) => d.map((x) => x * x));
  const average = new Float64Array(n);
  for (const row of rows) {
    addTo(row, -mean(row), new Float64Array(n).fill(1));
    addTo(average, 1 / rows.length, row);
  }
  for (const row of rows) addTo(row, -1, average);

  const axes = [];
  for (const phase of [1, 2]) {
    let axis = average.map((_, i) => Math.sin(phase * (i + 1)));
    for (let step = 0; step < 50; step++) {
      const next = new Float64Array(n);
      for (const row of rows) addTo(next, dot(row, axis), row);
      for (const earlier of axes) addTo(next, -dot(next, earlier), earlier);
      const length = Math.sqrt(dot(next, next)) || 1;
      axis = next.map((x) => x / length);
    }
    axes.push(axis);
  }
  return axes;
}

// relieve moves each pair of regions towards its proper distance, less each sweep.
function relieve(x, y, pairs) {
  const typical = mean(pairs.map(([, , d]) => d));
  const least = pairs.reduce((m, [, , d]) => Math.min(m, d), typical);
  for (let sweep = 0; sweep < sweeps; sweep++) {
    const rate = typical ** 2 * 0.1 * ((least / typical) ** 2) ** (sweep / (sweeps - 1));
    for (const [a, b, d, weight] of pairs) {
      const dx = x[a] - x[b] || 1e-6;
      const dy = y[a] - y[b];
      const apart = Math.sqrt(dx * dx + dy * dy);
      const step = (Math.min(1, (rate * weight) / (d * d)) * (apart - d)) / apart / 2;
      x[a] -= step * dx;
      y[a] -= step * dy;
      x[b] += step * dx;
      y[b] += step * dy;
    }
  }
}

// place returns [x, y], each by position. Only their order means anything.
export function place(radii, links) {
  const neighbours = radii.map(() => []);
  const pairs = [];
  for (const { a, b, ties } of links) {
    // A lone tie is often a long line, and many ties mean a shared border.
    const length = (radii[a] + radii[b]) * (1 + 1 / ties);
    neighbours[a].push([b, length]);
    neighbours[b].push([a, length]);
    pairs.push([a, b, radii[a] + radii[b], ties]);
  }
  const pivots = choosePivots(neighbours);
  const reach = mean(pivots[0].d) * Math.sqrt(radii.length) / 2;
  const [x, y] = mainAxes(pivots).map((axis) => axis.map((v) => v * reach));
  const far = pivots.flatMap(({ at, d }) => radii.map((_, i) => [at, i, d[i], 1]).filter(([a, b]) => a !== b));
  if (far.length > 0) relieve(x, y, far.concat(pairs));
  return [x, y];
}
