// Limits that gave way at their penalty prices.

import { h, heading, table, tag } from '../dom.js';
import { count, dollars, megawatts } from '../format.js';
import { known } from '../watch.js';

const kinds = { shortage: 'Shortage', surplus: 'Surplus', overload: 'Overload', losses: 'Loss mismatch' };

export const violationsIn = (market) => (market?.regions ?? []).flatMap((r) => r.violations).map((v) => ({ ...v, roster: known.roster?.of(market), at: market.summary.interval }));

const rosterOf = (v) => v.roster ?? known.roster;

function place(v) {
  if (v.kind === 'overload') return rosterOf(v)?.limit(v) ?? (v.interface ? `Interface ${v.interface}` : `Branch ${v.branch}`);
  return [v.held && 'Held exchange, at ', v.kind === 'losses' && 'Island of ', rosterOf(v)?.bus(v.bus) ?? `Bus ${v.bus}`];
}

// linked leads from a bus to why it had its price.
const linked = (v) => (v.bus ? h('a', { href: `#/history?bus=${v.bus}${v.at ? `&at=${v.at}` : ''}` }, place(v)) : place(v));

const noun = (v) => (v.contingency || v.named_contingency ? 'Contingency overload' : kinds[v.kind]);
const kindOf = (v) => noun(v) + (v.held ? ' of held exchange' : '');

const regionOf = (v) => rosterOf(v)?.title(v.region) ?? `Region ${v.region}`;

export const violationColumns = [
  { name: 'Kind', value: (v) => -Object.keys(kinds).indexOf(v.kind), cell: (v) => tag('bad', kindOf(v)) },
  { name: 'Where', value: (v) => -(v.bus ?? v.branch ?? v.interface), kind: 'wide major wraps', cell: linked },
  { name: 'Region', value: (v) => -v.region, kind: 'wide minor', cell: regionOf },
  { name: 'MW', value: (v) => v.mw, kind: 'figure', cell: (v) => megawatts(v.mw) },
  { name: 'Price, $/MWh', value: (v) => v.price, kind: 'figure', cell: (v) => dollars(v.price, 0) },
  { name: 'Penalty, $/h', value: (v) => v.mw * v.price, kind: 'figure', cell: (v) => dollars(v.mw * v.price, 0) },
];

// sums adds up some violations by kind and region, and puts the largest first.
export const sums = (violations) => [...Map.groupBy(violations, (v) => `${kindOf(v)} ${v.region}`).values()]
  .map((list) => ({ ...list[0], places: list.length, mw: list.reduce((mw, v) => mw + v.mw, 0) })).sort((a, b) => b.mw - a.mw);

// sentences has one for each kind among some sums, with its MW, price and place.
export const sentences = (all) => Object.keys(kinds)
  .flatMap((kind) => [...Map.groupBy(all.filter((s) => s.kind === kind), kindOf).values()])
  .map((list) => {
    const [first] = list;
    const where = list.length > 1 ? count(list.length, 'region') : [regionOf(first), first.places === 1 && !first.held && [' (', place(first), ')']];
    const worst = list.length > 1 && [', most in ', regionOf(first)];
    return [` ${noun(first)} of ${megawatts(list.reduce((mw, s) => mw + s.mw, 0))} MW at ${dollars(first.price, 0)}/MWh in ${first.held ? 'the held exchange of ' : ''}`, where, worst, '.'];
  });

// regionFacts are for one region's card.
export const regionFacts = (violations) =>
  sums(violations).map((s) => [h('strong.violated', kindOf(s)), `${megawatts(s.mw)} MW at ${dollars(s.price, 0)}`]);

// worstViolations lists the regions that are worst off.
export function worstViolations(market, most) {
  const all = sums(violationsIn(market));
  const several = (s) => (s.kind === 'overload' ? `${s.places} limits` : `${s.held ? 'Held exchange, at ' : ''}${s.places} ${s.kind === 'losses' ? 'islands' : 'buses'}`);
  return [
    heading(h('a', { href: `#/intervals/${market.summary.interval}` }, 'Violations'), all.length > most && `the largest ${most} of ${all.length} · `, `penalty ${dollars(market.summary.penalty, 0)}/h`),
    table([
      { title: 'Kind', cell: (s) => tag('bad', kinds[s.kind]) },
      { title: 'Region', kind: 'wide', cell: (s) => [regionOf(s), h('span.quiet', ' · ', s.places > 1 ? several(s) : place(s))] },
      { title: 'MW', kind: 'figure', cell: (s) => megawatts(s.mw) },
      { title: 'Price', kind: 'figure', cell: (s) => dollars(s.price, 0) },
    ], all.slice(0, most)),
  ];
}
