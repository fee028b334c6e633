// Tables of committed intervals, of binding lines, and of what can be downloaded.

import { empty, foreign, h, heading, loading, table, tag } from '../dom.js';
import { clock, dollars, lags, megawatts, moment, number, scarcities, seconds, span } from '../format.js';
import { known, proofsIn, trust, verified } from '../watch.js';

export function outcomeTag(summary) {
  if (summary.status === 'refused') return tag('bad', 'Refused');
  if (summary.state === 'stale') return tag('warn', 'Stale inputs');
  return summary.absent.length > 0 ? tag('warn', 'Partial') : tag('good', 'Saved');
}

const offences = {
  equivocation: 'signed two updates', miscomputation: 'signed a wrong update',
  'double-report': 'signed two reports', contradiction: 'signed figures that disagree',
};

export const deed = (proof) => `${proof.party} ${offences[proof.offence] ?? 'lied'}`;

// The API finds a later proof against one key only by the interval that it is filed under.
export const incidentLink = (proof, filedIn) =>
  h('a.incident', { href: `#/incidents/${proof.digest}${filedIn ? `?in=${filedIn}` : ''}` }, deed(proof));

function notes(s) {
  return h('span.notes', proofsIn(s).map((proof) => incidentLink(proof, s.interval)),
    scarcities(s.totals).map((text) => tag('bad', text)), lags(s).map((lag) => h('span', lag)), s.reason && foreign(s.reason),
    s.pending && h('span', 'not yet in the ledger'));
}

// intervalTable lists summaries, newest first. A long one has more columns.
export function intervalTable(summaries, long) {
  if (summaries.length === 0) return trust() === 'connecting' ? loading() : empty('No committed interval is known.');
  const total = (title, show) => ({ title, kind: 'figure', cell: (s) => (s.totals ? show(s.totals) : '–') });
  const opened = (s) => s.opened_ms ?? known.roster?.opensMs(s.first_interval);
  return table([
    { title: 'Interval', cell: (s) => h('a', { href: `#/intervals/${s.interval}` }, span(s)) },
    { title: 'Opened', cell: (s) => (opened(s) ? (long ? moment : clock)(opened(s)) : '–') },
    { title: 'Outcome', cell: outcomeTag },
    { title: 'Took', kind: 'figure unsigned', cell: (s) => (s.elapsed_ms ? seconds(s.elapsed_ms) : '–') },
    { title: 'Rounds', kind: 'figure unsigned', cell: (s) => s.rounds || '–' },
    total('Load, MW', (t) => number(t.load_mw)),
    total('Mean $/MWh', (t) => number(t.mean_lmp, 2)),
    long && total('Highest $/MWh', (t) => number(t.max_lmp, 2)),
    long && total('Cost, $/h', (t) => number(t.cost)),
    total('Binding', (t) => number(t.constraints)),
    { title: 'Notes', kind: long ? 'wide wraps' : 'wide', cell: notes },
  ].filter(Boolean), summaries.toReversed());
}

// timeline has a mark for each interval, oldest first.
export const timeline = (summaries) => h('span.timeline', summaries.map((s) => {
  const label = `Interval ${span(s)}: ${outcomeTag(s).textContent.toLowerCase()}${scarcities(s.totals).map((text) => `, ${text}`).join('')}${proofsIn(s).length > 0 ? ', with an incident' : ''}`;
  return h(`a.${s.status}.${lags(s).length > 0 ? 'partial' : ''}.${scarcities(s.totals).length > 0 ? 'scarce' : ''}.${proofsIn(s).length > 0 ? 'proved' : ''}`,
    { href: `#/intervals/${s.interval}`, title: label, 'aria-label': label, tabindex: -1 });
}));

const where = (l) => h('span', { title: (l.flow ?? [l.region]).map((id) => l.roster.plainTitle(id)).join(' → ') },
  l.flow ? `Tie ${l.flow.join(' → ')}` : l.interface ? `At ${l.shadow_price > 0 ? 'maximum' : 'minimum'}` : `Region ${l.region}`);

export const bindingColumns = [
  { name: 'Limit', value: (l) => -(l.branch ?? l.interface), kind: 'wide wraps', cell: (l) => [l.roster.limit(l), l.overload_mw > 0 && [' ', tag('bad', `${megawatts(l.overload_mw)} MW over`)]] },
  { name: 'Where', value: (l) => -l.region, cell: where },
  { name: 'Shadow price', value: (l) => Math.abs(l.shadow_price), kind: 'figure', cell: (l) => dollars(Math.abs(l.shadow_price)) },
];

export function bindingIn(market) {
  const roster = known.roster?.of(market);
  return roster?.binding(market?.regions ?? []).map((l) => ({ ...l, roster })) ?? [];
}

export function bindingLines(market, most) {
  if (!market || !known.roster) return [heading('Binding limits'), trust() === 'connecting' || market ? loading() : empty('No dispatch is known.')];
  const lines = bindingIn(market);
  return [
    heading('Binding limits', lines.length > most && `the dearest ${most} of ${number(lines.length)}`),
    lines.length === 0 ? empty('No limit binds.') : table(bindingColumns.map((c) => ({ ...c, title: c.name })), lines.slice(0, most)),
  ];
}

const tables = { prices: 'Prices', setpoints: 'Set points', constraints: 'Binding limits', violations: 'Violations', regions: 'Regions', exchanges: 'Exchanges', links: 'Links', reserves: 'Reserves' };

export const downloads = (from, to) => h('span.downloads', 'CSV', Object.entries(tables).map(([name, title]) =>
  h('a.button', { href: `v1/market/${name}?from=${from}&to=${to}&view=spreadsheet`, download: '' }, title)));

// check says how to verify a file without trusting this page.
export const check = (href, file, label) => h('div.body.check',
  h('p', h('a.button.main', { href, download: file }, label), h('a.button', { href: 'v1/pool', download: 'pool.json' }, 'pool.json')),
  h('pre', `tieline verify --pool pool.json ${file}`),
  h('p.quiet', verified() ? 'This console has checked it. With the command anyone else can, offline.'
    : 'This page checks no signature. The command does, offline. Compare the pool’s fingerprint with your own copy.'));
