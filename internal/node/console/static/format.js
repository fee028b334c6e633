// Numbers, times and names as the console writes them. Times are the desk's own, and
// each names its zone, since a pool spans several and an hour repeats every autumn.

const formats = [0, 1, 2, 3, 4].map((digits) => new Intl.NumberFormat('en-US', {
  minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: 'negative',
}));

export const number = (x, digits = 0) => formats[digits].format(x).replace('-', '−');
export const signed = (x, digits = 0) => (x >= 0.5 * 10 ** -digits ? '+' : '') + number(x, digits);
export const dollars = (x, digits = 2) => number(x, digits).replace(/^(−?)/, '$1$$');
// megawatts never rounds a violation away.
export const megawatts = (mw) => (mw < 0.01 ? '<0.01' : number(mw, mw < 100 ? 2 : 0));
// priced is whether a region's totals have prices. Those of a held region have none in an old dispatch.
export const priced = (totals) => totals?.mean_lmp !== undefined;
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;

// A leader chooses an interval's time, and it may be one that no Date can hold.
const iso = (ms) => new Date(ms).toJSON() ?? '';
const zones = new Intl.DateTimeFormat('en-US', { timeZoneName: 'short' });
const zone = (ms) => (iso(ms) ? zones.formatToParts(ms).find((part) => part.type === 'timeZoneName').value : '');
// aheadMs is how far the desk's time is ahead of UTC, and local is that time with its date but no zone.
export const aheadMs = (ms) => -60000 * new Date(ms).getTimezoneOffset();
export const local = (ms) => iso(ms + aheadMs(ms)).slice(0, 19).replace('T', ' ');
export const clock = (ms) => `${local(ms).slice(11)} ${zone(ms)}`;
export const moment = (ms) => `${local(ms)} ${zone(ms)}`;
// utcClock is for a desk in another zone, since logs and exports are in UTC.
export const utcClock = (ms) => aheadMs(ms) !== 0 && `${iso(ms).slice(11, 16)} UTC`;

export const seconds = (ms) => `${number(ms / 1000, 2)} s`;

export function duration(ms) {
  const s = Math.max(0, Math.floor(ms / 1000));
  if (s < 60) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${s % 60} s`;
  if (s < 86400) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.floor(s / 86400)} d ${Math.floor(s / 3600) % 24} h`;
}

export const span = (summary) =>
  summary.first_interval < summary.interval ? `${summary.first_interval}–${summary.interval}` : `${summary.interval}`;

// lags has a phrase each for a dispatch's held, stale and undispatched regions, if any.
export const lags = ({ outdated }) => [['absent', outdated?.held], ['on stale inputs', outdated?.stale]]
  .filter(([, lag]) => lag?.regions.length > 0)
  .map(([how, lag]) => `${count(lag.regions.length, 'region')} ${how} (${number(lag.load_mw)} MW, up to ${count(lag.intervals, 'interval')})`)
  .concat(outdated?.undispatched.length > 0 ? [`${count(outdated.undispatched.length, 'region')} never dispatched`] : []);

// scarcities has a phrase for each kind of violation in some totals.
export const scarcities = (t) => ['shortage', 'surplus', 'overload'].filter((kind) => t?.[`${kind}_mw`] > 0).map((kind) => `${megawatts(t[`${kind}_mw`])} MW ${kind}`);

// staleInputs says how old a region's inputs are, unless they are the dispatch's own.
export const staleInputs = (r) => r.inputs < r.covered && (r.inputs > 0 ? `Inputs of interval ${r.inputs}` : 'No inputs yet');
