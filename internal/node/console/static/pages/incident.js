// Proofs of lying: the list of them, and a page for each.

import { get, lasting } from '../api.js';
import { empty, facts, foreign, h, heading, loading, patch, table, tag } from '../dom.js';
import { count, moment, seconds, span } from '../format.js';
import { ToldPanel } from '../map/told.js';
import { check, deed, incidentLink, outcomeTag } from '../panels/ledger.js';
import { figure, unsigned } from '../panels/standing.js';
import { known, trust, verified } from '../watch.js';

const meanings = {
  equivocation: 'An honest leader signs one header for a round, so that every region acts on the same update. Both of these carry its signature.',
  miscomputation: 'A header names the signed reports that its update was worked out from. Anyone who works it out again gets another answer.',
  'double-report': 'An honest agent signs one report for a round, so that every replica sees the same boundary values. Both of these carry its signature.',
  contradiction: 'A region’s outputs, prices, sums and boundary values state many things twice. In this signed report they disagree by more than rounding could explain.',
};

function none() {
  if (known.proofs && !verified()?.proofs && trust() === 'live') return empty('No party has been caught lying.');
  return ['connecting', 'live'].includes(trust()) ? loading() : empty('No incident is known here, but that cannot be confirmed now.');
}

export function incidents(main) {
  const list = h('section.panel');
  main.append(h('div.title', h('h1', 'Incidents')), list);
  return () => patch(list,
    heading('Proven by the party’s own signatures', 'Silence, tampering and bad shares prove nothing, and are not listed'),
    !(known.proofs?.length > 0) ? none() : table([
      { title: 'Detected', cell: (p) => moment(p.detected_ms), kind: 'unsigned' },
      { title: 'Finding', cell: (p) => incidentLink(p), kind: 'wide' },
      { title: 'Interval', cell: (p) => h('a', { href: `#/intervals/${p.interval}` }, p.interval), kind: 'figure' },
      { title: 'Round', cell: (p) => p.round, kind: 'figure' },
      { title: 'Caught in round', cell: (p) => p.detected_round, kind: 'figure unsigned' },
      { title: 'Proof', cell: (p) => h('code', p.digest.slice(0, 16)) },
    ], known.proofs.toReversed()));
}

// marked highlights a value from the first character at which the other differs.
function marked(text, other) {
  const from = [...text].findIndex((c, i) => c !== other[i]);
  return from < 0 ? text : [text.slice(0, from), h('mark', text.slice(from))];
}

function sideBySide({ left, right, rows }) {
  const capital = (text) => text[0].toUpperCase() + text.slice(1);
  return h('table.contrast',
    h('thead', h('tr', h('th', 'Field'), h('th', capital(left)), h('th'), h('th', capital(right)))),
    h('tbody', rows.map((row) => h(`tr.${row.differs ? 'differs' : ''}`,
      h('th', capital(row.field)), h('td', h('code', marked(row.left, row.right))),
      h('td.sign', row.differs ? '≠' : row.left && '='), h('td', h('code', marked(row.right, row.left)))))));
}

// A proof bars a key. The party comes back only by enrolling another.
function sentence(proof) {
  const member = known.roster?.members.get(proof.party);
  if (!known.roster) return [false, ''];
  if (!member) return [tag('plain', 'Removed'), 'It is no longer in the pool'];
  if (member.keys.message === proof.key) return [tag('bad', 'Barred'), 'Until the pool readmits it with a new key'];
  return [tag('plain', 'Readmitted'), 'With a new key; the old one is barred for good'];
}

function aftermath(proof, s) {
  const title = h('a', { href: `#/intervals/${proof.interval}` }, `Interval ${s ? span(s) : proof.interval}`);
  if (!s) return figure('What became of the interval', title, 'Not known to be committed');
  const note = s.status === 'saved' ? s.elapsed_ms > 0 && unsigned(`In ${seconds(s.elapsed_ms)} and ${count(s.rounds, 'round')}`) : 'The dispatch before it stayed in force';
  return figure('What became of the interval', [title, outcomeTag(s)], note);
}

export function incident(main, digest, filedIn) {
  const query = filedIn ? `?from=${filedIn}&to=${filedIn}` : '';
  const path = `v1/proofs/${digest}`;
  const read = lasting(() => Promise.all([path, `${path}/contrast`, 'v1/proofs'].map((p) => get(p + query))));
  const [title, strip, statements, aside] = [h('div.title', h('h1', 'Incident')), h('section.panel.strip.even'), h('section.panel'), h('div.stack')];
  const told = new ToldPanel();
  let outcome, recipients;
  main.className = 'columns';
  main.append(title, strip);

  return () => {
    const { value, error } = read();
    if (!value) return patch(strip, error ? empty(`This proof cannot be shown: ${error.message}.`) : loading());
    const [proof, contrast, { proofs }] = value;
    const note = proofs.find((p) => p.digest === digest);
    if (!outcome) main.append(h('div.stack', proof.headers && told.element, statements), aside);
    outcome ??= lasting(async () => (await get(`v1/intervals/${proof.interval}/regions`)).summary);
    const name = known.roster?.holder(proof.party, proof.key)?.name;
    const [standing, terms] = sentence(proof);
    patch(title, h('h1', `Incident: ${deed(proof)}`));
    patch(strip,
      figure('Named', [proof.party, standing], [name && [foreign(name), ' · '], terms]),
      figure('Lied in', `Round ${proof.round}`, `of interval ${proof.interval}`),
      figure(unsigned('Caught in'), `Round ${note.detected_round}`, `at ${moment(note.detected_ms)}`),
      aftermath(proof, outcome().value));
    patch(statements, heading('The two statements', `${contrast.rows.filter((r) => r.differs).length} of ${count(contrast.rows.length, 'field')} differ`),
      h('div.body.finding', h('p', h('strong', contrast.finding)), h('p.quiet', meanings[proof.offence])), sideBySide(contrast));

    // The replicas keep the shares once the interval is committed.
    if (proof.headers && outcome().value) recipients ??= lasting(() => get(`${path}/recipients${query}`));
    const { value: shown, error: unread } = recipients?.() ?? outcome();
    if (proof.headers) {
      told.show(known.roster, recipients && shown?.versions, [contrast.left, contrast.right],
        unread?.code === 'unknown' ? 'This is shown once the interval is committed.' : unread ? `The shares cannot be read: ${unread.message}.` : 'Loading…');
    }
    patch(aside,
      proof.headers && recipients && shown && h('section.panel', { id: 'told' }, told.list()),
      h('section.panel', heading('Check it yourself'), check(path + query, `proof-${digest.slice(0, 8)}.json`, 'Download the proof')),
      h('section.panel', heading('Record'), facts(
        ['Offence', proof.offence], ['Proof', h('code', digest)], ['Barred key', h('code', proof.key)],
        known.status && ['Pool', h('code', known.status.fingerprint)])));
  };
}
