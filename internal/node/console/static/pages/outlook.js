// The outlook: what the pool expects of the intervals to come. No figure on this page binds anyone.

import { get, now, ownRegion } from '../api.js';
import { empty, foreign, h, heading, loading, patch, table, tag } from '../dom.js';
import { clock, count, dollars, duration, local, megawatts, number } from '../format.js';
import { Frame, plot } from '../panels/plot.js';
import { sortable } from '../panels/sortable.js';
import { figure, unit } from '../panels/standing.js';
import { coming, known } from '../watch.js';

const pastIntervals = 12;
const mostNamed = 3;
const price = (x) => (x === undefined ? '–' : dollars(x));
const periodMs = () => known.roster.settings.period_ms;
const at = (f) => local(f.opens_ms).slice(11, periodMs() % 60000 ? 19 : 16);
const worst = (list, key) => list.reduce((a, b) => ((b[key] ?? -Infinity) > (a[key] ?? -Infinity) ? b : a));

// forewarning is on every page. It is no alarm, since it needs no acknowledgement and goes when the advice changes.
export function forewarning() {
  const short = coming().filter((f) => f.shortage_mw > 0);
  if (short.length === 0) return false;
  const regions = [...new Set(short.flatMap((f) => f.scarcity.filter((s) => s.kind === 'shortage').map((s) => s.region)))];
  return h('div.alarm.warn.calm', h('span.scope', 'Outlook'),
    h('p', h('strong', 'A shortage is expected'), ` in ${duration(short[0].opens_ms - now())}, at ${clock(short[0].opens_ms)}: up to `,
      `${megawatts(worst(short, 'shortage_mw').shortage_mw)} MW in ${count(short.length, 'interval')}, for `,
      regions.slice(0, mostNamed).map((r, i) => [i > 0 && ', ', known.roster.title(r)]),
      regions.length > mostNamed && ` and ${count(regions.length - mostNamed, 'other')}`, '.'),
    h('a', { href: '#/outlook' }, 'See the outlook'));
}

function strip(list) {
  const [dearest, shortest, last] = [worst(list, 'mean_lmp'), worst(list, 'shortage_mw'), list.at(-1)];
  const unplanned = last.unplanned.length + last.absent.length;
  return [
    figure('Outlook', [count(list.length, 'interval'), tag('plain', 'Advisory')], `to ${clock(last.opens_ms + periodMs())}; advised after interval ${list[0].after}`),
    figure('Highest mean price', [price(dearest.mean_lmp), unit('/MWh')], `at ${at(dearest)}`),
    shortest.shortage_mw > 0 ? figure('Worst shortage', [megawatts(shortest.shortage_mw), unit('MW')], `at ${at(shortest)}`) : figure('Shortage', 'None'),
    figure('Regions with plans', `${known.roster.regions.length - unplanned} of ${known.roster.regions.length}`, unplanned > 0 && 'the rest stay at older inputs'),
  ];
}

// chart draws the last dispatches, and then the advice.
function chart(list, title, key, widthPx) {
  const span = (fromMs) => ({ fromMs, toMs: fromMs + periodMs() });
  const past = known.summaries.slice(-pastIntervals).map((s) => ({ ...span(known.roster.opensMs(s.interval)), was: s.totals?.[key], violated: s.totals?.shortage_mw > 0 }));
  const points = [...past, ...list.map((f) => ({ ...span(f.opens_ms), advised: f[key], violated: f.shortage_mw > 0 }))];
  const lines = [{ value: (p) => p.was }, { value: (p) => p.advised, kind: 'advised' }];
  const frame = new Frame(points[0].fromMs, points.at(-1).toMs, widthPx);
  return [
    heading(title, 'solid, as dispatched; dashed, as advised', h('span', h('i.swatch.violated'), 'shortage')),
    plot({ points, lines, incidents: [], frame, heightPx: 170, label: `${title}, as dispatched and as advised` }),
  ];
}

const scarce = (mw) => (mw > 0 ? h('span.violated', megawatts(mw)) : '–');

const intervalColumns = [
  { title: 'Opens', cell: at },
  { title: 'Interval', kind: 'figure', cell: (f) => `${f.interval}` },
  { title: 'Load, MW', kind: 'figure', cell: (f) => number(f.load_mw) },
  { title: 'Mean price', kind: 'figure', cell: (f) => price(f.mean_lmp) },
  { title: 'Highest', kind: 'figure', cell: (f) => price(f.max_lmp) },
  { title: 'Shortage, MW', kind: 'figure', cell: (f) => scarce(f.shortage_mw) },
  { title: 'Surplus, MW', kind: 'figure', cell: (f) => scarce(f.surplus_mw) },
  { title: 'Overload, MW', kind: 'figure', cell: (f) => scarce(f.overload_mw) },
  { title: 'Advised after', kind: 'wide', cell: (f) => [h('a', { href: `#/intervals/${f.after}` }, `Interval ${f.after}`), f.absent.length > 0 && `, without ${count(f.absent.length, 'region')}`] },
];

// byInterval is a table with a row for each region or unit, and a column for each interval. A row is {title, entries}.
function byInterval(box, name, key) {
  let [draw, drawnFor] = [undefined, undefined];
  return (title, list, rows) => {
    const columns = list.map((f, i) => ({
      name: at(f), kind: 'figure', value: (row) => row.entries[i]?.[key],
      cell: ({ entries }) => entries[i] ? h(`span.${entries[i].inputs < f.interval ? 'quiet' : ''}`, number(entries[i][key], 1)) : '–',
    }));
    const intervals = list.map((f) => f.interval).join();
    if (intervals !== drawnFor) [draw, drawnFor] = [sortable(box, [{ name, kind: 'wide', cell: (row) => row.title(), value: (row) => -row.id }, ...columns], { by: 1, most: 10 }), intervals];
    draw(title, rows);
  };
}

// rowsOf turns each interval's list of regions or units into a row for each.
function rowsOf(list, of, id, title) {
  const byId = list.map((f) => new Map(f[of].map((entry) => [entry[id], entry])));
  return [...byId[0]].map(([number, first]) => ({ id: number, title: () => title(first), entries: byId.map((entries) => entries.get(number)) }));
}

function sharing({ shares_plans: plans, shares_offers: offers }) {
  return `not set points; from ${plans ? 'your plans' : 'your last bid alone'}, at ${offers ? 'exact' : 'coarse'} prices`;
}

export function outlook(main) {
  const boxes = Object.fromEntries(['ahead', 'prices', 'load', 'advice', 'units', 'loads'].map((id) => [id, h('section.panel', { id })]));
  boxes.ahead.classList.add('strip');
  main.append(...Object.values(boxes));
  const [drawLoads, drawUnits] = [byInterval(boxes.loads, 'Region', 'load_mw'), byInterval(boxes.units, 'Generator', 'advised_mw')];

  // The long tables are read again only when the advice has changed.
  let [readFor, dueMs] = [undefined, 0];
  async function readTables(news) {
    dueMs = Infinity;
    try {
      const [{ advisory: all }, own] = await Promise.all([get('v1/outlook?regions=true'), ownRegion && get('v1/region/outlook')]);
      if (all.length > 0) drawLoads(heading('Each region’s load, MW', 'its own forecast; grey, an older figure'), all, rowsOf(all, 'regions', 'region', (r) => known.roster.title(r.region)));
      const title = own && heading('Your advised outputs, MW', sharing(own));
      const unitName = (u) => (u.name ? [foreign(u.name), h('span.quiet', ` · generator ${u.gen}`)] : `Generator ${u.gen}`);
      if (own?.advisory.length > 0) drawUnits(title, own.advisory, rowsOf(own.advisory, 'units', 'gen', unitName));
      else if (own) patch(boxes.units, title, empty('This agent has taken part in none of these intervals.'));
      readFor = news;
    } catch { /* what is drawn stays, and the next try is soon */ }
    dueMs = performance.now() + 1000;
  }

  return () => {
    const list = coming();
    for (const [id, box] of Object.entries(boxes)) box.hidden = id !== 'ahead' && (list.length === 0 || (id === 'units' && !ownRegion));
    if (known.roster && !known.roster.settings.outlook) return patch(boxes.ahead, empty('This pool asks for no outlook. An amendment with --outlook 12 gives it one.'));
    if (list.length === 0) return patch(boxes.ahead, known.outlook ? empty('No interval to come has advice. An outlook follows each saved dispatch.') : loading());
    patch(boxes.ahead, strip(list));
    patch(boxes.prices, chart(list, 'Mean price, $/MWh', 'mean_lmp', boxes.prices.clientWidth));
    patch(boxes.load, chart(list, 'Load, MW', 'load_mw', boxes.load.clientWidth));
    const downloads = ['prices', 'violations', 'regions'].map((name) => h('a.button', { href: `v1/outlook/market/${name}?view=spreadsheet` }, name));
    patch(boxes.advice, heading('Advisory intervals', h('div.downloads', 'CSV', downloads)), table(intervalColumns, list));
    const news = list.map((f) => f.digest).join();
    if (news !== readFor && performance.now() >= dueMs) readTables(news);
  };
}
