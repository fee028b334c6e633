// What every page says about how far it can be believed.

import { now, ownRegion } from './api.js';
import { foreign, h } from './dom.js';
import { clock, duration } from './format.js';
import { sourceName, wrongs } from './panels/replicas.js';
import { known, trust, verified } from './watch.js';

// A replica that has mended its ways stays in the banner for this long, and in
// the table of replicas for as long as the console runs.
const wrongShownMs = 15 * 60 * 1000;

const since = () => (known.heardMs ? ` This is the last known state, from ${clock(known.heardMs)}, ${duration(now() - known.heardMs)} ago.` : '');

function atReplica() {
  const self = known.status ? `Replica ${known.status.replica}` : 'This server';
  const { programs, format, replica } = known.status?.snapshot ?? {};
  if (programs?.some((p) => p.format < format && p.parties.includes(`replica-${replica}`))) {
    return ['bad', `${self} is left behind.`, ` The pool has switched to format version ${format}, which its program does not know. What is shown is out of date.`];
  }
  return {
    unreachable: ['bad', `${self} does not answer.`, since()],
    unauthorized: ['bad', `${self} no longer accepts your token.`, `${since()} Reload the page and give a token as the password.`],
    recovering: known.status?.snapshot.barred.includes(`replica-${known.status.replica}`)
      ? ['bad', `${self} is barred.`, ' It was proven to have lied, and takes no part until it is readmitted. Do not rely on this page.']
      : ['warn', `${self} is recovering.`, ' It is catching up after a start, or cannot write to its disk. What is shown may be out of date.'],
    unconfirmed: ['warn', `${self} cannot confirm that it is up to date.`, ' That takes a majority of the replicas. This is its last known state; a newer dispatch may be in force.'],
  }[trust()];
}

function atHome({ sources, majority, forked, needs_format: needsFormat }) {
  if (forked) return ['bad', 'The pool has signed two histories.', [' Act on nothing here, and call the other operators: ', foreign(forked), '.']];
  if (needsFormat) return ['bad', 'This program is out of date.', ` The pool has switched to format version ${needsFormat}. Install a tieline that knows it.`];
  const refused = sources.some((s) => s.state === 'unauthorized') ? ' A replica does not accept this console’s token.' : '';
  return {
    unreachable: ['bad', ownRegion ? 'The agent does not answer.' : 'This console has stopped.', since()],
    unauthorized: ['bad', 'This console no longer accepts your token.', `${since()} Reload the page and give the token as the password.`],
    unconfirmed: ['warn', 'This console cannot confirm that it is up to date.',
      ` That takes right answers from ${majority} replicas. What it shows is genuine, but a newer dispatch may be in force.${refused}`],
  }[trust()];
}

// alarming is whether there is any banner.
export const alarming = () => warnings().length > 0;

// warnings are [tone, title, detail], the gravest first.
function warnings() {
  const caught = (verified()?.sources ?? []).filter((s) => s.wrong && now() - s.wrong.at_ms < wrongShownMs).map((s) =>
    ['bad', `${sourceName(s)} ${wrongs[s.wrong.kind]}.`, ` Last seen at ${clock(s.wrong.at_ms)}. That answer was not used. Tell the site that runs it.`]);
  return [verified() ? atHome(verified()) : atReplica(), ...caught].filter(Boolean);
}

export function banner() {
  const peers = verified() ? [] : known.status?.snapshot.peers ?? [];
  const others = peers.map((p) => [p.replica, known.roster?.consoleOf(p.replica)]).filter(([, href]) => href);
  return warnings().map(([tone, title, detail]) =>
    h(`div.${tone}`, h('p', h('strong', title), detail), others.map(([n, href]) => h('a', { href }, `Try replica ${n}`))));
}

// caveat is for a page that a replica serves. Of course a replica that lies can leave it out.
export const caveat = () => known.status && !verified() && h('p',
  h('strong', 'Unverified.'), ` This page is replica ${known.status.replica}’s word. For one that checks every signature, run `,
  h('code', 'tieline console --pool pool.json'), ' on your own machine, or open your agent’s address.');
