// Who was told what: the regions whose signed shares show each header of a lie.

import { empty, h, heading, patch, svg } from '../dom.js';
import { count } from '../format.js';
import { regionList } from '../panels/health.js';
import { atlas } from './atlas.js';
import { height, width } from './land.js';
import { Marks } from './marks.js';
import { Zoom } from './zoom.js';

const crowd = 120;
const namedInFull = 6; // more are listed by number

// groups sorts the regions by what they signed. The smaller side of a lie is usually
// its target, so that one gets the strong colour.
function groups(roster, versions, titles) {
  const signed = versions.map((v) => new Set(v.regions));
  const fewest = versions.length > 1 && versions[1].regions.length < versions[0].regions.length ? 1 : 0;
  const having = (test) => roster.regions.map((r) => r.id).filter((id) => test(signed.map((set) => set.has(id))));
  return [
    ...versions.map((_, i) => ({
      kind: i === fewest ? 'few' : 'many', letter: 'AB'[i], regions: having((has) => has[i] && !has[1 - i]),
      title: versions.length > 1 ? `${'AB'[i]}: ${titles[i]}` : 'The wrong header',
    })),
    { kind: 'both', letter: 'AB', title: 'Both, which no honest agent signs', regions: having((has) => has[0] && has[1]), rare: true },
    { kind: 'unknown', title: 'No share, so nothing is known', regions: having((has) => !has.includes(true)) },
  ].filter((group) => !group.rare || group.regions.length > 0);
}

export class ToldPanel {
  #cells = svg('g', { 'data-layer': 'cells' });
  #labels = svg('g');
  #shore = svg('g');
  #image = svg('svg.chart', { role: 'img', 'aria-label': 'Map of the regions that were sent each header. They are also listed.' }, this.#shore, this.#cells, this.#labels);
  #zoom = new Zoom(this.#image, width, height, () => this.#drawLabels());
  #notice = h('div.notice');
  #legend = h('div.legend');
  #shown = {};

  constructor() {
    const button = (label, text, change) => Object.assign(h('button', { type: 'button', 'aria-label': label }, text), { onclick: () => this.#zoom.by(change) });
    this.element = h('section.panel.map.told',
      heading('Who was told what', 'as far as their signed shares show it', h('span.buttons', button('Zoom out', '−', 0.5), button('Zoom in', '+', 2))),
      h('div.stage', this.#image, this.#notice), this.#legend);
    new ResizeObserver(() => this.#drawLabels()).observe(this.#image);
  }

  // notice is what to say while there are no versions.
  show(roster, versions, titles, notice) {
    patch(this.#notice, !versions && empty(notice));
    if (!roster || (roster === this.#shown.roster && versions === this.#shown.versions)) return;
    const all = versions ? groups(roster, versions, titles) : [];
    const groupOf = new Map(all.flatMap((group) => group.regions.map((id) => [id, group])));
    const { coast, cells } = atlas(roster);
    this.#shown = { roster, versions, all, groupOf, cells };
    this.element.dataset.crowded = cells.length > crowd;
    patch(this.#shore, svg('path.shore', { d: coast }));
    patch(this.#cells, roster.regions.map(({ id }, i) => svg('path', { d: cells[i].path, class: groupOf.get(id)?.kind }, svg('title', roster.plainTitle(id)))));
    patch(this.#legend, h('div.keys', all.map((group) => h('span.key', h(`span.swatch.${group.kind}`), group.title))));
    this.#drawLabels();
  }

  // A letter repeats the colour. A few regions that stand apart are labelled however small they are.
  #drawLabels() {
    const { roster, versions, groupOf, cells } = this.#shown;
    if (!cells) return;
    const px = this.#zoom.unit;
    const marks = new Marks(px, cells.length > crowd);
    this.#labels.setAttribute('font-size', 11 * px);
    this.#labels.setAttribute('stroke-width', 3 * px);
    patch(this.#labels, roster.regions.map(({ id, name }, i) => {
      const group = groupOf.get(id);
      const singledOut = group && group.kind !== 'many' && group.regions.length <= namedInFull;
      return marks.label(singledOut ? { ...cells[i], radius: Math.max(cells[i].radius, 28.5 * px) } : cells[i], { id, name }, versions?.length > 1 ? group?.letter ?? '?' : undefined, group?.kind);
    }));
  }

  // list says the same in words.
  list() {
    const { roster, all = [] } = this.#shown;
    return [
      heading('Who signed which'),
      h('ul.groups', all.map(({ kind, title, regions }) => h('li',
        h('p', h(`span.swatch.${kind}`), h('strong', title), h('span.quiet', ` · ${count(regions.length, 'region')}`)),
        regions.length <= namedInFull ? regions.map((id) => h('p', roster.title(id))) : h('span.chips', regionList(regions, 40))))),
      h('p.body.quiet.aside-note', 'A share shows that a region was sent that header. An agent gives none for a dispatch that fails its own check, and acts only on a header that a quorum has signed.'),
    ];
  }
}
