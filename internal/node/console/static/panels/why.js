// @ts-check
// Why a bus's price is what it is: energy, and what each binding limit adds.

import { get, lasting } from '../api.js';
import { empty, foreign, h, heading, loading, patch, svg, table, tag } from '../dom.js';
import { count, dollars, number, signed } from '../format.js';
import { known, verified } from '../watch.js';
import { priceMark } from './equipment.js';

/**
 * The first two are as in docs/openapi.yaml. A row is a line of the table, and one that is whole has no bar.
 * @typedef {{branch?: number, contingency?: number, named_contingency?: number, interface?: number, region: number, shadow_price: number,
 *   shift_factor: number, price: number, flow_mw: number, limit_mw: number}} Part
 * @typedef {{interval: number, lmp: number, energy: number, loss: number, congestion: number, no_split?: string,
 *   split?: {island: number, unexplained: number, limits: Part[]}}} Explanation
 * @typedef {{name: unknown, price: number, whole?: boolean, total?: boolean, flow?: string, limit?: string, shadow?: string, shift?: string}} Row
 * @typedef {import('../roster.js').Roster} Roster
 */

const halfCent = 0.005;
const barWidth = 160;
const askAgainMs = 10000; // for a split that the replicas could not give

/** @type {(name: string, note: string) => unknown[]} */
const named = (name, note) => [name, h('span.quiet', ` · ${note}`)];

/**
 * A limit's figures count in the direction in which it binds, but for an interface's flow and limit, which have their own signs.
 * @param {Part} l @param {Roster} roster @returns {Row}
 */
function limitRow(l, roster) {
  const side = Math.sign(l.shadow_price);
  const flowMW = l.interface ? l.flow_mw : side * l.flow_mw;
  const over = (l.interface ? side : 1) * (flowMW - l.limit_mw) > 0.01;
  return {
    name: [roster.limit({ branch: l.branch, contingency: l.contingency, named_contingency: l.named_contingency, interface: l.interface }), h('span.quiet', ` · region ${l.region}`), over && [' ', tag('bad', 'Overloaded')]], price: l.price,
    flow: number(flowMW, 1), limit: number(l.limit_mw, 1), shadow: dollars(Math.abs(l.shadow_price)), shift: signed(side * l.shift_factor, 4),
  };
}

/**
 * rows add up to the price. Beyond the largest few limits, the rest share one row.
 * @param {Explanation} e @param {Roster} roster @param {number} most @returns {Row[]}
 */
function rows(e, roster, most) {
  const { island = 0, unexplained = 0, limits = [] } = e.split ?? {};
  const felt = limits.filter((l) => Math.abs(l.price) >= halfCent).sort((a, b) => Math.abs(b.price) - Math.abs(a.price));
  const shown = felt.slice(0, most);
  /** @param {Part[]} list */
  const sum = (list) => list.reduce((total, l) => total + l.price, 0);
  /** @param {unknown} name @param {number} price */
  const unless0 = (name, price) => Math.abs(price) >= halfCent && { name, price };
  return [
    { name: named('Energy', e.loss === 0 ? 'the pool’s mean price, weighted by load' : 'its island’s mean price, weighted by losses'), price: e.energy, whole: true },
    unless0('Losses', e.loss),
    !e.split && { name: named('Congestion', 'all binding limits together'), price: e.congestion },
    unless0(e.loss === 0 ? named('Its island', 'the grid is in pieces, and each has its own level')
      : named('Congestion at the loads', 'their mean in its island, from which each limit’s part counts'), island),
    ...shown.map((l) => limitRow(l, roster)),
    limits.length > shown.length && {
      name: [count(limits.length - shown.length, `${shown.length > 0 ? 'other ' : ''}binding limit`), ' ',
        felt.length > most ? h('button', { type: 'button', 'data-more': '' }, 'Show more') : h('span.quiet', '· under a cent each')],
      price: sum(limits) - sum(shown),
    },
    unless0([tag('bad', 'Unexplained'), ' The signed price does not follow from the regions’ networks.'], unexplained),
  ].filter((row) => row !== false);
}

/**
 * rounding is a row for what the others miss of the price once each is shown to the cent, if they miss any.
 * @param {Row[]} parts @param {number} price @returns {Row[]}
 */
function rounding(parts, price) {
  const cents = (/** @type {number} */ x) => Math.sign(x) * Number(number(x, 2).replace(/\D/g, '')); // as it is shown
  const missed = parts.reduce((left, row) => left - cents(row.price), cents(price));
  return missed === 0 ? [] : [{ name: named('Rounding', 'of these parts to the cent'), price: missed / 100 }];
}

/** @param {Row[]} all @param {boolean} detailed */
function columns(all, detailed) {
  const largest = Math.max(halfCent, ...all.filter((r) => !r.whole).map((r) => Math.abs(r.price)));
  const middle = barWidth / 2;
  /** @param {Row} row */
  const bar = ({ price, whole }) => !whole && svg('svg.bar', { width: barWidth, height: 14, 'aria-hidden': 'true' },
    svg(`rect.${price > 0 ? 'full' : 'used'}`, { x: middle * (1 + Math.min(price, 0) / largest), y: 3, width: (middle * Math.abs(price)) / largest, height: 8 }),
    svg('path.tick', { d: `M${middle} 0V14` }));
  /** @param {Row} r */
  const amount = (r) => (r.total ? h('strong', number(r.price, 2)) : (r.whole ? number : signed)(r.price, 2));
  /** @param {string} title @param {keyof Row} key @param {string} kind */
  const plain = (title, key, kind = 'figure') => ({ title, kind, cell: (/** @type {Row} */ r) => r[key] });
  return [
    plain('Part', 'name', 'wide wraps'),
    { title: '$/MWh', kind: 'figure', cell: amount },
    { title: '', cell: bar },
    ...detailed ? [plain('Flow, MW', 'flow'), plain('Limit, MW', 'limit'), plain('Shadow price', 'shadow'), plain('Shift factor', 'shift')] : [],
  ];
}

/** @param {Explanation} e */
function note(e) {
  if (!e.split) return ['The congestion cannot be split by limit: ', foreign(e.no_split), '.'];
  if (e.split.limits.length === 0) return 'No limit binds.';
  return [
    'A shift factor is how much of one more MW made here would press on the limit. A negative one relieves it, which raises the price by that share of the shadow price.',
    verified() && ' The price, the energy and the shadow prices are verified. Nothing signs the shift factors, flows and limits: a majority of the replicas gave the same.',
  ];
}

/** @param {Explanation} e @param {number} most */
function explanation(e, most) {
  const { roster, summaries } = /** @type {{roster: Roster, summaries: {interval: number}[]}} */ (/** @type {unknown} */ (known));
  const all = rows(e, roster.of({ summary: summaries.find((s) => s.interval === e.interval) ?? {} }), most);
  all.push(...rounding(all, e.lmp));
  const total = { name: [h('strong', 'Price'), ' ', priceMark(e)], price: e.lmp, whole: true, total: true };
  return [
    heading([`Why ${dollars(e.lmp)}`, h('span.quiet.note', `in the dispatch of interval ${e.interval}`)],
      e.split && verified() && h('span.word', 'the split is the replicas’ word')),
    table(columns(all, all.some((r) => r.flow)), [...all, total]),
    h('p.footnote', note(e)),
  ];
}

/**
 * why returns how to fill an element for an interval. The last explanation, which names its own, stays up until the next has come.
 * @param {HTMLElement} element @param {number} bus
 */
export function why(element, bus) {
  /** @type {{interval: number, atMs: number, read: () => {value?: Explanation, error?: Error}} | undefined} */
  let asked;
  /** @type {Explanation | undefined} */
  let shown;
  let most = 6;
  element.onclick = ({ target }) => {
    if (!shown || !(target instanceof HTMLElement && 'more' in target.dataset)) return;
    most *= 4;
    patch(element, explanation(shown, most));
  };
  return (/** @type {number} */ interval) => {
    const last = asked?.read();
    const lacking = asked && last?.value?.no_split && performance.now() > asked.atMs + askAgainMs;
    if (!asked || ((last?.value || last?.error) && (interval !== asked.interval || lacking))) {
      asked = { interval, atMs: performance.now(), read: lasting(() => get(`v1/intervals/${interval}/buses/${bus}`, 60000)) };
    }
    const { value, error } = asked.read();
    if (value && value !== shown) patch(element, explanation(value, most));
    shown = error ? undefined : value ?? shown;
    if (!shown) patch(element, heading('Why this price'), error ? empty(`Interval ${asked.interval} cannot be explained: ${error.message}.`) : loading());
  };
}
