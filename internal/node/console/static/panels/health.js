// Who is taking part: the regions, as one replica hears them.

import { empty, foreign, h, heading, loading, tag } from '../dom.js';
import { count, number } from '../format.js';
import { known } from '../watch.js';
import { speaker, unheard, word } from './replicas.js';

const maxNamed = 12;
const kinds = [
  ['Barred', 'bad', 'Proven to have lied'],
  ['Absent', 'bad', 'Left out, and held at the last set points if there are any'],
  ['No link', 'warn', 'Not connected to the replica that says so'],
  ['No backup', 'warn', 'One of its two copies is not connected to the replica that says so'],
  ['Late', 'warn', 'Slower than the rounds'],
];

// trouble maps each region that needs attention to the worst that ails it.
export function trouble() {
  const s = known.status?.snapshot;
  if (!s) return new Map();
  const each = (regions, kind) => regions.map((region) => [region, kind]);
  const barred = s.barred.filter((p) => p.startsWith('agent-')).map((p) => Number(p.slice('agent-'.length)));
  // Between intervals nobody is absent yet, so the dispatch in force says who was.
  const absent = s.phase === 'idle' ? [...s.absent, ...(known.market?.summary.absent ?? [])] : s.absent;
  return new Map([...each(s.followers_away ?? [], 'No backup'), ...each(s.late, 'Late'), ...each(s.disconnected, 'No link'), ...each(absent, 'Absent'), ...each(barred, 'Barred')]);
}

// regionList names sorted regions. Runs are joined, as a lost machine takes a run.
export function regionList(regions, most = maxNamed, roster = known.roster) {
  const runs = [];
  for (const id of regions) {
    if (runs.at(-1)?.[1] === id - 1) runs.at(-1)[1] = id;
    else runs.push([id, id]);
  }
  const text = ([first, last]) => (first < last ? `${first}–${last}` : `${first}`);
  const rest = runs.slice(most);
  // A few regions have room for their names.
  const name = ([first, last]) => first === last && regions.length <= 3 && roster?.region(first)?.name;
  const title = ([first, last]) => [...new Set([first, last])].map((id) => roster?.plainTitle(id)).join(' to ');
  return [
    runs.slice(0, most).map((run) => h('span.chip', { title: title(run) }, text(run), name(run) ? [' ', foreign(name(run))] : [])),
    rest.length > 0 && h('span.quiet', { title: rest.map(text).join(', ') }, `+${number(regions.length - regions.indexOf(rest[0][0]))} more`),
  ];
}

// reasons says why this replica holds that regions are left out. Regions with the
// same reason share a line.
function reasons(leftOut) {
  const regions = new Map();
  for (const { region, reason } of leftOut) regions.set(reason, [...(regions.get(reason) ?? []), region]);
  return regions.size > 0 && h('ul.attendance.reasons', [...regions].map(([reason, ids]) =>
    h('li', h('span.chips', regionList(ids.sort((a, b) => a - b))), h('span.quiet', 'Left out: ', foreign(reason)))));
}

// clocks names the parties whose clocks are wrong. They answer promptly, and may yet be why intervals are refused.
function clocks(wrong) {
  const mostClocks = 5;
  const offset = ({ party, ahead_ms: ms }) => `${party} is ${number(Math.abs(ms) / 1000, 1)} s ${ms > 0 ? 'ahead' : 'behind'}`;
  return wrong.length > 0 && h('ul.attendance.reasons', h('li', tag('warn', count(wrong.length, 'wrong clock')),
    h('span.quiet', wrong.slice(0, mostClocks).map(offset).join(', '), wrong.length > mostClocks && ', …')));
}

export function attendance() {
  if (!known.status) return [heading('Regions'), loading()];
  const ailing = trouble();
  const total = known.roster?.regions.length;
  const wrongClocks = known.status.wrong_clocks;
  const keepsUp = ({ id }) => !ailing.has(id) && !wrongClocks.some((c) => c.party === `agent-${id}`);
  const row = ([kind, tone, meaning]) => {
    const regions = [...ailing.keys()].filter((r) => ailing.get(r) === kind).sort((a, b) => a - b);
    return regions.length > 0 && h('li', { title: meaning }, tag(tone, `${number(regions.length)} ${kind.toLowerCase()}`), h('span.chips', regionList(regions)));
  };
  return [
    heading('Regions', word(), total && speaker() && `${number(known.roster.regions.filter(keepsUp).length)} of ${number(total)} keeping up`),
    ailing.size > 0 ? h('ul.attendance', kinds.map(row)) : speaker() ? empty('None is late, absent or barred.') : unheard(),
    clocks(wrongClocks),
    reasons(known.status.snapshot.left_out),
  ];
}
