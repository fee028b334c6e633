// Keeps what the server last said. A failed request erases nothing: it lowers
// the trust in what is known, and every page shows that.

import { get, now } from './api.js';
import { Roster } from './roster.js';

export const pageIntervals = 48;
const statusMs = { running: 150, idle: 500 };
const ledgerMs = 1000;
const patienceMs = 4000;
const olderAtOnce = 12; // a verified console has to fetch each whole

export const known = {
  status: undefined, // /v1/status
  heardMs: undefined,
  failure: undefined, // the code with which the last request for it failed
  confirmed: undefined, // whether a majority vouches that nothing newer is committed
  roster: undefined,
  summaries: [], // of the newest intervals, oldest first
  pending: undefined, // the summary of later ones, which a notice refuses while the agents are away
  market: undefined, // /v1/intervals/{n}/regions for the dispatch in force
  proofs: undefined,
  outlook: undefined, // the newest advice for each interval to come
};

// verified is what a verified console has seen of the replicas. A replica's own page has none.
export const verified = () => known.status?.verified;

// decided lists the summaries of the newest intervals that are saved or refused, whether or not the ledger has them yet.
export const decided = () => [...known.summaries, known.pending].filter(Boolean);

// proofsIn lists an interval's incidents. A verified console may learn of one after the outcome.
export const proofsIn = (summary) =>
  (verified() && known.proofs ? known.proofs.filter((p) => summary.first_interval <= p.interval && p.interval <= summary.interval) : summary.proofs);

// trust says how far the page can be believed. Only "live" is current.
export function trust() {
  if (known.failure) return known.failure === 'unauthorized' ? 'unauthorized' : 'unreachable';
  if (known.status?.recovering) return 'recovering';
  if (!known.status || known.confirmed === undefined) return 'connecting';
  return known.confirmed ? 'live' : 'unconfirmed';
}

async function readStatus() {
  try {
    const status = await get('v1/status', patienceMs);
    // Another pool has taken over this address, and nothing known applies to it.
    if (known.status && status.fingerprint !== known.status.fingerprint) return location.reload();
    Object.assign(known, { status, heardMs: now(), failure: undefined });
  } catch (error) {
    known.failure = error.code;
  }
}

const newest = () => known.summaries.at(-1)?.interval ?? 0;

async function readLedger() {
  const { committed, version } = known.status;
  if (version > (known.roster?.version ?? 0)) known.roster = new Roster(await get('v1/pool'));

  // An open-ended range passes the read barrier, even when it is empty.
  const follows = newest() > 0 && committed - newest() < pageIntervals;
  const { confirmed, summaries, pending } = await get(follows ? `v1/summaries?from=${newest() + 1}` : 'v1/summaries?count=1');
  const all = [...(follows ? known.summaries : []), ...summaries].slice(-pageIntervals);
  const inForce = all.at(-1)?.in_force;
  const market = inForce && inForce !== known.market?.summary.interval ? await get(`v1/intervals/${inForce}/regions`) : known.market;
  // These change together, so that no page has one interval's number over
  // another's prices.
  Object.assign(known, { confirmed, summaries: all, market });
  // A notice holds until its intervals are committed, even if the server has since restarted and lacks it.
  const notice = [pending, known.pending].find((n) => n?.first_interval <= newest() + 1 && newest() < n.interval);
  known.pending = notice && Object.assign(notice, { first_interval: newest() + 1 });
}

// The newest interval comes first, so that the page does not wait for those before it.
async function readOlder() {
  const first = () => known.summaries[0]?.first_interval;
  const [to, count] = [first() - 1, Math.min(olderAtOnce, pageIntervals - known.summaries.length)];
  if (!(to > 0 && count > 0)) return;
  const { summaries } = await get(`v1/summaries?to=${to}&count=${count}`);
  if (first() === to + 1) known.summaries = [...summaries, ...known.summaries].slice(-pageIntervals);
}

// filling is whether the page of newest intervals is still to be completed.
export const filling = () => known.summaries[0]?.first_interval > 1 && known.summaries.length < pageIntervals;

let proofsAsOf;

async function readProofs() {
  // A new proof bars someone, or is filed with a new interval.
  const news = JSON.stringify([newest(), known.status.snapshot.barred, verified()?.proofs]);
  if (news !== proofsAsOf) known.proofs = (await get('v1/proofs')).proofs;
  proofsAsOf = news;
}

// coming leaves out the advice for intervals that have since had their outcome, even if it cannot be read again.
export const coming = () => (known.outlook ?? []).filter((f) => f.interval > newest());

async function readOutlook() {
  if (!known.roster?.settings.outlook) return;
  known.outlook = (await get('v1/outlook')).advisory;
  await sleep(ledgerMs);
}

const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
const refresh = () => dispatchEvent(new Event('refresh'));

async function followStatus() {
  for (;;) {
    await readStatus();
    refresh();
    await sleep(trust() === 'live' && known.status.snapshot.phase !== 'idle' ? statusMs.running : statusMs.idle);
  }
}

// This has its own loop, because without a majority each read takes seconds.
async function followLedger() {
  for (;;) {
    if (known.status && !known.failure && !known.status.recovering) {
      await readLedger().catch(() => { known.confirmed = false; });
      refresh();
    } else if (known.confirmed) {
      known.confirmed = false; // until a majority has said so again
    }
    const due = performance.now() + ledgerMs;
    // A replica's word that an interval is over is a reason to look sooner, but not to spin.
    const hinted = () => known.status.snapshot.interval - 1 > newest() && performance.now() > due - 0.75 * ledgerMs;
    const behind = () => known.confirmed !== false && (known.confirmed === undefined || known.status.committed > newest() || hinted());
    do await sleep(50); while (performance.now() < due && !behind());
  }
}

// followBehind repeats a read that the dispatch in force must not have to wait for.
async function followBehind(read) {
  for (;; await sleep(200)) {
    if (known.status && !known.failure && !known.status.recovering) await read().catch(() => sleep(ledgerMs));
  }
}

export function watch() {
  followBehind(readOlder);
  followBehind(readProofs);
  followBehind(readOutlook);
  followStatus();
  followLedger();
}
