// @ts-check
// The outlook: what the pool expects of the intervals to come. No figure on this page binds anyone.

import { get, now, ownRegion } from '../api.js';
import { empty, foreign, h, heading, loading, patch, table, tag } from '../dom.js';
import { clock, count, dollars, duration, local, megawatts, number } from '../format.js';
import { Frame, plot } from '../panels/plot.js';
import { sortable } from '../panels/sortable.js';
import { figure, unit } from '../panels/standing.js';
import { coming, known } from '../watch.js';

/**
 * These are as in docs/openapi.yaml and docs/agent-openapi.yaml.
 * @typedef {{load_mw: number, shortage_mw: number, surplus_mw: number, overload_mw: number, mean_lmp?: number, max_lmp?: number}} Expected
 * @typedef {{interval: number, opens_ms: number}} Timed
 * @typedef {Timed & Expected & {after: number, digest: string, absent: number[], unplanned: number[], scarcity: {kind: string, region: number}[]}} Forecast
 * @typedef {Timed & {regions: {region: number, inputs: number, load_mw: number}[]}} ByRegion
 * @typedef {{shares_plans: boolean, shares_offers: boolean, advisory: (Timed & {units: {gen: number, name?: string, advised_mw: number}[]})[]}} Own
 *
 * A Column has one interval's figure for each region or unit.
 * @typedef {{id: number, title: () => unknown, mw: number, isOlder?: boolean}} Entry
 * @typedef {Timed & {entries: Entry[]}} Column
 */

/** @type {{roster?: import('../roster.js').Roster, outlook?: Forecast[], summaries: {interval: number, totals?: Expected}[]}} */
const seen = known;

const pastIntervals = 12;
const mostNamed = 3;

/** @returns {number} */
const periodMs = () => seen.roster?.settings.period_ms;

/** @param {number | undefined} x */
const price = (x) => (x === undefined ? '–' : dollars(x));

/** @param {Timed} f */
const at = (f) => local(f.opens_ms).slice(11, periodMs() % 60000 ? 19 : 16);

/** @param {Forecast[]} list @param {keyof Expected} key */
const worst = (list, key) => list.reduce((a, b) => ((b[key] ?? -Infinity) > (a[key] ?? -Infinity) ? b : a));

// forewarning is on every page. It is no alarm, since it needs no acknowledgement and goes when the advice changes.
export function forewarning() {
  const short = /** @type {Forecast[]} */ (coming()).filter((f) => f.shortage_mw > 0);
  if (short.length === 0) return false;
  const regions = [...new Set(short.flatMap((f) => f.scarcity.filter((s) => s.kind === 'shortage').map((s) => s.region)))];
  return h('div.alarm.warn.calm', h('span.scope', 'Outlook'),
    h('p', h('strong', 'A shortage is expected'), ` in ${duration(short[0].opens_ms - now())}, at ${clock(short[0].opens_ms)}: up to `,
      `${megawatts(worst(short, 'shortage_mw').shortage_mw)} MW in ${count(short.length, 'interval')}, for `,
      regions.slice(0, mostNamed).map((r, i) => [i > 0 && ', ', seen.roster?.title(r)]),
      regions.length > mostNamed && ` and ${count(regions.length - mostNamed, 'other')}`, '.'),
    h('a', { href: '#/outlook' }, 'See the outlook'));
}

/** @param {Forecast[]} list */
function strip(list) {
  const [dearest, shortest, last] = [worst(list, 'mean_lmp'), worst(list, 'shortage_mw'), list[list.length - 1]];
  const [regions, unplanned] = [seen.roster?.regions.length ?? 0, last.unplanned.length + last.absent.length];
  return [
    figure('Outlook', [count(list.length, 'interval'), tag('plain', 'Advisory')], `to ${clock(last.opens_ms + periodMs())}; advised after interval ${list[0].after}`),
    figure('Highest mean price', [price(dearest.mean_lmp), unit('/MWh')], `at ${at(dearest)}`),
    shortest.shortage_mw > 0 ? figure('Worst shortage', [megawatts(shortest.shortage_mw), unit('MW')], `at ${at(shortest)}`) : figure('Shortage', 'None'),
    figure('Regions with plans', `${regions - unplanned} of ${regions}`, unplanned > 0 && 'the rest stay at older inputs, so a shortage may be missed'),
  ];
}

/**
 * chart draws the last dispatches, and then the advice.
 * @param {Forecast[]} list @param {string} title @param {keyof Expected} key @param {number} widthPx
 */
function chart(list, title, key, widthPx) {
  /** @param {number} interval @param {Expected | undefined} of @param {boolean} isAdvised */
  function point(interval, of, isAdvised) {
    const fromMs = seen.roster?.opensMs(interval);
    return { fromMs, toMs: fromMs + periodMs(), value: of?.[key], isAdvised, violated: Boolean(of?.shortage_mw) };
  }
  /** @param {boolean} isAdvised */
  const line = (isAdvised) => ({
    kind: isAdvised ? 'advised' : '', value: (/** @type {ReturnType<point>} */ p) => (p.isAdvised === isAdvised ? p.value : undefined),
  });
  const points = [...seen.summaries.slice(-pastIntervals).map((s) => point(s.interval, s.totals, false)), ...list.map((f) => point(f.interval, f, true))];
  const frame = new Frame(points[0].fromMs, points[points.length - 1].toMs, widthPx);
  const label = `${title}, as dispatched and as advised`;
  return [
    heading(title, 'solid, as dispatched; dashed, as advised', h('span', h('i.swatch.violated'), 'shortage')),
    plot({ points, lines: [line(false), line(true)], incidents: [], frame, heightPx: 170, label, pointed: undefined, pinned: undefined }),
  ];
}

/** @param {number} mw */
const scarce = (mw) => (mw > 0 ? h('span.violated', megawatts(mw)) : '–');

/** @type {{title: string, kind?: string, cell: (f: Forecast) => unknown}[]} */
const intervalColumns = [
  { title: 'Opens', cell: at },
  { title: 'Interval', kind: 'figure', cell: (f) => `${f.interval}` },
  { title: 'Load, MW', kind: 'figure', cell: (f) => number(f.load_mw) },
  { title: 'Mean price', kind: 'figure', cell: (f) => price(f.mean_lmp) },
  { title: 'Highest', kind: 'figure', cell: (f) => price(f.max_lmp) },
  { title: 'Shortage, MW', kind: 'figure', cell: (f) => scarce(f.shortage_mw) },
  { title: 'Surplus, MW', kind: 'figure', cell: (f) => scarce(f.surplus_mw) },
  { title: 'Overload, MW', kind: 'figure', cell: (f) => scarce(f.overload_mw) },
  {
    title: 'Advised after', kind: 'wide',
    cell: (f) => [h('a', { href: `#/intervals/${f.after}` }, `Interval ${f.after}`), f.absent.length > 0 && `, without ${count(f.absent.length, 'region')}`],
  },
];

/** @param {Entry | undefined} entry */
const shown = (entry) => (entry ? h(entry.isOlder ? 'span.quiet' : 'span', number(entry.mw, 1)) : '–');

/**
 * byInterval is a table with a row for each region or unit. It keeps the reader's order until the intervals move on.
 * @param {HTMLElement} box @param {string} name
 */
function byInterval(box, name) {
  /** @type {{intervals: string, draw: ReturnType<sortable>} | undefined} */
  let drawn;
  /** @typedef {Entry & {row: (Entry | undefined)[]}} Row */
  return (/** @type {ReturnType<heading>} */ title, /** @type {Column[]} */ list) => {
    const intervals = list.map((f) => f.interval).join();
    if (intervals !== drawn?.intervals) {
      /** @type {{name: string, kind: string, cell: (r: Row) => unknown, value: (r: Row) => number | undefined}[]} */
      const columns = list.map((f, i) => ({ name: at(f), kind: 'figure', cell: (r) => shown(r.row[i]), value: (r) => r.row[i]?.mw }));
      columns.unshift({ name, kind: 'wide', cell: (r) => r.title(), value: (r) => -r.id });
      drawn = { intervals, draw: sortable(box, columns, { by: 1, most: 10 }) };
    }
    const byId = list.map((f) => new Map(f.entries.map((entry) => [entry.id, entry])));
    drawn.draw(title, list[0].entries.map((entry) => ({ ...entry, row: byId.map((entries) => entries.get(entry.id)) })));
  };
}

/** @param {ByRegion} f @returns {Column} */
const loadsIn = (f) => ({
  ...f, entries: f.regions.map((r) => ({ id: r.region, title: () => seen.roster?.title(r.region), mw: r.load_mw, isOlder: r.inputs < f.interval })),
});

/** @param {Own['advisory'][0]} f @returns {Column} */
const unitsIn = (f) => ({
  ...f,
  entries: f.units.map(({ gen, name, advised_mw: mw }) => ({
    id: gen, mw, title: () => (name ? [foreign(name), h('span.quiet', ` · generator ${gen}`)] : `Generator ${gen}`),
  })),
});

/** @param {Own} own */
const sharing = (own) => `not set points; from ${own.shares_plans ? 'your plans' : 'your last bid alone'}, at ${own.shares_offers ? 'exact' : 'rounded'} prices`;

/** @param {HTMLElement} main */
export function outlook(main) {
  const boxes = Object.fromEntries(['ahead', 'prices', 'load', 'advice', 'units', 'loads'].map((id) => [id, h('section.panel', { id })]));
  boxes.ahead.classList.add('strip');
  main.append(...Object.values(boxes));
  const [drawLoads, drawUnits] = [byInterval(boxes.loads, 'Region'), byInterval(boxes.units, 'Generator')];

  // The long tables are read again only when the advice has changed.
  let [readFor, dueMs] = ['', 0];
  /** @param {string} news */
  async function readTables(news) {
    dueMs = Infinity;
    try {
      /** @type {[{advisory: ByRegion[]}, Own | undefined]} */
      const [all, own] = await Promise.all([get('v1/outlook?regions=true'), ownRegion && get('v1/region/outlook')]);
      if (all.advisory.length > 0) drawLoads(heading('Each region’s load, MW', 'its own forecast; grey, an older figure'), all.advisory.map(loadsIn));
      const title = own && heading('Your advised outputs, MW', sharing(own));
      if (own?.advisory.length) drawUnits(title, own.advisory.map(unitsIn));
      else if (own) patch(boxes.units, title, empty('This agent has taken part in none of these intervals.'));
      readFor = news;
    } catch { /* what is drawn stays, and the next try is soon */ }
    dueMs = performance.now() + 1000;
  }

  return () => {
    /** @type {Forecast[]} */
    const list = coming();
    for (const [id, box] of Object.entries(boxes)) box.hidden = id !== 'ahead' && (list.length === 0 || (id === 'units' && !ownRegion));
    if (seen.roster && !seen.roster.settings.outlook) return patch(boxes.ahead, empty('This pool asks for no outlook. An amendment with --outlook 12 gives it one.'));
    if (list.length === 0) return patch(boxes.ahead, seen.outlook ? empty('No interval to come has advice. An outlook follows each saved dispatch.') : loading());
    patch(boxes.ahead, strip(list));
    patch(boxes.prices, chart(list, 'Mean price, $/MWh', 'mean_lmp', boxes.prices.clientWidth));
    patch(boxes.load, chart(list, 'Load, MW', 'load_mw', boxes.load.clientWidth));
    const downloads = ['prices', 'violations', 'regions'].map((name) => h('a.button', { href: `v1/outlook/market/${name}?view=spreadsheet` }, name));
    patch(boxes.advice, heading('Advisory intervals', h('div.downloads', 'CSV', downloads)), table(intervalColumns, list));
    const news = list.map((f) => f.digest).join();
    if (news !== readFor && performance.now() >= dueMs) readTables(news);
  };
}
