// Alarms. One is raised by an interval or by a proof, and stays until someone acknowledges
// it, even if its cause has ended. They are kept in the browser, so each desk acknowledges its own.

import { get, now, ownRegion } from './api.js';
import { foreign, h, tag } from './dom.js';
import { count } from './format.js';
import { troublesIn, lies } from './troubles.js';
import { decided, known, pageIntervals } from './watch.js';

// An alarm is one kind of trouble over one unbroken run of intervals. The book has those `alarms`, the `newest` interval
// that has been looked at, and the ranges of earlier ones that were `missed` and are still to be looked at.
// Until it has looked at any, it has the interval `since` which the desk has been waiting.
let book = { alarms: [], newest: 0, missed: [] };
let current = new Map(); // the words for the newest interval's troubles and the proofs, by id; patch takes apart what it is given, so it gets copies

const shelf = () => `alarms ${known.status.fingerprint} ${ownRegion ?? 'pool'}`;

// change works on the stored book, which another tab may have changed. If the
// browser will store nothing, the alarms last as long as the page does.
function change(edit) {
  try {
    book = JSON.parse(localStorage.getItem(shelf())) ?? book;
  } catch { /* the book in memory serves */ }
  book.alarms = Object.values(book.alarms); // a book may have been stored with its alarms by id
  edit();
  // One that is done with is kept while a missed interval may yet show that it never ended.
  book.alarms = book.alarms.filter((a) => !(a.acknowledged && hasEnded(a)) || book.missed.length > 0);
  try {
    localStorage.setItem(shelf(), JSON.stringify(book));
  } catch { /* likewise */ }
}

const hasEnded = (alarm) => !alarm.proven && alarm.last < book.newest;
const keyOf = (alarm) => `${alarm.id} ${alarm.first}`;

// An acknowledgement covers the causes that were known when it was given, so a trouble that spreads sounds again.
const covers = (alarm, causes) => alarm.acknowledged && causes.every((cause) => alarm.causes.includes(cause));

// mayContinue is whether only missed intervals lie between two alarms of one kind.
const mayContinue = (earlier, later) => earlier.id === later.id && earlier.last < later.first &&
  book.missed.some(([from, to]) => from <= earlier.last + 1 && later.first - 1 <= to);

const isAcknowledged = (a) => a.acknowledged || book.alarms.some((earlier) => mayContinue(earlier, a) && covers(earlier, a.causes));

// raise enters a trouble of any interval, and joins it to the alarms whose runs it touches. The newest interval
// speaks for a run. But until it is acknowledged, a run also keeps as `peaks` what was said at the worst of each cause.
function raise({ content, sizeMW = 0, ...trouble }) {
  const text = h('span', content).textContent;
  const touches = (a) => a.id === trouble.id && (a.proven || (a.first <= trouble.last + 1 && trouble.first <= a.last + 1));
  const parts = [{ ...trouble, text, peaks: [{ text, sizeMW, last: trouble.last, causes: trouble.causes }] }, ...book.alarms.filter(touches)];
  const causes = [...new Set(parts.flatMap((a) => a.causes))];
  const acknowledged = parts.some((a) => covers(a, causes));
  const worstFirst = parts.flatMap((a) => a.peaks ?? []).sort((a, b) => b.sizeMW - a.sizeMW || b.last - a.last);
  const peaks = new Set(causes.map((cause) => worstFirst.find((peak) => peak.causes.includes(cause))));
  const joined = {
    ...parts.reduce((a, b) => (b.last > a.last ? b : a)), first: Math.min(...parts.map((a) => a.first)),
    causes, acknowledged, peaks: worstFirst.filter((peak) => !acknowledged && peaks.has(peak)),
  };
  book.alarms = [...book.alarms.filter((a) => !touches(a)), joined];
}

// A page may know no outcome because the pool has none, or because it is cut off. Then the clock says which came before its time.
function noteNone() {
  book.since = known.confirmed ? 1 : book.since ?? known.roster.intervalAt(now());
}

function noteNewest(summary, troubles) {
  if (summary.interval < book.newest) return; // another tab is ahead of this one
  const unseen = book.newest > 0 ? book.newest + 1 : book.since ?? summary.first_interval;
  const from = Math.max(1, unseen, summary.first_interval - pageIntervals);
  if (from < summary.first_interval) book.missed.push([from, summary.first_interval - 1]);
  book.newest = summary.interval;
  troubles.forEach(raise);
}

// A page that was closed, asleep or cut off has missed intervals. A trouble that came and went in them is an alarm too.
let nextReadMs = 0;

async function readMissed() {
  const retryMs = 2000;
  const n = book.missed.at(-1)[1];
  nextReadMs = Infinity;
  try {
    const { summary, regions } = await get(`v1/intervals/${n}/regions`);
    change(() => {
      troublesIn(summary, regions).forEach(raise);
      book.missed = book.missed.map(([from, to]) => [from, to === n ? summary.first_interval - 1 : to]).filter(([from, to]) => from <= to);
    });
    nextReadMs = 0;
  } catch {
    nextReadMs = performance.now() + retryMs;
  }
}

let notedAsOf = [];

// noteAlarms brings the book up to date with what is known.
export function noteAlarms() {
  if (!known.roster) return;
  const summary = decided().at(-1);
  const asOf = [summary, known.proofs, known.roster, known.confirmed];
  if (asOf.some((value, i) => value !== notedAsOf[i])) {
    const [troubles, proven] = [summary ? troublesIn(summary, known.market?.regions ?? []) : [], lies(known.proofs ?? [])];
    change(() => {
      if (summary) noteNewest(summary, troubles);
      else noteNone();
      proven.forEach(raise);
    });
    [notedAsOf, current] = [asOf, new Map([...troubles, ...proven].map((t) => [t.id, h('span', t.content)]))];
  }
  if (book.missed.length > 0 && performance.now() >= nextReadMs) readMissed();
}

export const unacknowledged = () => book.alarms.filter((a) => !isAcknowledged(a));

const scopes = { own: 'Your region', pool: 'The pool', other: 'Elsewhere' };

const mostEnded = 4; // or a trouble that comes and goes all night would push the page off the screen
const mostPeaks = 3;

function earlier(a) {
  const peaks = (a.peaks ?? []).filter((peak) => !a.proven && peak.text !== a.text);
  return [
    peaks.slice(0, mostPeaks).map((peak) => [` Earlier, in interval ${peak.last}: `, foreign(peak.text)]),
    peaks.length > mostPeaks && ` And more, in ${count(peaks.length - mostPeaks, 'other interval')}.`,
  ];
}

function row(a) {
  const when = a.first < a.last ? `intervals ${a.first} to ${a.last}` : `interval ${a.last}`;
  const [ended, acknowledged] = [hasEnded(a), isAcknowledged(a)];
  const content = (!ended && current.get(a.id)?.cloneNode(true)) || foreign(a.text);
  return h(`div.alarm.${a.scope}.${a.scope === 'other' ? 'warn' : 'bad'}.${acknowledged || ended ? 'calm' : ''}`,
    h('span.scope', scopes[a.scope]),
    h('p', ended && [tag('plain', 'Ended'), ' '], h('strong', a.title), content, earlier(a)),
    h('a', { href: a.href }, a.proven ? 'See the proof' : `See ${when}`),
    acknowledged ? h('span.quiet', 'Acknowledged') : h('button', { type: 'button', 'data-acknowledge': keyOf(a) }, 'Acknowledge'));
}

// alarms lists those that last first, and of those the operator's own. A lie never ends, so it leaves as soon as it is acknowledged.
export function alarms() {
  const rank = (a) => Object.keys(scopes).indexOf(a.scope);
  const standing = book.alarms.filter((a) => !isAcknowledged(a) || !(a.proven || hasEnded(a)))
    .sort((a, b) => hasEnded(a) - hasEnded(b) || rank(a) - rank(b) || a.id.localeCompare(b.id) || b.last - a.last);
  const shown = standing.slice(0, standing.filter((a) => !hasEnded(a)).length + mostEnded);
  const [waiting, hidden] = [unacknowledged().length, standing.length - shown.length];
  return [shown.map(row), (waiting > 2 || hidden > 0) && h('div.all',
    hidden > 0 && h('span.quiet', `${count(hidden, 'more ended alarm')} will be shown as these are acknowledged. `),
    h('button', { type: 'button', 'data-acknowledge': '' }, `Acknowledge all ${count(waiting, 'alarm')}`))];
}

export function listenForAcknowledgements(element) {
  element.onclick = ({ target: { dataset: { acknowledge } } }) => {
    if (acknowledge === undefined) return;
    change(() => {
      for (const alarm of unacknowledged().filter((a) => acknowledge === '' || keyOf(a) === acknowledge)) {
        Object.assign(alarm, { acknowledged: true, peaks: [] });
      }
    });
    dispatchEvent(new Event('refresh'));
  };
  addEventListener('storage', () => { notedAsOf = []; }); // another tab has written the book
}
