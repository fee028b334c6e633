// An operator's own limits, lines and outages.

import { ownRegion } from '../api.js';
import { h, tag } from '../dom.js';
import { dollars, megawatts, number } from '../format.js';
import { Search } from '../search.js';
import { known } from '../watch.js';
import { flowColumn, loadingColumn } from './equipment.js';

// ownLimits are those that bind on the region's branches and interfaces, or for the loss of one of its branches. Its
// own part of the dispatch has some. The rest are listed under other regions, and so need the whole of the same dispatch.
export function ownLimits(d) {
  const { roster, market } = known;
  const others = roster && market?.summary.interval === d.in_force?.interval ? market?.regions.filter((r) => r.region !== ownRegion) ?? [] : [];
  const borne = (l) => roster.touches(ownRegion, l);
  return [
    ...(d.in_force?.constraints ?? []).map((l) => ({ ...l, region: ownRegion, own: true })),
    ...others.flatMap((r) => r.binding).filter((l) => borne(l) || roster.lostIn(l).some((branch) => borne({ branch }))).map((l) => ({ ...l, own: borne(l) })),
  ];
}

const limitKind = (l) => (l.interface ? 'Interface' : l.contingency || l.named_contingency ? 'Contingency' : 'Rating');

export const limitColumns = [
  { name: 'Limit', value: (l) => -(l.branch ?? l.interface), kind: 'wide wraps', cell: (l) => known.roster?.limit(l) ?? l.branch ?? l.interface },
  { name: 'Kind', value: (l) => limitKind(l).length, cell: limitKind },
  { name: 'Whose', value: (l) => Number(l.own), cell: (l) => (l.own ? 'Yours' : `Region ${l.region}’s, for the loss of yours`) },
  { name: 'Overload, MW', value: (l) => l.overload_mw, kind: 'figure', cell: (l) => (l.overload_mw ? h('strong.violated', megawatts(l.overload_mw)) : '–') },
  { name: 'Shadow price', value: (l) => Math.abs(l.shadow_price), kind: 'figure', cell: (l) => dollars(Math.abs(l.shadow_price)) },
];

// withLimits says of each line whether it binds, and how many others bind for its loss.
export function withLimits(lines, limits) {
  const [on, forLoss] = [Map.groupBy(limits, (l) => l.branch), Map.groupBy(limits.flatMap((l) => known.roster?.lostIn(l) ?? l.contingency), (branch) => branch)];
  return lines.map((line) => ({ ...line, binds: on.has(line.branch), loads: forLoss.get(line.branch)?.length ?? 0 }));
}

const bus = (id) => h('a', { href: `#/history?bus=${id}` }, known.roster?.bus(id) ?? id);
const rating = (name, key) => ({ name, value: (l) => l[key], kind: 'figure', cell: (l) => (l[key] ? number(l[key], 1) : '–') });
const lineState = (l) => (!l.in_service ? tag('plain', 'Out') : [l.binds && tag('warn', 'Binding'), ' ', l.loads > 0 && tag('warn', 'Its loss binds')]);

export const lineColumns = [
  { name: 'Line', value: (l) => -l.branch, kind: 'wide third', cell: (l) => known.roster?.branch(l.branch) ?? l.branch },
  { name: 'From', value: (l) => -l.from, kind: 'wide third', cell: (l) => bus(l.from) },
  { name: 'To', value: (l) => -l.to, kind: 'wide third', cell: (l) => bus(l.to) },
  flowColumn('flow_mw'),
  loadingColumn('flow_mw', (l) => l.binds),
  rating('Rating', 'limit_mw'),
  rating('Emergency', 'emergency_mw'),
  { name: 'State', value: (l) => 4 * l.binds + 2 * (l.loads > 0) + !l.in_service, cell: lineState },
];

const linkEnd = (name, side) => ({ name, value: (l) => -l[side], kind: 'wide third', cell: (l) => [bus(l[side]), `, region ${l[`${side}_region`]}`] });

export const linkColumns = [
  { name: 'Link', value: (l) => -l.link, cell: (l) => l.link },
  linkEnd('From', 'from'),
  linkEnd('To', 'to'),
  { name: 'Set point, MW', value: (l) => Math.abs(l.mw), kind: 'figure', cell: (l) => (l.in_service ? number(l.mw, 1) : tag('plain', 'Out')) },
];

// outages lists the lines, ties and generators that are out of service. A unit that offers nothing is as good as out.
export const outages = (d) => [
  ...d.lines.filter((l) => !l.in_service).map((l) => ({ ...l, what: 'Line', mw: l.limit_mw })),
  ...d.ties.filter((t) => !t.in_service).map((t) => ({ ...t, what: 'Tie', mw: t.limit_mw })),
  ...d.generators.filter((g) => !g.in_service || (g.pmin === 0 && g.pmax === 0)).map((g) => ({ ...g, what: 'Generator', mw: g.pmax })),
];

export const outageColumns = [
  { name: 'Equipment', value: (o) => -(o.branch ?? o.gen), kind: 'wide', cell: (o) => (o.gen ? known.roster?.generator(o.gen, o.bus) : known.roster?.branch(o.branch)) ?? o.gen ?? o.branch },
  { name: 'Kind', value: (o) => -o.what.length, cell: (o) => o.what },
  { name: 'Rated MW', value: (o) => o.mw, kind: 'figure', cell: (o) => (o.mw ? number(o.mw, 1) : '–') },
];

// matching keeps the rows that have to do with some equipment, or with a neighbour.
export function matching(text, rows) {
  const search = new Search(text);
  const fields = { bus: 'buses', from: 'buses', to: 'buses', gen: 'generators', branch: 'branches', contingency: 'branches', interface: 'interfaces' };
  const is = (id, kind) => search.numbers(kind, id) || search.names(known.roster?.names[kind]?.get(id));
  const ends = (row) => known.roster?.tieEnds.get(row.branch) ?? [];
  const leadsTo = (id) => !search.bare && (search.numbers('regions', id) || search.names(known.roster?.region(id)?.name));
  const matches = (row) => Object.entries(fields).some(([field, kind]) => is(row[field], kind)) || ends(row).some((id) => is(id, 'buses')) || leadsTo(row.neighbour ?? row.region);
  return search.text ? rows.filter(matches) : rows;
}
