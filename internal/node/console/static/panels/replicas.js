// The replicas: as a verified console finds them, or as one of them hears the rest.

import { empty, foreign, h, heading, loading, table, tag } from '../dom.js';
import { clock } from '../format.js';
import { known, trust, verified } from '../watch.js';

// sourceName is a replica's number, or its address if the roster does not list that.
export const sourceName = (source) => (source.replica ? `Replica ${source.replica}` : source.url.replace(/^https?:\/\//, ''));

export const wrongs = { altered: 'served a document that does not verify', old: 'passed off an old dispatch as the newest' };

// speaker names the replica whose account of the running interval is shown.
export function speaker() {
  const source = verified() ? verified().sources.find((s) => s.url === verified().word_of) : known.status;
  return source && sourceName(source).replace('Replica', 'replica');
}

// word marks what nothing signs. On a replica's own page that is everything.
export const word = () => verified() && speaker() &&
  h('span.word', { title: 'Nothing signs this, so it cannot be verified. No price or set point rests on it.' }, `${speaker()}’s word`);

export const unheard = () => (['connecting', 'live'].includes(trust()) ? loading() : empty('No replica is giving an account.'));

function heardState(r, s) {
  if (r.replica === s.replica && known.failure) return tag('bad', 'No answer');
  if (known.failure) return tag('plain', 'Unknown');
  if (!r.up) return tag('bad', 'Not heard');
  if (r.recovering) return tag('warn', 'Recovering');
  return r.committed + 1 < s.committed ? tag('warn', 'Behind') : tag('good', 'Up');
}

const foundStates = {
  asking: ['plain', 'Asking'], vouching: ['good', 'Up'], wrong: ['bad', 'Wrong answers'], silent: ['bad', 'No answer'],
  recovering: ['warn', 'Recovering'], no_majority: ['warn', 'Cut off'], unauthorized: ['bad', 'No access'],
};

function rows(s) {
  if (!verified()) {
    return [{ ...s, replica: known.status.replica, up: true }, ...s.peers].sort((a, b) => a.replica - b.replica)
      .map((r) => ({ ...r, serving: r.up && !r.recovering, shown: heardState(r, s) }));
  }
  return verified().sources.map((r) => ({
    ...r, up: ['vouching', 'recovering', 'no_majority'].includes(r.state), serving: r.state === 'vouching',
    shown: known.failure ? tag('plain', 'Unknown') : tag(...foundStates[r.state]),
  }));
}

function name(r, s) {
  // A verified console does not send its reader to a page that is not.
  const href = !verified() && r.replica !== s.replica && known.roster?.consoleOf(r.replica);
  const given = known.roster?.members.get(`replica-${r.replica}`)?.name;
  return [h(href ? 'a' : 'span', { href }, sourceName(r)), given && h('span.quiet', ' ', foreign(given))];
}

// versions says who runs which program. It takes one line, unless an upgrade is under way.
function versions({ programs = [], format }) {
  const [mostPrograms, mostNamed] = [4, 3];
  const who = ({ parties }) => (parties?.length <= mostNamed ? parties.join(', ') : `${parties?.length ?? 0} parties`);
  return programs.length > 0 && h('ul.versions', programs.slice(0, mostPrograms).map((p) =>
    h('li', h('span.quiet.unsigned', 'Version ', foreign(p.version), `, up to format ${p.format}: `, foreign(who(p))),
      p.format < format && [' ', tag('bad', `Left behind: needs format ${format}`)])));
}

export function replicas() {
  const s = known.status?.snapshot;
  if (!s) return [heading('Replicas'), loading()];
  const all = rows(s);
  const needed = verified()?.majority ?? Math.floor(all.length / 2) + 1;
  const turnsPerKeys = 15_000_000; // each set of the replicas' keys begins at a multiple of this
  const turn = speaker() ? [' · ', h('span.unsigned', s.leader ? `turn ${s.turn % turnsPerKeys}` : 'no leader')] : [];
  const [up, serving] = ['up', 'serving'].map((key) => all.filter((r) => r[key]).length);
  const wrong = all.filter((r) => r.wrong);
  const silent = all.filter((r) => r.detail && !r.wrong && !known.failure);
  return [
    heading('Replicas', !known.failure && h('span', `${up} of ${all.length} up, ${serving < up ? `${serving} ready, ` : ''}${needed} needed`, turn)),
    table([
      { title: 'Replica', cell: (r) => name(r, s), kind: 'wide' },
      { title: 'Role', kind: 'unsigned', cell: (r) => (s.leader && r.replica === s.leader ? 'Leader' : s.leader && r.replica && r.serving ? 'Witness' : '–') },
      { title: 'Ledger at', cell: (r) => r.committed || '–', kind: 'figure' },
      { title: 'State', cell: (r) => (s.barred.includes(`replica-${r.replica}`) ? tag('bad', 'Barred') : r.shown) },
    ], all),
    silent.length > 0 && h('ul.versions', silent.map((r) => h('li', h('strong', sourceName(r)), ': ', foreign(r.detail)))),
    versions(s),
    wrong.length > 0 && h('ul.wrongs', wrong.map((r) =>
      h('li', h('strong', sourceName(r)), ` at ${clock(r.wrong.at_ms)}: `, foreign(r.wrong.detail)))),
  ];
}
