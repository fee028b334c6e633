// Why a bus's price is what it is: energy, and what each binding limit adds.

import { get, lasting } from '../api.js';
import { empty, foreign, h, heading, loading, patch, svg, table, tag } from '../dom.js';
import { count, dollars, number, signed } from '../format.js';
import { known, verified } from '../watch.js';
import { priceMark } from './equipment.js';

const halfCent = 0.005;
const barWidth = 160;
const askAgainMs = 10000; // for a split that the replicas could not give

const named = (name, note) => [name, h('span.quiet', ` · ${note}`)];

// A limit's figures count in the direction in which it binds, but for an interface's flow and limit, which have their own signs.
function limitRow(l, roster) {
  const side = Math.sign(l.shadow_price);
  const flowMW = l.interface ? l.flow_mw : side * l.flow_mw;
  const over = (l.interface ? side : 1) * (flowMW - l.limit_mw) > 0.01;
  return {
    name: [roster.limit(l), h('span.quiet', ` · region ${l.region}`), over && [' ', tag('bad', 'Overloaded')]], price: l.price,
    flow: number(flowMW, 1), limit: number(l.limit_mw, 1), shadow: dollars(Math.abs(l.shadow_price)), shift: signed(side * l.shift_factor, 4),
  };
}

// rows add up to the price. Beyond the largest few limits, the rest share one row.
function rows(e, roster, most) {
  const { island, unexplained, limits = [] } = e.split ?? {};
  const felt = limits.filter((l) => Math.abs(l.price) >= halfCent).sort((a, b) => Math.abs(b.price) - Math.abs(a.price));
  const shown = felt.slice(0, most);
  const sum = (list) => list.reduce((total, l) => total + l.price, 0);
  const unless0 = (name, price) => Math.abs(price) >= halfCent && { name, price };
  return [
    { name: named('Energy', 'the pool’s mean price, weighted by load'), price: e.energy, whole: true },
    unless0('Losses', e.loss),
    !e.split && { name: named('Congestion', 'all binding limits together'), price: e.congestion },
    unless0(named('Its island', 'the grid is in pieces, and each has its own level'), island),
    ...shown.map((l) => limitRow(l, roster)),
    limits.length > shown.length && {
      name: [count(limits.length - shown.length, `${shown.length > 0 ? 'other ' : ''}binding limit`), ' ',
        felt.length > most ? h('button', { type: 'button', 'data-more': '' }, 'Show more') : h('span.quiet', '· under a cent each')],
      price: sum(limits) - sum(shown),
    },
    unless0([tag('bad', 'Unexplained'), ' The signed price does not follow from the regions’ networks.'], unexplained),
  ].filter(Boolean);
}

function columns(all, split) {
  const largest = Math.max(halfCent, ...all.filter((r) => !r.whole).map((r) => Math.abs(r.price)));
  const middle = barWidth / 2;
  const bar = ({ price, whole }) => !whole && svg('svg.bar', { width: barWidth, height: 14, 'aria-hidden': 'true' },
    svg(`rect.${price > 0 ? 'full' : 'used'}`, { x: middle * (1 + Math.min(price, 0) / largest), y: 3, width: (middle * Math.abs(price)) / largest, height: 8 }),
    svg('path.tick', { d: `M${middle} 0V14` }));
  const detail = (title, key) => split?.limits.length > 0 && { title, kind: 'figure', cell: (r) => r[key] };
  return [
    { title: 'Part', kind: 'wide wraps', cell: (r) => r.name },
    { title: '$/MWh', kind: 'figure', cell: (r) => r.total ?? (r.whole ? number(r.price, 2) : signed(r.price, 2)) },
    { title: '', cell: bar },
    detail('Flow, MW', 'flow'), detail('Limit, MW', 'limit'), detail('Shadow price', 'shadow'), detail('Shift factor', 'shift'),
  ].filter(Boolean);
}

function note(e) {
  if (!e.split) return ['The congestion cannot be split by limit: ', foreign(e.no_split), '.'];
  if (e.split.limits.length === 0) return 'No limit binds.';
  return [
    'A shift factor is how much of one more MW made here would press on the limit. A negative one relieves it, which raises the price by that share of the shadow price.',
    verified() && ' The price, the energy and the shadow prices are verified. Nothing signs the shift factors, flows and limits: a majority of the replicas gave the same.',
  ];
}

function explanation(e, most) {
  const roster = known.roster.of({ summary: known.summaries.find((s) => s.interval === e.interval) ?? {} });
  const all = rows(e, roster, most);
  const total = { name: [h('strong', 'Price'), ' ', priceMark(e)], total: h('strong', number(e.lmp, 2)), whole: true };
  return [
    heading([`Why ${dollars(e.lmp)}`, h('span.quiet.note', `in the dispatch of interval ${e.interval}`)],
      e.split && verified() && h('span.word', 'the split is the replicas’ word')),
    table(columns(all, e.split), [...all, total]),
    h('p.footnote', note(e)),
  ];
}

// why returns how to fill an element for an interval. The last explanation, which names its own, stays up until the next has come.
export function why(element, bus) {
  let [asked, read, shown, drawn, most] = [{}, undefined, undefined, undefined, 6];
  element.onclick = ({ target: { dataset } }) => {
    if (!('more' in dataset)) return;
    most *= 4;
    patch(element, explanation(shown, most));
  };
  return (interval) => {
    const waiting = read && !read().value && !read().error;
    const lacking = shown?.no_split && performance.now() > asked.atMs + askAgainMs;
    if (!waiting && (interval !== asked.interval || lacking)) {
      asked = { interval, atMs: performance.now() };
      read = lasting(() => get(`v1/intervals/${interval}/buses/${bus}`, 60000));
    }
    const { value, error } = read();
    shown = error ? undefined : value ?? shown;
    if (!shown) patch(element, heading('Why this price'), error ? empty(`Interval ${asked.interval} cannot be explained: ${error.message}.`) : loading());
    else if (shown !== drawn) patch(element, explanation(shown, most));
    drawn = shown;
  };
}
