// A region's or a bus's price, load and net export, as pictures over time.

import { get, lasting, ownRegion } from '../api.js';
import { empty, h, heading, loading, patch, tag } from '../dom.js';
import { count, dollars, duration, moment, number, scarcities, signed, span } from '../format.js';
import { priceMark } from '../panels/equipment.js';
import { deed } from '../panels/ledger.js';
import { Frame, plot } from '../panels/plot.js';
import { figure } from '../panels/standing.js';
import { why } from '../panels/why.js';
import { Search } from '../search.js';
import { Series, mostPoints } from '../series.js';
import { known, trust } from '../watch.js';

const windows = { hour: 3600000, day: 86400000, week: 7 * 86400000 };
const plotPx = 196;

export const historyOf = (region, bus, over, at) => `#/history?${new URLSearchParams(Object.entries({ region, bus, over, at }).filter(([, v]) => v))}`;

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

function summary(points, incidents, shown, pending, pin) {
  // A refusal may begin before the window, so only the intervals within it count.
  const intervals = (flag) => points.filter((p) => !flag || p[flag]).reduce((n, p) => n + p.intervals, 0);
  const marked = (name, kind, n, note) => figure([h(`span.swatch.${kind}`), name], number(n), note);
  const state = shown.refused ? tag('bad', 'Refused') : shown.absent ? tag('warn', 'Absent') : shown.stale && tag('warn', 'Stale inputs');
  return [
    figure(pin ? 'Reading, pinned' : 'Reading', [h('a', { href: `#/intervals/${shown.interval}` }, `Interval ${span(shown)}`), state], [moment(shown.fromMs), ...shown.violated ? scarcities(shown.totals) : [pin ? 'click a plot for another' : 'point for another, click to pin it']].join('; ')),
    figure('Shown', duration(points.at(-1).toMs - points[0].fromMs), pending ?? `${count(intervals(), 'interval')}${points.length >= mostPoints ? ', the most at once' : ''}`),
    marked('Refused', 'refused', intervals('refused'), 'the last dispatch held'),
    marked('Region absent', 'absent', intervals('absent'), 'held at its last outputs'),
    marked('Stale inputs', 'stale', intervals('stale'), 'dispatched on older ones'),
    marked('Violations', 'violated', intervals('violated'), 'a limit gave way here'),
    known.proofs ? marked('Incidents', 'lie', incidents.length, 'lies proven in the pool') : figure('Incidents', '–'),
  ];
}

// controls keep the interval that is pinned, as they lead to another region or bus.
function controls(region, bus, over, pinnedAt) {
  const { roster } = known;
  const go = (...where) => { location.hash = historyOf(...where, over, pinnedAt()); };
  const regions = h('select', { 'aria-label': 'Region' }, roster.regions.map((r) => h('option', { value: r.id, selected: r.id === region && '' }, roster.title(r.id))));
  regions.onchange = () => go(regions.value, undefined);
  const find = h('input', { type: 'search', placeholder: 'Find a bus', 'aria-label': 'Find a bus by number or name', size: 16 });
  find.oninput = () => find.setCustomValidity('');
  find.onkeydown = (event) => {
    if (event.key !== 'Enter') return;
    const search = new Search(find.value);
    const found = roster.findBus(search);
    if (found) return go(roster.regionOfBus(found), found);
    if (roster.findRegion(search)) return go(roster.findRegion(search), undefined);
    find.setCustomValidity('No region has such a bus.');
    find.reportValidity();
  };
  return [
    h('h1', bus ? [roster.bus(bus), h('span.quiet', ' in '), h('a', { href: historyOf(region, undefined, over) }, roster.title(region))] : roster.title(region)),
    regions, find,
  ];
}

const spans = (region, bus, over, at) =>
  Object.keys(windows).map((name) => h('a.button', { href: historyOf(region, bus, name, at), 'aria-current': name === over && 'true' }, `Last ${name}`));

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
  if (given.has('at') && !/^[1-9]\d{0,14}$/.test(given.get('at'))) return `There is no interval ${given.get('at')}.`;
  return bus && region && home !== Number(region) && `Bus ${bus} is in region ${home}, and not in region ${region}.`;
}

// steps lead from the point that is shown to those beside it, and back to the newest.
function steps(shown, newest, pin) {
  const step = (text, at, possible) => h('button', { type: 'button', value: at, disabled: !possible && '' }, text);
  return [step('← Earlier', shown.first_interval - 1, shown.first_interval > 1), step('Later →', shown.interval + 1, shown.interval < newest), step('Newest', 0, pin)];
}

let series; // outlives the page, so that another window reads only what is missing

export function history(main, query) {
  const given = new URLSearchParams(query);
  const bus = Number(given.get('bus')) || undefined;
  const over = Object.hasOwn(windows, given.get('over')) ? given.get('over') : 'hour';
  const [title, strip] = [h('div.title', h('h1', 'History')), h('section.panel.strip', { id: 'span' })];
  const [spanner, stepper] = [h('span.buttons'), h('span.buttons', { id: 'steps' })];
  const [first, reasons, rest] = [h('div.stack.plots'), h('section.panel', { id: 'why', hidden: '' }), h('div.stack.plots')];
  const explain = why(reasons, bus);
  main.append(title, strip, first, reasons, rest);
  let region, pointerX, pointAt, pin;

  // pinTo keeps the page on one interval, at an address of its own. That may lie before the window, so it can be read alone.
  function pinTo(at) {
    const alone = async () => {
      const [point] = (await get(`${series.path}from=${at}&to=${at}`)).points;
      if (!point) throw new Error('it is not committed yet');
      return { ...point, fromMs: known.roster.opensMs(point.first_interval) ?? point.opened_ms, violated: scarcities(point.totals).length > 0 };
    };
    pin = at ? { at, read: lasting(alone) } : undefined;
  }
  function turnTo(at) {
    pinTo(at);
    window.history.replaceState(null, '', historyOf(region, bus, over, at));
    draw();
  }
  const xOf = (event) => event.clientX - first.getBoundingClientRect().left;
  for (const plots of [first, rest]) {
    plots.onpointermove = (event) => { pointerX = xOf(event); draw(); };
    plots.onpointerleave = () => { pointerX = undefined; draw(); };
    plots.onclick = (event) => { if (event.target.closest('svg.plot') && !event.target.closest('a')) turnTo(pointAt(xOf(event)).interval); };
  }
  stepper.onclick = ({ target }) => { if (target.value) turnTo(Number(target.value)); };

  function draw() {
    const { roster } = known;
    if (!roster) return patch(strip, loading());
    if (!region) {
      const mistake = mistakeIn(given, roster);
      if (mistake) return patch(strip, empty(mistake));
      region = Number(given.get('region')) || roster.regionOfBus(bus) || ownRegion || roster.regions[0].id;
      title.replaceChildren(...controls(region, bus, over, () => pin?.at), spanner, stepper);
      if (series?.path !== new Series(region, bus).path) series = new Series(region, bus);
      pinTo(Number(given.get('at')));
    }
    patch(spanner, spans(region, bus, over, pin?.at));
    const pending = series.fill(windows[over]) ? (series.error ? `More cannot be read: ${series.error.message}` : 'Loading…') : undefined;
    if (series.points.length === 0) {
      return patch(strip, series.error ? empty(`The history cannot be read: ${series.error.message}.`) : pending || trust() === 'connecting' ? loading() : empty('No committed interval is known.'));
    }
    const points = within(series.timed(), windows[over]);
    const frame = new Frame(points[0].fromMs, points.at(-1).toMs, first.clientWidth - 2);
    pointAt = (x) => points.find((p) => p.toMs > frame.timeAt(x)) ?? points.at(-1);
    const pinned = pin && points.find((p) => p.first_interval <= pin.at && pin.at <= p.interval);
    const { value: chosen, error } = pin && !pinned ? pin.read() : { value: pinned ?? points.at(-1) };
    reasons.hidden = !bus || !chosen;
    if (!chosen) return patch(strip, error ? empty(`Interval ${pin.at} cannot be shown: ${error.message}.`) : loading());
    const pointed = pointerX !== undefined && pointAt(pointerX);
    const shown = pointed || chosen;
    const incidents = (known.proofs ?? []).flatMap((proof) => points.filter((p) => p.first_interval <= proof.interval && proof.interval <= p.interval)
      .map((p) => ({ atMs: p.fromMs, href: `#/incidents/${proof.digest}`, label: `Interval ${proof.interval}: ${deed(proof)}` })));
    patch(strip, summary(points, incidents, shown, pending, pin && shown === chosen));
    patch(stepper, steps(chosen, points.at(-1).interval, pin));
    if (bus) explain(chosen.interval);
    const panels = pictures(bus, roster.generatesAt(region, bus)).map(({ title: label, note, show, lines }) => {
      const values = points.map(lines[0].value).filter((v) => v !== undefined);
      const value = lines[0].value(shown);
      return h('section.panel',
        heading([label, note && h('span.quiet.note', note)], values.length > 0 && `from ${show(Math.min(...values))} to ${show(Math.max(...values))}`,
          h('strong.reading', lines[0].mark?.(shown), value === undefined ? '–' : show(value))),
        plot({ points, lines, incidents, frame, heightPx: plotPx, pointed, pinned, label }));
    });
    patch(first, panels[0]);
    patch(rest, panels.slice(1));
  }
  return draw;
}
