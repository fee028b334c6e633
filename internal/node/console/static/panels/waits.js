// @ts-check
// Who was awaited in an interval, by each replica's own word.

import { get, lasting } from '../api.js';
import { empty, foreign, h, heading, loading, patch, table, tag } from '../dom.js';
import { count, number, seconds } from '../format.js';

/**
 * These are as in docs/openapi.yaml.
 * @typedef {{party: string, ms: number, for: string, late_ms: number, left_out?: boolean}} Wait
 * @typedef {{led: boolean, elapsed_ms: number, steps: {step: string, ms: number}[], awaited: Wait[], more_late: number}} Account
 * @typedef {{replica: number, url?: string, account?: Account, missing?: string}} Word
 * @typedef {import('../roster.js').Roster} Roster
 */

/** @param {number} ms */
const inSeconds = (ms) => number(ms / 1000, 2);

/** @param {Wait} w */
const ofAgent = (w) => w.party.startsWith('agent-');

/** @param {Wait} w @param {Roster | undefined} roster */
function who(w, roster) {
  const id = Number(w.party.split('-')[1]);
  const name = ofAgent(w) ? roster?.title(id) ?? `Region ${id}` : `Replica ${id}`;
  return [name, w.left_out && [' ', tag('warn', 'Left out')]];
}

/**
 * Steps that took under a fiftieth of the interval are left out, and parties that took under a tenth.
 * @param {Account} a @param {Roster | undefined} roster
 */
function account(a, roster) {
  /** @type {(share: number) => (entry: {ms: number}) => boolean} */
  const took = (share) => ({ ms }) => ms >= Math.max(share * a.elapsed_ms, 5);
  const awaited = a.awaited.filter(took(1 / 10));
  /** @type {{title: string, kind?: string, cell: (w: Wait) => unknown}[]} */
  const columns = [
    { title: 'Awaited', kind: 'wide', cell: (w) => who(w, roster) },
    { title: 'Seconds', kind: 'figure', cell: (w) => inSeconds(w.ms) },
    { title: 'After a quorum', kind: 'figure', cell: (w) => (ofAgent(w) ? inSeconds(w.late_ms) : '–') },
    { title: 'Mostly for', cell: (w) => foreign(w.for) },
  ];
  const steps = a.steps.filter(took(1 / 50)).map((s) => `${s.step} ${seconds(s.ms)}`);
  return [
    steps.length > 0 && h('p.quiet', 'Waiting on: ', foreign(steps.join(' · '))),
    awaited.length > 0 ? table(columns, awaited) : empty('Nobody was awaited for long.'),
    a.more_late > 0 && h('p.quiet', `${count(a.more_late, 'further agent')} also late.`),
  ];
}

/** @param {Word} w @param {Roster | undefined} roster */
function word(w, roster) {
  const speaker = w.replica > 0 ? `Replica ${w.replica}` : foreign(w.url);
  if (!w.account) return h('div', h('h3', speaker), empty('No account: ', foreign(w.missing), '.'));
  const role = w.account.led ? 'led' : 'was a witness';
  return h('div', h('h3', speaker, h('span.quiet', ` says that it ${role}, and that it took ${seconds(w.account.elapsed_ms)}`)), account(w.account, roster));
}

/**
 * waits returns how to fill an element for a committed interval.
 * @param {HTMLElement} element @param {number} interval
 */
export function waits(element, interval) {
  /** @type {() => {value?: {words: Word[]}, error?: Error}} */
  const read = lasting(() => get(`v1/intervals/${interval}/waits`));
  return (/** @type {Roster | undefined} */ roster) => {
    const { value, error } = read();
    const lacking = error ? empty(`This cannot be shown: ${error.message}.`) : loading();
    patch(element,
      heading('Who was awaited', h('span.word', 'each replica’s own word')),
      value ? h('div.words', value.words.map((w) => word(w, roster))) : lacking,
      h('p.footnote', 'Nothing signs this, and a slow link looks like a slow party. An agent is awaited from when another has given the same answer.'));
  };
}
