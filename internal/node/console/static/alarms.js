// Alarms. One is raised by a committed interval or by a proof, and stays until someone acknowledges
// it, even if its cause has ended. They are kept in the browser, so each desk acknowledges its own.

import { get, ownRegion } from './api.js';
import { foreign, h, tag } from './dom.js';
import { count } from './format.js';
import { troublesIn, lies } from './troubles.js';
import { known, pageIntervals } from './watch.js';

// The book has `alarms` by their troubles' ids, the `newest` interval that has been looked
// at, and the ranges of earlier ones that were `missed` and are still to be looked at.
let book = { alarms: {}, newest: 0, missed: [] };
let current = new Map(); // the troubles of the newest interval and the proofs, by id

const shelf = () => `alarms ${known.status.fingerprint} ${ownRegion ?? 'pool'}`;

// change works on the stored book, which another tab may have changed. If the
// browser will store nothing, the alarms last as long as the page does.
function change(edit) {
  try {
    book = JSON.parse(localStorage.getItem(shelf())) ?? book;
  } catch { /* the book in memory serves */ }
  edit();
  try {
    localStorage.setItem(shelf(), JSON.stringify(book));
  } catch { /* likewise */ }
}

// raise enters a trouble. An acknowledgement covers the causes that were known
// when it was given, so a trouble that spreads, or ends and returns, sounds again.
function raise({ content, causes, ...trouble }) {
  const old = book.alarms[trouble.id];
  const lasts = old && !old.ended;
  book.alarms[trouble.id] = {
    ...trouble, text: h('span', content).textContent,
    first: old?.first ?? trouble.first,
    causes: [...new Set([...(lasts ? old.causes : []), ...causes])],
    acknowledged: Boolean(lasts && old.acknowledged && causes.every((cause) => old.causes.includes(cause))),
  };
}

function end(alarm) {
  if (alarm.acknowledged) delete book.alarms[alarm.id];
  else alarm.ended = true;
}

function noteNewest(summary, troubles) {
  if (summary.interval < book.newest) return; // another tab is ahead of this one
  const from = Math.max(book.newest + 1, summary.first_interval - pageIntervals);
  if (book.newest > 0 && from < summary.first_interval) book.missed.push([from, summary.first_interval - 1]);
  book.newest = summary.interval;
  troubles.forEach(raise);
  Object.values(book.alarms).filter((a) => !a.proven && !troubles.some((t) => t.id === a.id)).forEach(end);
}

// notePast enters a trouble of an earlier interval. An alarm that is up already stands for it too.
function notePast(trouble) {
  const alarm = book.alarms[trouble.id];
  if (!alarm) {
    raise(trouble);
    end(book.alarms[trouble.id]);
  } else {
    alarm.first = Math.min(alarm.first, trouble.first);
    alarm.acknowledged &&= trouble.causes.every((cause) => alarm.causes.includes(cause));
  }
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
      troublesIn(summary, regions).forEach(notePast);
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
  const summary = known.summaries.at(-1);
  const asOf = [summary, known.proofs, known.roster];
  if (asOf.some((value, i) => value !== notedAsOf[i])) {
    const [troubles, proven] = [summary ? troublesIn(summary, known.market?.regions ?? []) : [], lies(known.proofs ?? [])];
    change(() => {
      if (summary) noteNewest(summary, troubles);
      proven.forEach(raise);
    });
    [notedAsOf, current] = [asOf, new Map([...troubles, ...proven].map((t) => [t.id, t]))];
  }
  if (book.missed.length > 0 && performance.now() >= nextReadMs) readMissed();
}

export const unacknowledged = () => Object.values(book.alarms).filter((a) => !a.acknowledged);

const scopes = { own: 'Your region', pool: 'The pool', other: 'Elsewhere' };

function row(a) {
  const when = a.first < a.last ? `intervals ${a.first} to ${a.last}` : `interval ${a.last}`;
  const content = (!a.ended && current.get(a.id)?.content) || foreign(a.text);
  return h(`div.alarm.${a.scope}.${a.scope === 'other' ? 'warn' : 'bad'}.${a.acknowledged || a.ended ? 'calm' : ''}`,
    h('span.scope', scopes[a.scope]),
    h('p', a.ended && [tag('plain', 'Ended'), ' '], h('strong', a.title), content),
    h('a', { href: a.href }, a.proven ? 'See the proof' : `See ${when}`),
    a.acknowledged ? h('span.quiet', 'Acknowledged') : h('button', { type: 'button', 'data-acknowledge': a.id }, 'Acknowledge'));
}

// alarms lists the operator's own first. A lie never ends, so it leaves as soon as it is acknowledged.
export function alarms() {
  const rank = (a) => Object.keys(scopes).indexOf(a.scope);
  const shown = Object.values(book.alarms).filter((a) => !(a.proven && a.acknowledged)).sort((a, b) => rank(a) - rank(b));
  const waiting = unacknowledged().length;
  return [shown.map(row), waiting > 2 && h('div.all', h('button', { type: 'button', 'data-acknowledge': '' }, `Acknowledge all ${count(waiting, 'alarm')}`))];
}

export function listenForAcknowledgements(element) {
  element.onclick = ({ target: { dataset: { acknowledge } } }) => {
    if (acknowledge === undefined) return;
    change(() => {
      for (const alarm of unacknowledged().filter((a) => acknowledge === '' || a.id === acknowledge)) {
        alarm.acknowledged = true;
        if (alarm.ended) end(alarm);
      }
    });
    dispatchEvent(new Event('refresh'));
  };
  addEventListener('storage', () => { notedAsOf = []; }); // another tab has written the book
}
