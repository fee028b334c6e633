// One region's history, read backwards from the newest interval until a window is full.

import { get } from './api.js';
import { known } from './watch.js';

export const mostPoints = 2016; // a week of 5-minute intervals
const chunk = 96;
const retryMs = 2000;

export class Series {
  points = []; // oldest first, with no gap
  error;
  #dueMs = 0;

  constructor(region, bus) {
    this.path = `v1/regions/${region}/series?${bus ? `bus=${bus}&` : ''}`;
  }

  // timed gives each point its span of time. A pool that runs on demand dates only its dispatches.
  timed() {
    const { roster } = known;
    let lastMs = this.points.find((p) => p.opened_ms)?.opened_ms ?? 0;
    const starts = this.points.map((p) => (lastMs = roster.opensMs(p.first_interval) ?? Math.max(lastMs + 1, p.opened_ms ?? 0)));
    const usualMs = (lastMs - starts[0]) / (starts.length - 1) || 1000;
    return this.points.map((p, i) => ({ ...p, fromMs: starts[i], toMs: roster.opensMs(p.interval + 1) ?? starts[i + 1] ?? lastMs + usualMs }));
  }

  // next is the range to read now, if any: what is new, and then what is older.
  #next(windowMs) {
    const newest = known.summaries.at(-1)?.interval;
    if (!newest) return undefined;
    const [first, last] = [this.points[0]?.first_interval, this.points.at(-1)?.interval];
    if (!last || newest - last > chunk) return [Math.max(1, newest - 11), newest];
    if (newest > last) return [last + 1, newest];
    const timed = this.timed();
    const full = first === 1 || timed.length >= mostPoints || timed.at(-1).toMs - timed[0].fromMs >= windowMs;
    return full ? undefined : [Math.max(1, first - chunk), first - 1];
  }

  // fill reads on if there is more to read, and reports whether there is.
  fill(windowMs) {
    const range = this.#next(windowMs);
    if (range && performance.now() >= this.#dueMs) this.#read(...range);
    return Boolean(range);
  }

  async #read(from, to) {
    this.#dueMs = Infinity;
    try {
      const { points } = await get(`${this.path}from=${from}&to=${to}`, 60000);
      if (!(points.at(-1)?.interval >= to)) throw new Error(`interval ${to} is not there yet`);
      const old = this.points;
      const joined = to + 1 === old[0]?.first_interval ? [...points, ...old] : from - 1 === old.at(-1)?.interval ? [...old, ...points] : points;
      [this.points, this.error, this.#dueMs] = [joined.slice(-mostPoints), undefined, 0];
    } catch (error) {
      [this.error, this.#dueMs] = [error, performance.now() + retryMs];
    }
    dispatchEvent(new Event('refresh'));
  }
}
