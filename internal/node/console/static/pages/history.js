// A region's or a bus's price, load and net export, as pictures over time.

import { ownRegion } from '../api.js';
import { empty, h, heading, loading, patch, tag } from '../dom.js';
import { count, dollars, duration, moment, number, scarcities, signed, span } from '../format.js';
import { priceMark } from '../panels/equipment.js';
import { deed } from '../panels/ledger.js';
import { Frame, plot } from '../panels/plot.js';
import { figure } from '../panels/standing.js';
import { Series, mostPoints } from '../series.js';
import { known, trust } from '../watch.js';

const windows = { hour: 3600000, day: 86400000, week: 7 * 86400000 };
const plotPx = 196;

export const historyOf = (region, bus, over) => `#/history?${new URLSearchParams(Object.entries({ region, bus, over }).filter(([, v]) => v))}`;

// A bus's own load is known only to its operator, so its region's is shown.
function pictures(bus, generates) {
  const total = (key) => (p) => p.totals?.[key];
  const whose = bus ? ' of its region' : '';
  const mw = (x) => `${number(x, 1)} MW`;
  return [
    bus ? { title: 'Price, $/MWh', note: 'the dotted line is its region’s mean', show: dollars, lines: [{ value: (p) => p.bus?.lmp, mark: (p) => priceMark(p.bus) }, { value: total('mean_lmp'), kind: 'beside' }] }
      : { title: 'Price, $/MWh', note: 'weighted by load', show: dollars, lines: [{ value: total('mean_lmp') }] },
    generates && { title: 'Generation at the bus, MW', show: mw, lines: [{ value: (p) => p.bus?.generation_mw }] },
    { title: `Load${whose}, MW`, note: 'served or not', show: mw, lines: [{ value: total('load_mw') }] },
    { title: `Net export${whose}, MW`, show: (x) => `${signed(x, 1)} MW`, lines: [{ value: total('net_export_mw') }] },
    !bus && { title: 'Owed to its neighbours, $/h', note: 'the figure to settle on', show: (x) => `${dollars(x, 0)}/h`, lines: [{ value: total('settlement') }] },
  ].filter(Boolean);
}

function summary(points, incidents, shown, pending) {
  // A refusal may begin before the window, so only the intervals within it count.
  const intervals = (flag) => points.filter((p) => !flag || p[flag]).reduce((n, p) => n + p.intervals, 0);
  const marked = (name, kind, n, note) => figure([h(`span.swatch.${kind}`), name], number(n), note);
  const state = shown.refused ? tag('bad', 'Refused') : shown.absent ? tag('warn', 'Absent') : shown.stale && tag('warn', 'Stale inputs');
  return [
    figure('Reading', [h('a', { href: `#/intervals/${shown.interval}` }, `Interval ${span(shown)}`), state], [moment(shown.fromMs), ...shown.violated ? scarcities(shown.totals) : ['point for another']].join('; ')),
    figure('Shown', duration(points.at(-1).toMs - points[0].fromMs), pending ?? `${count(intervals(), 'interval')}${points.length >= mostPoints ? ', the most at once' : ''}`),
    marked('Refused', 'refused', intervals('refused'), 'the last dispatch held'),
    marked('Region absent', 'absent', intervals('absent'), 'held at its last outputs'),
    marked('Stale inputs', 'stale', intervals('stale'), 'dispatched on older ones'),
    marked('Violations', 'violated', intervals('violated'), 'a limit gave way here'),
    known.proofs ? marked('Incidents', 'lie', incidents.length, 'lies proven in the pool') : figure('Incidents', '–'),
  ];
}

function controls(region, bus, over) {
  const { roster } = known;
  const go = (...where) => { location.hash = historyOf(...where, over); };
  const regions = h('select', { 'aria-label': 'Region' }, roster.regions.map((r) => h('option', { value: r.id, selected: r.id === region && '' }, roster.title(r.id))));
  regions.onchange = () => go(regions.value, undefined);
  const find = h('input', { type: 'search', placeholder: 'Find a bus', 'aria-label': 'Find a bus by number or name', size: 16 });
  find.oninput = () => find.setCustomValidity('');
  find.onkeydown = (event) => {
    if (event.key !== 'Enter') return;
    const found = roster.findBus(find.value.trim());
    if (found) return go(roster.regionOfBus(found), found);
    find.setCustomValidity('No region has such a bus.');
    find.reportValidity();
  };
  return [
    h('h1', bus ? [roster.bus(bus), h('span.quiet', ' in '), h('a', { href: historyOf(region, undefined, over) }, roster.title(region))] : roster.title(region)),
    regions, find,
    h('span.buttons', Object.keys(windows).map((name) => h('a.button', { href: historyOf(region, bus, name), 'aria-current': name === over && 'true' }, `Last ${name}`))),
  ];
}

// within cuts the points to the newest window of time.
function within(points, windowMs) {
  const startMs = points.at(-1).toMs - windowMs;
  return points.filter((p) => p.toMs > startMs).map((p) => {
    const fromMs = Math.max(p.fromMs, startMs);
    return { ...p, fromMs, violated: scarcities(p.totals).length > 0, intervals: Math.ceil(((p.interval - p.first_interval + 1) * (p.toMs - fromMs)) / (p.toMs - p.fromMs) || 1) };
  });
}

// mistakeIn says what an address asks for that the pool does not have, if anything.
function mistakeIn(given, roster) {
  const [region, bus] = [given.get('region'), given.get('bus')];
  const home = roster.regionOfBus(Number(bus));
  if (region && !roster.hasHad(Number(region))) return `The pool has no region ${region}.`;
  if (bus && !home) return `The pool has no bus ${bus}.`;
  return bus && region && home !== Number(region) && `Bus ${bus} is in region ${home}, and not in region ${region}.`;
}

let series; // outlives the page, so that another window reads only what is missing

export function history(main, query) {
  const given = new URLSearchParams(query);
  const bus = Number(given.get('bus')) || undefined;
  const over = Object.hasOwn(windows, given.get('over')) ? given.get('over') : 'hour';
  const [title, strip, plots] = [h('div.title', h('h1', 'History')), h('section.panel.strip', { id: 'span' }), h('div.stack.plots')];
  main.append(title, strip, plots);
  let region, pointerX;
  plots.onpointermove = (event) => { pointerX = event.clientX - plots.getBoundingClientRect().left; draw(); };
  plots.onpointerleave = () => { pointerX = undefined; draw(); };

  function draw() {
    const { roster } = known;
    if (!roster) return patch(strip, loading());
    if (!region) {
      const mistake = mistakeIn(given, roster);
      if (mistake) return patch(strip, empty(mistake));
      region = Number(given.get('region')) || roster.regionOfBus(bus) || ownRegion || roster.regions[0].id;
      title.replaceChildren(...controls(region, bus, over));
      if (series?.path !== new Series(region, bus).path) series = new Series(region, bus);
    }
    const pending = series.fill(windows[over]) ? (series.error ? `More cannot be read: ${series.error.message}` : 'Loading…') : undefined;
    if (series.points.length === 0) {
      return patch(strip, series.error ? empty(`The history cannot be read: ${series.error.message}.`) : pending || trust() === 'connecting' ? loading() : empty('No committed interval is known.'));
    }
    const points = within(series.timed(), windows[over]);
    const frame = new Frame(points[0].fromMs, points.at(-1).toMs, plots.clientWidth - 2);
    const pointed = pointerX !== undefined && (points.find((p) => p.toMs > frame.timeAt(pointerX)) ?? points.at(-1));
    const shown = pointed || points.at(-1);
    const incidents = (known.proofs ?? []).flatMap((proof) => points.filter((p) => p.first_interval <= proof.interval && proof.interval <= p.interval)
      .map((p) => ({ atMs: p.fromMs, href: `#/incidents/${proof.digest}`, label: `Interval ${proof.interval}: ${deed(proof)}` })));
    patch(strip, summary(points, incidents, shown, pending));
    patch(plots, pictures(bus, roster.generatesAt(region, bus)).map(({ title: label, note, show, lines }) => {
      const values = points.map(lines[0].value).filter((v) => v !== undefined);
      const value = lines[0].value(shown);
      return h('section.panel',
        heading([label, note && h('span.quiet.note', note)], values.length > 0 && `from ${show(Math.min(...values))} to ${show(Math.max(...values))}`,
          h('strong.reading', lines[0].mark?.(shown), value === undefined ? '–' : show(value))),
        plot({ points, lines, incidents, frame, heightPx: plotPx, pointed, label }));
    }));
  }
  return draw;
}
