// How an operator's own agent is: its inputs, its links and its payments.

import { now } from '../api.js';
import { empty, facts, foreign, h, heading, table, tag } from '../dom.js';
import { clock, count, dollars, duration, signed } from '../format.js';
import { known } from '../watch.js';

const rejectionsShown = 5;
const ago = (time) => duration(now() - Date.parse(time));

export function inputs(d) {
  const next = Math.max(d.open_interval ?? 0, d.latest?.interval ?? 0) + 1;
  const f = d.in_force;
  const age = f?.covered - f?.inputs;
  const rejected = d.inputs_turned_away.toReversed();
  const rejection = (r) => h('li',
    h('span.quiet', `${clock(Date.parse(r.at))} · ${r.source === 'files' ? 'files' : r.interval ? `for interval ${r.interval}` : 'API'}${r.times > 1 ? ` · ${r.times} times` : ''}`),
    foreign(r.reason));
  return [
    heading('Inputs', rejected.length > 0 && tag('warn', `${rejected.length} turned away`)),
    facts(
      f?.covered > 0 && ['In force', f.inputs === 0 ? tag('warn', 'The base case') : [`Of interval ${f.inputs} `, age > 0 && tag('warn', `${count(age, 'interval')} old`)]],
      ['Given up to', d.inputs.newest ? `Interval ${d.inputs.newest} ` : 'No interval ', d.inputs.newest < next && tag('plain', `None yet for ${next}`)],
      ['Last accepted', d.inputs_accepted ? `${ago(d.inputs_accepted)} ago` : 'None since the agent started'],
      d.bid_lost && [tag('warn', 'Bid lost'), 'The loads, offers and outages on this page may not be those that were dispatched.'],
      d.inputs.problem && [tag('bad', 'Problem'), foreign(d.inputs.problem)],
      d.disk_problem && [tag('bad', 'Disk'), foreign(d.disk_problem)]),
    rejected.length > 0 && h('ul.rejections', rejected.slice(0, rejectionsShown).map(rejection)),
  ];
}

export function links(d) {
  const name = (l) => known.roster?.members.get(`replica-${l.replica}`)?.name;
  return [
    heading('Links to the replicas', `${d.links.filter((l) => l.up).length} of ${d.links.length} up, ${d.majority} needed`),
    table([
      { title: 'Replica', kind: 'wide', cell: (l) => [`Replica ${l.replica}`, name(l) && h('span.quiet', ' ', foreign(name(l)))] },
      { title: 'For', kind: 'figure', cell: (l) => (l.since ? ago(l.since) : 'since the start') },
      { title: 'State', cell: (l) => (l.up ? tag('good', 'Up') : tag('bad', 'Down')) },
    ], d.links),
    d.needs_format > 0 && h('p.body', tag('bad', 'Left behind'), ` The pool has switched to format version ${d.needs_format}. Install a program that knows it, and restart this agent.`),
  ];
}

const own = (name) => [name, h('span.quiet', ' own figure')];
const sums = [
  [() => h('b', 'Owed to neighbours'), (t) => t.settlement],
  [() => own('Loads pay'), (t) => t.load_payment],
  [() => own('Generators earn'), (t) => t.generator_revenue],
  [() => own('Their cost, as offered'), (t) => t.cost],
];

// An absent region still owes for its ties, but has no prices at which its loads pay or its generators earn.
const shown = (x, show) => (Number.isFinite(x) ? show(x) : '–');

export const payments = (d) => [
  heading('Payments', 'settle on the first line'),
  d.totals ? table([
    { title: '', kind: 'wide', cell: ([name]) => name() },
    { title: '$/h', kind: 'figure', cell: ([, of]) => shown(of(d.totals), (x) => dollars(x, 0)) },
    { title: 'Change', kind: 'figure', cell: ([, of]) => shown(of(d.totals) - of(d.previous_totals ?? {}), signed) },
  ], sums) : empty('No dispatch covers this region.'),
];
