// The interval that is being worked out, round by round.

import { now } from '../api.js';
import { h, heading, svg } from '../dom.js';
import { duration, number } from '../format.js';
import { known, trust } from '../watch.js';
import { speaker, unheard, word } from './replicas.js';

// These are the optimiser's errors. The second is flow beyond a limit that is not yet paid for, and no overload of the dispatch.
const series = [
  ['mismatch_mw', 'Imbalance', 'MW'],
  ['overload_mw', 'Limit gap', 'MW'],
  ['price', 'Price gap', '$/MWh'],
];
const plot = { left: 38, right: 392, top: 8, bottom: 122 };
const leastExponent = -6; // the optimiser stops at about this

const brief = (x) => (x < 10 ** leastExponent ? '< 1e−6' : x < 0.01 || x >= 1e6 ? x.toExponential(0).replace('-', '−') : number(x, x < 100 ? 2 : 0));
const powerOfTen = (e) => ['10', svg('tspan', { dy: -4 }, number(e))];

// instead is what to say if there is nothing to plot.
function chart(progress, instead) {
  const exponent = (x) => Math.max(leastExponent, Math.log10(x || Number.MIN_VALUE));
  const highest = Math.max(3, ...progress.flatMap((p) => series.map(([key]) => exponent(p[key]))));
  const stride = 3 * Math.ceil((highest - leastExponent) / 15);
  // Round numbers jump after a restart, so the rounds are spaced evenly whatever their numbers.
  const last = Math.max(0, progress.length - 1);
  const rounds = Math.max(6, last);
  const numberOf = (i) => progress[i]?.round ?? (progress.at(-1)?.round ?? 1) + i - last;
  const x = (i) => plot.left + (i / rounds) * (plot.right - plot.left);
  const y = (e) => plot.bottom - ((e - leastExponent) / (highest - leastExponent)) * (plot.bottom - plot.top);
  const steps = (from, to, by) => Array.from({ length: Math.floor((to - from) / by) + 1 }, (_, i) => from + i * by);
  return svg('svg.convergence', { viewBox: '0 0 400 142', role: 'img', 'aria-label': 'Distance from the optimum by round' },
    steps(leastExponent, highest, stride).map((e) => [
      svg('path.rule', { d: `M${plot.left} ${y(e)}H${plot.right}` }),
      svg('text', { x: 4, y: y(e) + 4 }, e ? powerOfTen(e) : '1')]),
    steps(0, rounds, Math.ceil(rounds / 6)).map((i) =>
      svg('text', { x: x(i), y: 138, 'text-anchor': i ? 'middle' : 'start' }, i ? numberOf(i) : `Round ${numberOf(i)}`)),
    progress.length === 0 && instead && svg('text', { x: (plot.left + plot.right) / 2, y: (plot.top + plot.bottom) / 2 + 4, 'text-anchor': 'middle' }, instead),
    progress.length > 0 && series.map(([key]) => [
      svg(`polyline.${key}`, { points: progress.map((p, i) => `${x(i).toFixed(1)},${y(exponent(p[key])).toFixed(1)}`).join(' ') }),
      svg(`circle.${key}`, { cx: x(last), cy: y(exponent(progress.at(-1)[key])), r: 2.5 })]));
}

function phases(s) {
  const total = known.roster ? ` of ${number(known.roster.regions.length)}` : '';
  const at = ['idle', 'collecting', 'optimising', 'sealing'].indexOf(s.phase);
  const list = [
    ['Waiting'], ['Collecting', `${number(s.reported)}${total}`], ['Optimising', `round ${s.round}`], ['Sealing'],
  ].map(([name, detail], i) => h(`li.${i < at ? 'done' : i === at ? 'now' : ''}`, name, i === at && detail && h('span.quiet', ` ${detail}`)));
  return h('ol.phases', at < 0 ? h('li.refusing', 'Refusing: the dispatch in force will be carried over') : list);
}

function timing(s) {
  if (['unreachable', 'unauthorized', 'recovering'].includes(trust())) return 'not known now';
  const sinceMs = now() - Date.parse(s.opened);
  if (s.phase === 'idle') return sinceMs < 0 ? `opens in ${duration(999 - sinceMs)}` : 'not yet open';
  return `open for ${duration(sinceMs)}${known.roster ? ` of ${duration(known.roster.settings.deadline_ms)}` : ''}`;
}

export function running() {
  const s = known.status?.snapshot;
  if (!speaker()) return [heading('Next interval'), unheard()];
  // Most of the time a pool is waiting, so the last interval's rounds stay up. What the last
  // update itself achieved is not among them, so the caption must not call them a result.
  const past = s.phase === 'idle' && s.last_progress.length > 0;
  const progress = past ? s.last_progress : s.progress;
  const last = known.summaries.at(-1);
  const quick = s.phase === 'idle' && last?.status === 'saved' && last.rounds === 2; // the other round carried the dispatch
  return [
    heading(`${s.phase === 'idle' ? 'Next' : 'Running'}: interval ${s.interval}`, word(), timing(s)),
    h('div.body', phases(s),
      h('p.caption', past ? `How far off interval ${s.interval - 1} was before each update` : 'Distance from the optimum'),
      chart(progress, quick && `Interval ${last.interval} was cleared by its first update`),
      h('div.series', series.map(([key, name, unit]) => h('div',
        h('span.quiet', svg('svg', { width: 18, height: 8 }, svg(`polyline.${key}`, { points: '0,4 18,4' })), name),
        h('span', progress.length > 0 ? `${brief(progress.at(-1)[key])} ${unit}` : '–'))))),
  ];
}
