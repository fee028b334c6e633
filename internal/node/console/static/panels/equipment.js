// The columns of an operator's own generators, stores, ties and buses.

import { h, svg, tag } from '../dom.js';
import { dollars, megawatts, number, signed } from '../format.js';
import { known } from '../watch.js';

const nearMW = 0.005; // closer to a limit than this is at it
const halfCent = 0.005;
const [barWidth, curveWidth, curveHeight] = [90, 60, 18];

// A figure that the agent lacks is undefined, and anything worked out from it is NaN.
const numeric = (name, value, show, order = value) =>
  ({ name, value: order, kind: 'figure', cell: (item) => (Number.isFinite(value(item)) ? show(value(item), item) : '–') });
const change = (name, value, digits) => numeric(name, value, (x) => signed(x, digits), (item) => Math.abs(value(item)));
const price = (x) => number(x, 2);
const power = (x) => number(x, 1);
const violated = (mw) => h('strong.violated', mw < 100 ? megawatts(mw) : number(mw, 2));

// bar shows a range, how much of it lies between two values, and a tick at a third. A frame
// may mark a part of the range.
function bar(low, high, from, to, tick, full, frame) {
  const x = (mw) => 1 + (barWidth - 2) * (high > low ? Math.min(Math.max((mw - low) / (high - low), 0), 1) : 0);
  return svg('svg.bar', { width: barWidth, height: 14, 'aria-hidden': 'true' },
    svg('rect.track', { x: 1, y: 3, width: barWidth - 2, height: 8, rx: 2 }),
    Number.isFinite(to) && svg(`rect.${full ? 'full' : 'used'}`, { x: Math.min(x(from), x(to)), y: 3, width: Math.abs(x(to) - x(from)), height: 8, rx: 2 }),
    frame && svg('rect.frame', { x: x(frame[0]), y: 1, width: Math.max(x(frame[1]) - x(frame[0]), 1), height: 12, rx: 1 }),
    Number.isFinite(tick) && svg('path.tick', { d: `M${x(tick)} 0V14` }));
}

const notKnown = (why) => h('span.quiet', { title: why }, 'Not known');

// because adds to a limit what keeps a generator there: a margin in $/MWh, or else its ramp rate.
function because(limit, margin, reason, unableToRamp) {
  const why = margin > halfCent ? reason : unableToRamp && 'cannot ramp yet';
  return [limit, why && h('span.quiet', `: ${why}`)];
}

// position says why a generator has its set point. `held` and `bid_lost` are those of its region.
function position(g) {
  if (g.held && g.mw !== undefined) return tag('warn', 'Held');
  if (g.bid_lost) return notKnown('The agent no longer has the offer that it bid.');
  if (!g.in_service) return tag('plain', 'Out of service');
  if (g.mw === undefined) return '';
  if (g.pmax - g.pmin < nearMW) return Math.abs(g.pmax) < nearMW ? tag('plain', 'Unavailable') : 'Fixed';
  if (g.mw > g.pmax - nearMW) return because('At maximum', g.lmp - offer(g), 'offer below the price', g.low_mw > g.mw - nearMW);
  if (g.mw < g.pmin + nearMW) return because(Math.abs(g.mw) < nearMW ? 'Idle' : 'At minimum', offer(g) - g.lmp, 'offer above the price', g.high_mw < g.mw + nearMW);
  if (g.high_mw === undefined) return notKnown('The agent has restarted, and no longer has the ramp window.');
  if (g.mw > g.high_mw - nearMW) return tag('warn', 'Ramping up');
  if (g.mw < g.low_mw + nearMW) return tag('warn', 'Ramping down');
  return g.curve?.some((p, i) => Math.abs(p.mw - g.mw) < nearMW && g.curve[i + 1]?.mw === p.mw) ? 'At a step' : 'Marginal';
}

const ramped = (g) => g.in_service && (g.low_mw > g.pmin || g.high_mw < g.pmax);

// offer is the price of a generator's last MW or, at its minimum, of its next.
function offer({ curve, mw, pmin, c1, c2 }) {
  if (!curve || mw === undefined) return c1 + 2 * c2 * mw;
  const next = curve.findIndex((p) => p.mw > (mw < pmin + nearMW ? mw + nearMW : mw - nearMW));
  if (next <= 0) return curve.at(next).price;
  const [a, b] = [curve[next - 1], curve[next]];
  return a.price + (b.price - a.price) * Math.min((mw - a.mw) / (b.mw - a.mw), 1);
}

// offerCurve draws a curve's price over its output, with a dot at the set point. It spans the
// curve's own points, so that a unit which has been derated still shows all that it offers.
function offerCurve(g) {
  if (!g.curve) return h('span.quiet', g.c2 > 0 ? 'Quadratic' : 'Flat');
  const [first, last] = [g.curve[0], g.curve.at(-1)];
  const [lowMW, highMW] = [Math.min(first.mw, g.pmin), Math.max(last.mw, g.pmax)];
  const share = (value, low, high) => (high > low ? (value - low) / (high - low) : 0.5);
  const x = (mw) => (3 + (curveWidth - 6) * share(mw, lowMW, highMW)).toFixed(1);
  const y = (at) => (curveHeight - 3 - (curveHeight - 6) * share(at, first.price, last.price)).toFixed(1);
  const points = [{ ...first, mw: lowMW }, ...g.curve, { ...last, mw: highMW }];
  return svg('svg.curve', { width: curveWidth, height: curveHeight, role: 'img' },
    svg('title', g.curve.map((p) => `${number(p.mw, 2)} MW at ${dollars(p.price)}`).join('\n')),
    svg('polyline', { points: points.map((p) => `${x(p.mw)},${y(p.price)}`).join(' ') }),
    g.in_service && g.mw !== undefined && svg('circle', { cx: x(g.mw), cy: y(offer(g)), r: 2.5 }));
}

// generatorRows gives each generator of an agent's detail what its columns need of the region and of its bus.
export function generatorRows(d) {
  const dead = new Map(d.buses.filter((b) => b.status === 'dead').map((b) => [b.bus, b]));
  return d.generators.map((g) => ({ ...g, held: d.in_force?.absent, bid_lost: d.bid_lost, deadBus: dead.get(g.bus) }));
}

export const generatorColumns = [
  { name: 'Generator', value: (g) => -g.gen, kind: 'wide', cell: (g) => known.roster?.generator(g.gen, g.bus) ?? g.gen },
  numeric('Set point', (g) => g.mw, power),
  change('Change', (g) => g.mw - g.previous_mw, 1),
  numeric('Offer', (g) => (g.in_service ? offer(g) : NaN), price),
  numeric('Price', (g) => g.lmp, (x, g) => [priceMark(g.deadBus), h('a', { href: `#/history?bus=${g.bus}`, title: 'Why this price' }, price(x))]),
  { name: 'State', value: (g) => Number(position(g) === 'Marginal'), cell: position },
  numeric('Telemetry', (g) => g.telemetry_mw, power),
  numeric('Min', (g) => g.pmin, power),
  {
    name: 'In limits', value: (g) => (g.mw - g.pmin) / (g.pmax - g.pmin),
    cell: (g) => g.in_service && bar(g.pmin, g.pmax, g.pmin, g.mw, g.previous_mw, false, ramped(g) && [g.low_mw, g.high_mw]),
  },
  numeric('Max', (g) => g.pmax, power),
  { name: 'Ramp window', value: (g) => g.high_mw - g.low_mw, kind: 'figure', cell: (g) => (ramped(g) ? `${power(g.low_mw)} to ${power(g.high_mw)}` : '–') },
  { name: 'Curve', value: (g) => g.curve?.at(-1).price, cell: offerCurve },
];

// storeState says what a store is doing, or why it can do no more.
function storeState(s) {
  if (s.mwh === undefined) return tag('warn', 'No reading: idle');
  if (s.held) return tag('warn', 'Held: its energy is no longer followed');
  if (!s.in_service) return tag('plain', 'Out of service');
  if (Math.abs(s.mw) > nearMW) return s.mw > 0 ? 'Discharging' : 'Charging';
  return s.mwh < s.min_mwh + nearMW ? 'Empty' : s.mwh > s.max_mwh - nearMW ? 'Full' : 'Idle';
}

export const isStore = (g) => g.mwh !== undefined || g.max_mwh !== undefined;

export const storeColumns = [
  { ...generatorColumns[0], name: 'Store' },
  numeric('Set point, MW', (s) => s.mw, (x) => signed(x, 1)),
  { name: 'State', value: (s) => s.mw, cell: storeState },
  numeric('Energy, MWh', (s) => s.mwh, power),
  numeric('Min', (s) => s.min_mwh, power),
  { name: 'Charge', value: (s) => s.mwh / s.max_mwh, cell: (s) => s.max_mwh !== undefined && bar(0, s.max_mwh, 0, s.mwh, s.min_mwh) },
  numeric('Max', (s) => s.max_mwh, power),
];

// These two are of a line or a tie, whose flow is under a key.
export const flowColumn = (key) => numeric('Flow, MW', (b) => (b.in_service ? b[key] : NaN),
  (x, b) => (Math.abs(x) > b.limit_mw + 2 * nearMW ? tag('bad', `Overloaded: ${signed(x, 1)}`) : signed(x, 1)), (b) => Math.abs(b[key]));

export function loadingColumn(key, binds, open) {
  const loading = (b) => Math.abs(b[key]) / b.limit_mw;
  const cell = (b) => h('span.gauge', bar(-b.limit_mw, b.limit_mw, 0, b[key], 0, binds(b)), `${number(100 * loading(b))}%`);
  return { name: 'Loading', value: loading, cell: (b) => (b.in_service ? Number.isFinite(loading(b)) && cell(b) : open?.()) };
}

export const tieColumns = [
  { name: 'Tie', value: (t) => -t.branch, kind: 'wide major', cell: (t) => known.roster?.branch(t.branch) ?? t.branch },
  { name: 'To', value: (t) => -t.neighbour, kind: 'wide minor', cell: (t) => known.roster?.title(t.neighbour) ?? t.neighbour },
  flowColumn('export_mw'),
  loadingColumn('export_mw', (t) => Boolean(t.shadow_price), () => tag('plain', 'Open')),
  numeric('Limit', (t) => t.limit_mw, power),
  numeric('Price here', (t) => t.lmp, price),
  numeric('There', (t) => t.far_lmp, price),
  numeric('Shadow price', (t) => Math.abs(t.shadow_price) || NaN, price),
];

// priceMark comes before a price that is not the bus's own, or that its region had no part in.
export const priceMark = (bus) => bus?.status &&
  [tag('warn', bus.status !== 'dead' ? 'Held' : bus.priced_as ? `Dead: priced as bus ${bus.priced_as}` : 'Dead'), ' '];

export const busColumns = [
  { name: 'Bus', value: (b) => -b.bus, kind: 'wide', cell: (b) => h('a', { href: `#/history?bus=${b.bus}` }, known.roster?.bus(b.bus) ?? b.bus) },
  numeric('Load, MW', (b) => b.load_mw, (x) => number(x, 2)),
  numeric('Shortage', (b) => b.shortage_mw, violated),
  numeric('Surplus', (b) => b.surplus_mw, violated),
  numeric('Price, $/MWh', (b) => b.lmp, (x, b) => [priceMark(b), price(x)]),
  numeric('Before', (b) => b.previous_lmp, price),
  change('Change', (b) => b.lmp - b.previous_lmp, 2),
  numeric('Load pays, $/h', (b) => b.lmp * (b.load_mw - (b.shortage_mw ?? 0)), (x) => number(x)),
];
