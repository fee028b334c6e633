// The page for a wall: all that matters now, on one screen.

import { h, heading, patch } from '../dom.js';
import { MapPanel } from '../map/panel.js';
import { attendance, trouble } from '../panels/health.js';
import { bindingLines, downloads, intervalTable, timeline } from '../panels/ledger.js';
import { replicas } from '../panels/replicas.js';
import { running } from '../panels/running.js';
import { standing } from '../panels/standing.js';
import { violationsIn, worstViolations } from '../panels/violations.js';
import { decided, known, trust, verified } from '../watch.js';

const rows = 5;

function recent() {
  const inForce = known.market?.summary.interval;
  return [
    heading(h('a', { href: '#/intervals' }, 'Intervals'), timeline(decided()), inForce && downloads(inForce, inForce)),
    intervalTable(decided().slice(-rows)),
  ];
}

// On a verified map, only a signed dispatch can call a region absent. A replica's word makes it late.
const onMap = (ailing) => (verified() ? new Map([...ailing].map(([id, kind]) => [id, kind === 'Absent' ? 'Late' : kind])) : ailing);

// Violations matter more than binding lines, and take their place.
const limits = () => (violationsIn(known.market).length > 0 ? worstViolations(known.market, rows) : bindingLines(known.market, rows));

export function overview(main) {
  const map = new MapPanel();
  const panels = { standing, running, attendance, replicas, recent, binding: limits };
  const boxes = Object.fromEntries(Object.keys(panels).map((id) => [id, h('section.panel', { id })]));
  boxes.standing.classList.add('strip');
  main.className = 'columns overview';
  main.append(boxes.standing, map.element, h('div.stack', boxes.running, boxes.attendance, boxes.replicas), boxes.recent, boxes.binding);
  return () => {
    for (const [id, draw] of Object.entries(panels)) patch(boxes[id], draw());
    map.show(known.roster, known.market, onMap(trouble()), { live: 'No dispatch has been saved yet.', connecting: 'Loading…' }[trust()] ?? 'No prices have come yet.');
  };
}
