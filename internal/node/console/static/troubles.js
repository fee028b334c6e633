// What deserves an alarm, and whose trouble it is.
//
// A trouble has an id, a scope, a title and content, its `first` and `last` interval, and its
// causes. The scope is "own" or "other" on an agent's console, and "pool" for what concerns everyone alike.

import { ownRegion } from './api.js';
import { foreign } from './dom.js';
import { count, span } from './format.js';
import { deed } from './panels/ledger.js';
import { shortfall } from './panels/reserves.js';
import { sentences, sums } from './panels/violations.js';
import { known } from './watch.js';

// byScope sorts items into [scope, items] pairs.
const byScope = (items, isOwn) => [...Map.groupBy(items, (item) => (!ownRegion ? 'pool' : isOwn(item) ? 'own' : 'other'))];

// A dispatch lists a tie under only one of its ends, and an interface under only one of its regions.
const ownViolation = (v) => v.region === ownRegion || known.roster.touches(ownRegion, v);

function violations(regions) {
  return byScope(regions.flatMap((r) => r.violations), ownViolation).map(([scope, list]) => ({
    kind: 'violations', scope, title: 'Limits give way.', content: sentences(sums(list)), sizeMW: list.reduce((mw, v) => mw + v.mw, 0),
    // An operator is told of each new bus or line of its own, and of others only by region.
    causes: list.map((v) => `${v.kind} ${v.region} ${scope === 'own' ? [v.bus, v.branch, (v.contingency || v.named_contingency) && 'pair', v.interface, v.held] : ''}`),
  }));
}

const mostShortfalls = 3;

function shortfalls(summary) {
  const short = (summary.requirements ?? []).filter((q) => q.short_mw > 0).sort((a, b) => b.short_mw - a.short_mw);
  return short.length === 0 ? [] : [{
    kind: 'reserve', scope: 'pool', title: 'Reserve is short.', causes: short.map((q) => `${q.zone} ${q.product}`),
    content: [
      short.slice(0, mostShortfalls).map((q) => shortfall({ ...q, roster: known.roster?.of({ summary }) })),
      short.length > mostShortfalls && ` And ${count(short.length - mostShortfalls, 'more shortfall')}.`,
    ],
  }];
}

// flagged finds the regions for which a dispatch sets a flag, which is also the trouble's kind.
function flagged(regions, kind, title, what) {
  return byScope(regions.filter((r) => r[kind]), (r) => r.region === ownRegion).map(([scope, list]) => ({
    kind, scope, title, causes: list.map((r) => r.region),
    content: [' ', known.roster.title(list[0].region), list.length > 1 ? ` and ${count(list.length - 1, 'other')} have ` : ' has ', what],
  }));
}

const absences = (regions) => [
  ...flagged(regions, 'absent', 'Left out of the dispatch.', 'no new set points.'),
  ...flagged(regions, 'unguarded', 'Not secure.', 'lines that are not guarded against outages.'),
];

const staleInputs = (regions) => regions.filter((r) => r.region === ownRegion && !r.absent && r.inputs < r.covered).map((r) => ({
  kind: 'stale', scope: 'own', title: 'Stale inputs.', causes: [],
  content: r.inputs > 0 ? ` The region was dispatched on the inputs of interval ${r.inputs}.` : ' The region was dispatched on its base case.',
}));

const refusals = (summary) => (summary.status !== 'refused' ? [] : [{
  kind: 'refused', scope: 'pool', title: 'No new dispatch.', causes: [], content: [` Interval ${span(summary)} was refused: `, foreign(summary.reason ?? '')],
}]);

// troublesIn finds those of an interval, given the regions of the dispatch in force after it.
export const troublesIn = (summary, regions) => [...violations(regions), ...shortfalls(summary), ...absences(regions), ...staleInputs(regions), ...refusals(summary)]
  .map(({ kind, ...t }) => ({ ...t, id: `${t.scope} ${kind}`, first: summary.first_interval, last: summary.interval, href: `#/intervals/${summary.interval}` }));

// lies are everyone's concern. A proof against the operator's own key is graver still: it has been barred.
export const lies = (proofs) => [...Map.groupBy(proofs, (p) => (p.party === `agent-${ownRegion}` ? 'own' : 'pool'))].map(([scope, list]) => {
  const newest = list.reduce((a, b) => (b.interval >= a.interval ? b : a));
  return {
    id: `${scope} lie`, scope, proven: true, title: 'A lie is proven.', causes: list.map((p) => p.digest), first: newest.interval, last: newest.interval,
    content: ` In interval ${newest.interval}, ${deed(newest)}. The key that it used is barred.${list.length > 1 ? ` There are ${list.length} proofs in all.` : ''}`,
    href: list.length > 1 ? '#/incidents' : `#/incidents/${newest.digest}`,
  };
});
