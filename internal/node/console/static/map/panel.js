// The map of a dispatch: regions by price, their ties, the lines that bind, and the limits that give way.

import { empty, h, patch, svg } from '../dom.js';
import { number, priced } from '../format.js';
import { violationsIn } from '../panels/violations.js';
import { Search } from '../search.js';
import { atlas } from './atlas.js';
import { card } from './card.js';
import { height, width } from './land.js';
import { Marks, diamond, signs } from './marks.js';
import { priceClass, priceLegend } from './scale.js';
import { Zoom } from './zoom.js';

const maxLinksShown = 2500; // more would hide the prices, so they start switched off
const crowd = 120; // with more regions than this, fewer are labelled

const key = (text, ...marks) => h('span.key', svg('svg', { viewBox: '0 0 20 12', width: 20, height: 12 }, marks), text);

const violationKeys = (kinds) => Object.entries({ shortage: 'Shortage', surplus: 'Surplus', overload: 'Overload', losses: 'Loss mismatch' })
  .filter(([kind]) => kinds.has(kind)).map(([kind, text]) => key(text, svg('path.violated', { d: signs[kind](10, 6, 5.5) })));

const keys = () => [
  key('Ties', svg('path.ties', { d: 'M0 6H20' })),
  key('Binding tie', svg('path.binding', { d: 'M2 6H18M14 3L18 6L14 9' })),
  key('Binding inside', svg('path.inside', { d: diamond(10, 6, 5) })),
  key(h('span.unsigned', 'Late or no link'), svg('path.late', { d: 'M1 1H19V11H1Z' })),
  key('Absent or barred', svg('path.out', { d: 'M1 1H19V11H1ZM1 7L7 1M4 11L14 1M11 11L19 3' })),
];

export class MapPanel {
  #layers = Object.fromEntries(['land', 'cells', 'trouble', 'ties', 'binding', 'focus', 'labels', 'violations'].map((name) => [name, svg('g', { 'data-layer': name })]));
  #hatch = svg('pattern', { id: 'hatch', patternUnits: 'userSpaceOnUse', width: 5, height: 5 }, svg('path', { d: 'M1 0V5' }));
  #image = svg('svg.chart', { role: 'img', 'aria-label': 'Map of regions by price. Each interval has the same figures as a table.' }, this.#hatch, Object.values(this.#layers));
  #zoom = new Zoom(this.#image, width, height, () => this.#drawMarks());
  #ties = h('input', { type: 'checkbox' });
  #search = h('input', { type: 'search', placeholder: 'Find a region', 'aria-label': 'Find a region by number or name', size: 13 });
  #card = h('div.card');
  #title = h('span.quiet');
  #notice = h('div.notice');
  #legend = h('div.legend');
  #shown = {};
  #hovered;
  #selected;

  constructor() {
    const button = (label, text, change) => Object.assign(h('button', { type: 'button', 'aria-label': label }, text), { onclick: () => this.#zoom.by(change) });
    this.element = h('section.panel.map',
      h('div.heading', h('h2', 'Prices by region'), this.#title,
        h('div.aside', h('label', this.#ties, 'Ties'), this.#search, h('span.buttons', button('Zoom out', '−', 0.5), button('Zoom in', '+', 2)))),
      h('div.stage', this.#image, this.#notice, this.#card), this.#legend);

    const regionAt = (event) => Number(event.target.dataset.region) || undefined;
    this.#image.onpointerover = (event) => this.#focus(regionAt(event), this.#selected);
    this.#image.onpointerleave = () => this.#focus(undefined, this.#selected);
    this.#image.onclick = (event) => this.#zoom.dragged || this.#focus(this.#hovered, regionAt(event) === this.#selected ? undefined : regionAt(event));
    this.#ties.onchange = () => this.#drawMarks();
    this.#search.oninput = () => this.#find();
    new ResizeObserver(() => this.#drawMarks()).observe(this.#image);
  }

  // show draws a dispatch's regions. trouble maps a region to what ails it now,
  // and notice is what to say if there are no prices.
  show(roster, market, trouble, notice) {
    patch(this.#notice, !market && empty(notice));
    const ailing = JSON.stringify([...trouble]);
    const before = this.#shown;
    if (!roster || (roster === before.roster && market === before.market && ailing === before.ailing)) return;
    const regions = market?.regions ?? [];
    this.#shown = { roster, market, trouble, ailing, figures: new Map(regions.map((r) => [r.region, r])), binding: roster.binding(regions) };
    if (roster !== before.roster) this.#drawLand();
    if (roster !== before.roster || market !== before.market) this.#colour();
    this.#drawTrouble();
    this.#focus(this.#hovered, this.#selected);
    if (!before.roster && this.#search.value) this.#find(); // it was typed while the map was loading
  }

  #cell(region) {
    return this.atlas.cells[this.#shown.roster.position.get(region)];
  }

  #drawLand() {
    const { roster } = this.#shown;
    if (!this.atlas) this.#ties.checked = roster.links.length <= maxLinksShown;
    this.atlas = atlas(roster);
    const { coast, cells } = this.atlas;
    this.element.dataset.crowded = cells.length > crowd;
    patch(this.#layers.land, svg('path.shore', { d: coast }));
    patch(this.#layers.cells, cells.map((cell, i) => svg('path', { d: cell.path, 'data-region': roster.regions[i].id })));
  }

  #colour() {
    const { roster, market, figures } = this.#shown;
    [...this.#layers.cells.children].forEach((path, i) => {
      const region = figures.get(roster.regions[i].id);
      path.setAttribute('class', priced(region) ? priceClass(region.mean_lmp) : '');
    });
    patch(this.#title, market && `Interval ${market.summary.interval} · load-weighted, $/MWh · `, 'placed by ties, not by geography');
    patch(this.#legend, market && priceLegend(), h('div.keys', violationKeys(new Set(violationsIn(market).map((v) => v.kind))), keys()));
    this.#drawMarks();
  }

  #troubleOf(region) {
    const now = this.#shown.trouble.get(region);
    return now !== 'Barred' && this.#shown.figures.get(region)?.absent ? 'Absent' : now;
  }

  #drawTrouble() {
    const paths = (...kinds) => this.#shown.roster.regions.filter((r) => kinds.includes(this.#troubleOf(r.id))).map((r) => this.#cell(r.id).path).join('');
    patch(this.#layers.trouble, svg('path.out', { d: paths('Absent', 'Barred') }), svg('path.late', { d: paths('Late', 'No link') }));
  }

  // Marks keep their size on the screen, so they are drawn again after a zoom.
  #drawMarks() {
    if (!this.atlas) return;
    const { roster, figures, binding } = this.#shown;
    const { cells } = this.atlas;
    const px = this.#zoom.unit;
    const marks = (this.marks = new Marks(px, cells.length > crowd));
    this.#hatch.setAttribute('patternTransform', `rotate(45) scale(${px})`);
    patch(this.#layers.ties, this.#ties.checked && svg('path.ties', { d: roster.links.map(({ a, b }) => marks.tie(cells[a], cells[b])).join('') }));

    const arrowsOf = (lines) => lines.filter((line) => line.flow).map((line) => line.flow.map((r) => this.#cell(r))).filter(([a, b]) => a && b)
      .map(([from, to]) => marks.arrow(from, to)).join('');
    const arrows = arrowsOf(binding);
    const violated = [...figures.values()].filter((r) => r.violations.length > 0 && this.#cell(r.region));
    const inside = [...new Set(binding.filter((line) => line.branch && !line.flow && figures.get(line.region).violations.length === 0).map((line) => this.#cell(line.region)))].filter(Boolean);
    patch(this.#layers.violations, svg('path.overloaded', { d: arrowsOf(binding.filter((line) => line.overload_mw > 0)) }),
      violated.map((r) => svg('path.violated', { d: marks.violated(this.#cell(r.region), [...new Set(r.violations.map((v) => v.kind))]) })));
    patch(this.#layers.binding, svg('path.casing', { d: arrows }), svg('path.binding', { d: arrows }),
      svg('path.inside', { d: inside.map((cell) => marks.inside(cell)).join('') }));

    this.#layers.labels.setAttribute('font-size', 11 * px);
    this.#layers.labels.setAttribute('stroke-width', 3 * px);
    patch(this.#layers.labels, roster.regions.map(({ id, name }, i) =>
      marks.label(cells[i], { id, name }, priced(figures.get(id)) ? number(figures.get(id).mean_lmp, Math.abs(figures.get(id).mean_lmp) < 1000 ? 2 : 0) : undefined, this.#layers.cells.children[i].getAttribute('class'))));
    this.#focus(this.#hovered, this.#selected);
  }

  // A bus leads to its region.
  #find() {
    const search = new Search(this.#search.value);
    const { roster } = this.#shown;
    const found = roster && (roster.findRegion(search) ?? (search.kind === 'buses' ? roster.regionOfBus(search.id) : undefined));
    if (found) this.#zoom.centre(this.#cell(found));
    this.#focus(undefined, found);
  }

  #focus(hovered, selected) {
    [this.#hovered, this.#selected] = [hovered, selected];
    const id = hovered ?? selected;
    const cell = this.atlas && this.#cell(id);
    if (!cell) return [this.#card, this.#layers.focus].forEach((element) => patch(element));
    const { roster, figures } = this.#shown;
    const own = roster.links.filter(({ a, b }) => [a, b].includes(roster.position.get(id)));
    patch(this.#layers.focus, svg('path.outline', { d: cell.path }),
      svg('path.own', { d: own.map(({ a, b }) => this.marks.tie(this.atlas.cells[a], this.atlas.cells[b])).join('') }));
    patch(this.#card, card(roster, id, figures.get(id), this.#troubleOf(id), id === selected));
    this.#card.dataset.side = cell.x > this.#zoom.x ? 'left' : 'right';
  }
}
