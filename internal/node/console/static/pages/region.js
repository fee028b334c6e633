// My region: what the operator's own agent holds. It needs no replica's API, and
// is the only page with loads and offers.

import { get, now, ownRegion } from '../api.js';
import { empty, foreign, h, heading, loading, patch, tag } from '../dom.js';
import { count, dollars, duration, megawatts, number, priced, signed } from '../format.js';
import { inputs, links, payments } from '../panels/agent.js';
import { busColumns, generatorColumns, generatorRows, isStore, storeColumns, tieColumns } from '../panels/equipment.js';
import { headroom, headroomTrend } from '../panels/headroom.js';
import { limitColumns, lineColumns, linkColumns, matching, outageColumns, outages, ownLimits, withLimits } from '../panels/lines.js';
import { awardColumns } from '../panels/reserves.js';
import { sortable } from '../panels/sortable.js';
import { figure, unit } from '../panels/standing.js';
import { violationColumns } from '../panels/violations.js';
import { known } from '../watch.js';

const readEveryMs = 1000;
const flowsLater = 'flows come with the next dispatch that this agent seals';

// state says the worst that is true of the set points in force.
function state(d, answers) {
  const f = d.in_force;
  const overdue = d.latest && now() > known.roster?.opensMs(d.latest.interval + 1) + known.roster?.settings.deadline_ms;
  return [
    [!answers, 'bad', 'Unconfirmed', 'The agent does not answer; this is what it last said'],
    [!d.caught_up, 'warn', 'Unconfirmed', 'The agent is catching up; a newer dispatch may be in force'],
    [!d.connected, 'bad', 'Cut off', 'The agent has links to too few replicas; a newer dispatch may be in force'],
    [overdue, 'bad', 'Overdue', `Interval ${d.latest?.interval + 1} is past its deadline, and not yet committed`],
    [!f, 'plain', 'None', 'No dispatch has been saved yet'],
    [f?.absent, 'bad', 'Absent', f?.covered > 0 ? `Left out, and held at the set points of interval ${f.covered}` : 'Left out, and never dispatched as now enrolled'],
    [f?.carried_over, 'warn', 'Carried over', [`Interval ${d.latest?.interval} was refused: `, foreign(d.latest?.reason ?? '')]],
    [f?.stale, 'warn', 'Stale inputs', f?.inputs > 0 ? `Dispatched on the inputs of interval ${f.inputs}` : 'Dispatched on the base case: no inputs have been given'],
    [d.role === 'follower', 'good', 'Fresh', f && `This copy follows, and the other bids; opened ${duration(now() - Date.parse(f.opened))} ago`],
    [true, 'good', 'Fresh', f && `Sealed by this agent; opened ${duration(now() - Date.parse(f.opened))} ago`],
  ].find(([applies]) => applies).slice(1);
}

function strip(d, answers) {
  const [tone, label, why] = state(d, answers);
  const standing = figure('Set points in force', [d.in_force ? h('a', { href: `#/intervals/${d.in_force.interval}` }, `Interval ${d.in_force.interval}`) : 'None yet', tag(tone, label)], why);
  const [t, before] = [d.totals, d.previous_totals];
  if (!t) return [standing, ['Generation', 'Load', 'Net export', 'Your headroom', 'Mean price'].map((name) => figure(name, '–'))];
  const change = (key, digits) => before && `${signed(t[key] - before[key], digits)} since interval ${d.previous_interval}`;
  const capacityMW = d.generators.filter((g) => g.in_service).reduce((sum, g) => sum + g.pmax, 0);
  const spare = d.headroom.find((p) => p.interval === d.in_force.interval);
  return [
    standing,
    figure('Generation', [number(t.generation_mw), unit('MW')], `of ${number(capacityMW)} MW offered${t.surplus_mw > 0 ? `; ${megawatts(t.surplus_mw)} MW is surplus` : ''}`),
    figure('Load', [number(t.load_mw), unit('MW')], t.shortage_mw > 0 ? `${megawatts(t.shortage_mw)} MW not served`
      : [t.loss_mw && `and ${number(t.loss_mw, 1)} MW of losses`, change('load_mw', 1)].filter(Boolean).join('; ')),
    figure('Net export', [signed(t.net_export_mw), unit('MW')], change('net_export_mw', 1)),
    spare ? figure('Your headroom', [number(spare.mw), unit('MW')], headroomTrend(d.headroom)) : figure('Your headroom', '–'),
    priced(t) ? figure('Mean price', [dollars(t.mean_lmp), unit('/MWh')], `${d.in_force.absent ? 'while held; ' : ''}buses ${dollars(t.min_lmp)} to ${dollars(t.max_lmp)}`)
      : figure('Mean price', '–', 'none was published'),
  ];
}

export function region(main) {
  const name = h('h1');
  const find = h('input', { type: 'search', placeholder: 'Find a line, bus or generator', 'aria-label': 'Find equipment by number or name', size: 30 });
  const title = h('div.title', name, h('span.quiet', 'No other page shows these loads and offers'), find);
  const stacks = {
    'div.stack.across': ['cautions', 'violations', 'limits', 'generators', 'stores', 'awards', 'hvdc', 'ties', 'lines'],
    'div.stack.left': ['buses', 'outages', 'links'],
    'div.stack.right': ['headroom', 'inputs', 'payments'],
  };
  const boxes = Object.fromEntries(['own', ...Object.values(stacks).flat()].map((id) => [id, h('section.panel', { id })]));
  boxes.own.classList.add('strip');
  const tables = {
    violations: sortable(boxes.violations, violationColumns.filter((c) => c.name !== 'Region'), { by: 2, most: 5 }),
    limits: sortable(boxes.limits, limitColumns, { by: 4, most: 6 }),
    lines: sortable(boxes.lines, lineColumns, { by: 4, most: 8 }),
    awards: sortable(boxes.awards, awardColumns, { by: 2, most: 6 }),
    hvdc: sortable(boxes.hvdc, linkColumns, { by: 3, most: 6 }),
    outages: sortable(boxes.outages, outageColumns, { by: 2, most: 6 }),
    generators: sortable(boxes.generators, generatorColumns, { by: 2, most: 10 }),
    stores: sortable(boxes.stores, storeColumns, { by: 3, most: 8 }),
    ties: sortable(boxes.ties, tieColumns, { by: 3, most: 8 }),
    buses: sortable(boxes.buses, busColumns, { by: 4, most: 8 }),
  };
  main.className = 'columns';
  main.append(title, boxes.own);

  let [detail, error, dueMs, drawn] = [undefined, undefined, 0, undefined];
  async function read() {
    dueMs = Infinity;
    [detail, error] = await get('v1/region', 4000).then((d) => [d], (e) => [detail, e]);
    dueMs = performance.now() + readEveryMs;
    dispatchEvent(new Event('refresh'));
  }

  function drawTables(d) {
    const since = d.previous_interval > 0 && `changes are since interval ${d.previous_interval}`;
    const limits = ownLimits(d);
    const generators = generatorRows(d);
    const awards = d.in_force?.reserves?.map((a) => ({ ...a, roster: known.roster })) ?? [];
    const rows = { ...d, generators, stores: generators.filter(isStore), awards, limits, lines: withLimits(d.lines, limits), outages: outages(d) };
    const draw = (id, label, none, aside) => {
      const found = matching(find.value, rows[id]);
      if (found.length > 0) tables[id](heading(label, found.length < rows[id].length ? `${number(found.length)} of ${number(rows[id].length)} match` : aside), found);
      else patch(boxes[id], heading(label, aside), empty(rows[id].length > 0 ? 'None matches the search.' : none));
    };
    const violated = d.in_force?.violations ?? [];
    boxes.violations.hidden = violated.length === 0;
    tables.violations(heading('Violations', 'the set points take these for granted, and only you can act on them'), violated);
    const owed = d.in_force?.reserve_settlement ?? 0;
    boxes.awards.hidden = !d.in_force?.requirements;
    draw('awards', 'Reserve awards', 'None of your units has an award.', `for reserve the region ${owed < 0 ? 'is owed' : 'owes'} ${dollars(Math.abs(owed))}/h`);
    boxes.hvdc.hidden = !d.in_force?.links;
    tables.hvdc(heading('HVDC links', 'a set point is what the first bus gives'), d.in_force?.links ?? []);
    const [checked, skipped, unchecked] = ['checked', 'skipped', 'unchecked'].map((kind) => d.totals?.[`${kind}_contingencies`] ?? 0);
    draw('limits', 'Binding limits', 'None of your limits binds.', checked + skipped + unchecked > 0 &&
      `of your own contingencies, ${number(checked)} were checked and ${number(skipped)} skipped${unchecked > 0 ? `, and ${number(unchecked)} are unchecked` : ''}`);
    draw('lines', 'Lines', 'The region has no line inside it.', [count(d.lines.length, 'line'), ' · ',
      d.lines.some((l) => l.flow_mw === undefined) ? flowsLater : 'a positive flow runs from the first bus to the second']);
    draw('outages', 'Outages', 'Everything is in service.', 'as dispatched');
    draw('generators', 'Set points', 'The region has no generator.', [count(d.generators.length, 'generator'), ' · in MW and $/MWh', since && ` · ${since}`]);
    boxes.stores.hidden = rows.stores.length === 0;
    draw('stores', 'Stores', '', d.in_force?.covered > 0 && `energy as interval ${d.in_force.covered} opened`);
    draw('ties', 'Ties', 'The region has no tie.', d.totals && d.ties.some((t) => t.in_service && t.export_mw === undefined)
      ? flowsLater : 'a positive flow is an export');
    const buses = new Map(d.buses.map((b) => [b.bus, b]));
    for (const v of violated.filter(({ bus }) => buses.has(bus))) buses.get(v.bus)[`${v.kind}_mw`] = v.mw;
    draw('buses', 'Prices and loads', '', `${number(d.buses.length)} ${d.buses.length === 1 ? 'bus' : 'buses'}`);
  }

  find.oninput = () => detail && drawTables(detail);

  return () => {
    if (performance.now() >= dueMs) read();
    patch(name, known.roster?.title(ownRegion) ?? `Region ${ownRegion}`);
    if (!detail) return patch(boxes.own, error ? empty(`The region cannot be shown: ${error.message}.`) : loading());
    if (!drawn) main.append(...Object.entries(stacks).map(([stack, ids]) => h(stack, ids.map((id) => boxes[id]))));
    patch(boxes.own, strip(detail, !error));
    for (const [id, panel] of Object.entries({ inputs, links, payments })) patch(boxes[id], panel(detail));
    boxes.cautions.hidden = !detail.warnings?.length;
    patch(boxes.cautions, detail.warnings?.map((text) => h('div.alarm.warn', { role: 'alert' }, h('span.scope', 'Your inputs'), h('p', foreign(text)))));
    patch(boxes.headroom, headroom(detail, boxes.headroom.clientWidth));
    if (drawn?.detail !== detail || drawn.roster !== known.roster) drawTables(detail);
    drawn = { detail, roster: known.roster };
  };
}
