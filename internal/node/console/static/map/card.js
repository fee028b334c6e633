// A region's figures, as they appear over the map.

import { facts, h, tag } from '../dom.js';
import { count, dollars, number, priced, signed, staleInputs } from '../format.js';
import { regionFacts } from '../panels/violations.js';

export function card(roster, id, figures, trouble, pinned) {
  const { buses, ties } = roster.region(id);
  const neighbours = new Set(ties.map((t) => t.neighbour)).size;
  return [
    h('h3', h('span', roster.title(id)), trouble && tag(trouble === 'Barred' ? 'bad' : 'warn', trouble)),
    h('p.quiet', `${number(buses)} ${buses === 1 ? 'bus' : 'buses'} · ${count(ties.length, 'tie')} to ${count(neighbours, 'region')}`),
    figures?.covered > 0 ? facts(
      ...regionFacts(figures.violations),
      ['Mean price', priced(figures) ? `${dollars(figures.mean_lmp)}/MWh` : 'None was published'],
      priced(figures) && ['Bus prices', `${dollars(figures.min_lmp)} to ${dollars(figures.max_lmp)}`],
      ['Load', `${number(figures.load_mw, 1)} MW`],
      ['Generation', `${number(figures.generation_mw, 1)} MW`],
      !figures.absent && ['Headroom', `${number(figures.headroom_mw)} MW, as stated`],
      ['Net export', `${signed(figures.net_export_mw, 1)} MW`],
      [figures.settlement < 0 ? 'Is owed' : 'Owes', `${dollars(Math.abs(figures.settlement), 0)}/h`],
      figures.absent && ['Held since', `interval ${figures.covered}`],
      figures.unguarded && ['Unguarded', 'Its lines were left out of N-1'],
      staleInputs(figures) && ['Stale', staleInputs(figures)],
    ) : h('p.quiet', figures ? 'Never dispatched as now enrolled. It has no set points.' : 'No dispatch covers this region.'),
    pinned && h('a.onward', { href: `#/history?region=${id}` }, 'History →'),
  ];
}
