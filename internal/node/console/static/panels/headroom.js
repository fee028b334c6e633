// How much more an operator's own generators could give, and where that is heading.

import { empty, h, heading } from '../dom.js';
import { duration, number, signed } from '../format.js';
import { known } from '../watch.js';
import { Frame, plot } from './plot.js';
import { trendOver } from './standing.js';

export function headroomTrend(list) {
  const [then, last] = [list.at(-1 - trendOver) ?? list[0], list.at(-1)];
  return then !== last && `${signed(last.mw - then.mw)} MW in ${duration(last.opened_ms - then.opened_ms)}`;
}

export function headroom({ headroom: list }, widthPx) {
  const title = heading('Your headroom, MW', headroomTrend(list));
  const note = h('p.quiet.aside-note.body', 'Offered but not dispatched; dotted, the part within ramp limits. The overview has the pool’s.');
  if (list.length === 0) return [title, empty('This comes with the next dispatch that covers the region.'), note];
  const periodMs = known.roster?.settings.period_ms || 1000;
  const points = list.map((p, i) => ({ ...p, fromMs: p.opened_ms, toMs: list[i + 1]?.opened_ms ?? p.opened_ms + periodMs }));
  const frame = new Frame(points[0].fromMs, points.at(-1).toMs, widthPx);
  const lines = [{ value: (p) => p.mw }, { value: (p) => p.in_reach_mw, kind: 'beside' }];
  return [title, plot({ points, lines, incidents: [], frame, heightPx: 150, label: `Headroom, now ${number(list.at(-1).mw)} MW` }), note];
}
