// One committed interval: its outcome, and the dispatch that held after it.

import { get, lasting } from '../api.js';
import { empty, facts, foreign, h, heading, loading, patch, tag } from '../dom.js';
import { count, dollars, moment, number, scarcities, seconds, signed, span, staleInputs } from '../format.js';
import { MapPanel } from '../map/panel.js';
import { regionList } from '../panels/health.js';
import { bindingColumns, bindingIn, bindingLines, check, downloads, incidentLink, outcomeTag } from '../panels/ledger.js';
import { requirementColumns } from '../panels/reserves.js';
import { sortable } from '../panels/sortable.js';
import { explanation, figure, marketFigures, unsigned } from '../panels/standing.js';
import { violationColumns, violationsIn } from '../panels/violations.js';
import { waits } from '../panels/waits.js';
import { known, proofsIn } from '../watch.js';
import { historyOf } from './history.js';

const numeric = (name, value, show) => ({ name, value, kind: 'figure', cell: (r) => (r.covered > 0 && value(r) !== undefined ? show(value(r)) : '–') });
const price = (x) => number(x, 2);
const warnings = (r) => [r.absent && (r.covered > 0 ? `Held since ${r.covered}` : 'Never dispatched'), r.unguarded && 'Unguarded', staleInputs(r)]
  .filter(Boolean).map((text) => [' ', tag('warn', text)]);
const violatedIn = (r) => scarcities(r).map((text) => [' ', tag('bad', text)]);
const columns = [
  { name: 'Region', value: (r) => -r.region, kind: 'wide', cell: (r) => [h('a', { href: historyOf(r.region, undefined, undefined, r.at) }, r.roster?.title(r.region) ?? r.region), violatedIn(r), warnings(r)] },
  numeric('Mean $/MWh', (r) => r.mean_lmp, price),
  numeric('Lowest', (r) => r.min_lmp, price),
  numeric('Highest', (r) => r.max_lmp, price),
  numeric('Load, MW', (r) => r.load_mw, (x) => number(x, 1)),
  numeric('Generation, MW', (r) => r.generation_mw, (x) => number(x, 1)),
  numeric('Headroom, MW', (r) => r.headroom_mw, number),
  numeric('Net export, MW', (r) => r.net_export_mw, (x) => signed(x, 1)),
  numeric('Owes, $/h', (r) => r.settlement, signed),
];

const storeColumns = [columns[0], numeric('Stored, MWh', (r) => r.stored_mwh, (x) => number(x, 1))];

function record(s) {
  const roster = known.roster?.of({ summary: s });
  return [
    heading('Record'),
    facts(
      s.opened_ms && ['Opened', moment(s.opened_ms)],
      s.reason && ['Reason', foreign(s.reason)],
      s.pending && ['Ledger', 'All the replicas have signed a notice. The refusal is recorded once the agents are back.'],
      ['In force after', s.in_force ? h('a', { href: `#/intervals/${s.in_force}` }, `Interval ${s.in_force}`) : 'No dispatch'],
      s.absent.length > 0 && ['Absent', h('span.chips', regionList(s.absent, 60, roster))],
      s.outdated?.stale.regions.length > 0 && ['Stale inputs', h('span.chips', regionList(s.outdated.stale.regions, 60, roster))],
      proofsIn(s).length > 0 && ['Incidents', proofsIn(s).map((proof) => h('div', incidentLink(proof, s.interval)))],
      ['Digest', h('code', s.digest)]),
  ];
}

// A refused interval shows the figures of the dispatch that it carried over.
async function load(n) {
  const { summary, regions } = await get(`v1/intervals/${n}/regions`);
  const carried = summary.status === 'refused' && summary.in_force > 0 && await get(`v1/intervals/${summary.in_force}/regions`);
  return { summary, market: carried || (regions.length > 0 ? { summary, regions } : undefined) };
}

export function interval(main, n) {
  let read = lasting(() => load(n));
  const map = new MapPanel();
  const title = h('div.title');
  const [strip, about, verify, regions, binding] = ['.strip', '', '', '.across', '.across'].map((kind) => h(`section.panel${kind}`));
  const drawRegions = sortable(regions, columns, { most: 25 });
  const drawBinding = sortable(binding, bindingColumns, { by: 2, most: 10 });
  const violations = h('section.panel.across', { id: 'violations' });
  const drawViolations = sortable(violations, violationColumns, { by: 3, most: 8 });
  const reserves = h('section.panel.across', { id: 'requirements' });
  const drawReserves = sortable(reserves, requirementColumns, { by: 5, most: 8 });
  const stores = h('section.panel.across', { id: 'stores' });
  const drawStores = sortable(stores, storeColumns, { by: 1, most: 5 });
  const awaited = h('section.panel.across', { id: 'waits' });
  const drawWaits = waits(awaited, n);
  let drawn = {};
  main.className = 'columns';
  main.append(title, strip);

  return () => {
    // A notice gives way to its refusal.
    if (read().value?.summary.pending && known.status?.committed >= n) read = lasting(() => load(n));
    const { value = drawn.value, error } = read();
    const [first, last] = [value?.summary.first_interval ?? Number(n), value?.summary.interval ?? Number(n)];
    patch(title, h('h1', `Interval ${value ? span(value.summary) : n}`), value?.market && !value.summary.pending && downloads(n, n), h('span.buttons',
      h('a.button', { href: first > 1 && `#/intervals/${first - 1}` }, '← Earlier'),
      h('a.button', { href: last < known.status?.committed && `#/intervals/${last + 1}` }, 'Later →')));
    if (!value) return patch(strip, error ? empty(`This interval cannot be shown: ${error.message}.`) : loading());
    awaited.hidden = Boolean(value.summary.pending);
    if (!awaited.hidden) drawWaits(known.roster?.of(value));
    if (drawn.value === value && drawn.roster === known.roster && drawn.proofs === known.proofs) return;
    const violated = violationsIn(value.market);
    if (!drawn.value) main.append(map.element, h('div.stack', about, verify), ...(violated.length > 0 ? [violations] : []), binding, reserves, stores, awaited, regions);
    drawn = { value, roster: known.roster, proofs: known.proofs };

    const { summary: s, market } = value;
    const roster = known.roster?.of(market ?? value);
    patch(strip,
      figure('Outcome', [s.status === 'saved' ? 'Dispatch' : s.in_force ? `Interval ${s.in_force} holds` : 'No dispatch', outcomeTag(s)], explanation(s)),
      figure(unsigned('Took'), s.elapsed_ms ? seconds(s.elapsed_ms) : '–', s.rounds > 0 && count(s.rounds, 'round')),
      marketFigures(market));
    patch(about, record(s));
    patch(verify, heading('Check it yourself'), check(`v1/intervals/${n}`, `interval-${n}.json`, `Download the ${s.status === 'saved' ? 'dispatch' : s.pending ? 'notice' : 'refusal'}`));
    drawViolations(heading('Violations', `${number(violated.length)} · penalty ${dollars(market?.summary.penalty ?? 0, 0)}/h`), violated);
    const required = market?.summary.requirements ?? [];
    reserves.hidden = required.length === 0;
    drawReserves(heading('Reserves', 'an award earns the prices of all that it counts toward'), required.map((q) => ({ ...q, roster })));
    const limits = bindingIn(market);
    if (limits.length > 0) drawBinding(heading('Binding limits', number(limits.length)), limits);
    else patch(binding, bindingLines(market));
    const rows = market?.regions.map((r) => ({ ...r, roster, at: s.pending ? undefined : n })) ?? [];
    const storing = rows.filter((r) => r.stored_mwh !== undefined);
    stores.hidden = storing.length === 0;
    drawStores(heading('Stores', `${number(market?.summary.totals?.stored_mwh ?? 0, 1)} MWh · a held region’s are as it last signed them, and may have run out since`), storing);
    drawRegions(heading('Regions', `${count(rows.length, 'region')} · settle on what each owes; inside prices are its operator’s own`), rows);
    map.show(roster, market, new Map(), 'No dispatch was in force.');
  };
}
