// The frame around every page: the header, the warning banner and the routes.

import { now } from './api.js';
import { foreign, h, patch, tag } from './dom.js';
import { clock, duration } from './format.js';
import { history } from './pages/history.js';
import { incident, incidents } from './pages/incident.js';
import { interval } from './pages/interval.js';
import { overview } from './pages/overview.js';
import { known, trust, watch } from './watch.js';

// A page is a function that fills <main> once and returns how to refresh it.
const routes = [
  [/^#\/intervals\/([1-9]\d{0,14})$/, 'intervals', interval],
  [/^#\/intervals(?:\?to=([1-9]\d{0,14}))?$/, 'intervals', history],
  [/^#\/incidents\/([0-9a-f]{64})(?:\?in=([1-9]\d{0,14}))?$/, 'incidents', incident],
  [/^#\/incidents$/, 'incidents', incidents],
  [/^/, '', overview],
];

let page;

function navigate() {
  const [pattern, section, open] = routes.find(([p]) => p.test(location.hash));
  const main = h('main');
  document.querySelector('main').replaceWith(main);
  page = { section, refresh: open(main, ...location.hash.match(pattern).slice(1)) };
  scrollTo(0, 0);
  refresh();
}

function warning() {
  const self = known.status ? `Replica ${known.status.replica}` : 'This replica';
  const since = known.heardMs ? ` This is the last known state, from ${clock(known.heardMs)} UTC, ${duration(now() - known.heardMs)} ago.` : '';
  return {
    unreachable: ['bad', `${self} does not answer.`, since],
    unauthorized: ['bad', `${self} no longer accepts your token.`, `${since} Reload the page and give a token as the password.`],
    held_back: known.status?.snapshot.barred.includes(`replica-${known.status.replica}`)
      ? ['bad', `${self} is barred.`, ' It was proven to have lied, and takes no part until it is readmitted. Do not rely on this page.']
      : ['warn', `${self} is held back.`, ' It is catching up after a start, or cannot write to its disk. What is shown may be out of date.'],
    unconfirmed: ['warn', `${self} cannot confirm that it is up to date.`, ' That takes a majority of the replicas. This is its last known state; a newer dispatch may be in force.'],
  }[trust()];
}

function banner() {
  const [tone, title, detail] = warning() ?? [];
  const others = (known.status?.snapshot.peers ?? []).map((p) => [p.replica, known.roster?.consoleOf(p.replica)]).filter(([, href]) => href);
  return tone && h(`div.${tone}`, h('p', h('strong', title), detail),
    others.map(([n, href]) => h('a', { href }, `Try replica ${n}`)));
}

const trustTags = {
  live: ['good', 'Live'], connecting: ['plain', 'Connecting'], unconfirmed: ['warn', 'Unconfirmed'],
  held_back: ['warn', 'Held back'], unreachable: ['bad', 'No answer'], unauthorized: ['bad', 'No access'],
};

function refresh() {
  const { status, proofs } = known;
  const show = (id, ...content) => patch(document.getElementById(id), content);
  const link = (section, ...text) => h('a', { href: `#/${section}`, 'aria-current': section === page.section && 'page' }, text);
  document.body.dataset.trust = trust();
  document.title = `${warning() ? '(!) ' : ''}${status ? `${status.pool} · ` : ''}Tieline`;
  show('pool', status && [foreign(status.pool), h('code', { title: `The pool's fingerprint: ${status.fingerprint}` }, status.fingerprint.slice(0, 8))]);
  show('nav', link('', 'Overview'), link('intervals', 'Intervals'), link('incidents', 'Incidents', proofs.length > 0 && h('span.count', proofs.length)));
  show('source', status && h('span', `Seen from replica ${status.replica}`), tag(...trustTags[trust()]), h('time', `${clock(now())} UTC`));
  show('banner', banner());
  page.refresh();
}

function startTheme() {
  const root = document.documentElement;
  if (localStorage.theme) root.dataset.theme = localStorage.theme;
  document.getElementById('theme').onclick = () => {
    const dark = root.dataset.theme ? root.dataset.theme === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
    localStorage.theme = root.dataset.theme = dark ? 'light' : 'dark';
  };
}

addEventListener('hashchange', navigate);
addEventListener('refresh', refresh);
setInterval(refresh, 500); // ages go on rising while a request hangs
navigate();
watch();
startTheme();
