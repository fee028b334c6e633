// The frame around every page: the header, the warning banner, the alarms and the routes.

import { alarms, listenForAcknowledgements, noteAlarms, unacknowledged } from './alarms.js';
import { now, ownRegion } from './api.js';
import { alarming, banner, caveat } from './banner.js';
import { foreign, h, patch, tag } from './dom.js';
import { clock, utcClock } from './format.js';
import { history } from './pages/history.js';
import { incident, incidents } from './pages/incident.js';
import { interval } from './pages/interval.js';
import { intervals } from './pages/intervals.js';
import { forewarning, outlook } from './pages/outlook.js';
import { overview } from './pages/overview.js';
import { region } from './pages/region.js';
import { known, trust, verified, watch } from './watch.js';

// A page is a function that fills <main> once and returns how to refresh it.
const routes = [
  [/^#\/intervals\/([1-9]\d{0,14})$/, 'intervals', interval],
  [/^#\/intervals(?:\?to=([1-9]\d{0,14}))?$/, 'intervals', intervals],
  [/^#\/incidents\/([0-9a-f]{64})(?:\?in=([1-9]\d{0,14}))?$/, 'incidents', incident],
  [/^#\/incidents$/, 'incidents', incidents],
  [/^#\/history(?:\?(.*))?$/, 'history', history],
  [/^#\/outlook$/, 'outlook', outlook],
  ownRegion && [/^#\/region$/, 'region', region],
  [/^/, '', overview],
].filter(Boolean);

let page;

function navigate() {
  const [pattern, section, open] = routes.find(([p]) => p.test(location.hash));
  const main = h('main');
  document.querySelector('main').replaceWith(main);
  page = { section, refresh: open(main, ...location.hash.match(pattern).slice(1)) };
  scrollTo(0, 0);
  refresh();
}

const trustTags = {
  live: ['good', 'Live'], connecting: ['plain', 'Connecting'], unconfirmed: ['warn', 'Unconfirmed'],
  recovering: ['warn', 'Recovering'], unreachable: ['bad', 'No answer'], unauthorized: ['bad', 'No access'],
};

function origin() {
  if (verified()) return h('span.seal', { title: 'Every price and set point comes from a dispatch whose signatures were checked by this console.' }, 'Verified here');
  return known.status && h('span', `Seen from replica ${known.status.replica}`);
}

function refresh() {
  const { status, proofs } = known;
  const show = (id, ...content) => patch(document.getElementById(id), content);
  const link = (section, ...text) => h('a', { href: `#/${section}`, 'aria-current': section === page.section && 'page' }, text);
  noteAlarms();
  document.body.dataset.trust = trust();
  document.body.dataset.verified = Boolean(verified());
  document.title = `${alarming() || unacknowledged().length > 0 ? '(!) ' : ''}${status ? `${status.pool} · ` : ''}Tieline`;
  show('pool', status && [foreign(status.pool), h('code', { title: `The pool's fingerprint: ${status.fingerprint}` }, status.fingerprint.slice(0, 8))]);
  show('nav', ownRegion && link('region', 'My region'), link('', 'Overview'), known.roster?.settings.outlook > 0 && link('outlook', 'Outlook'), link('history', 'History'), link('intervals', 'Intervals'), link('incidents', 'Incidents', proofs?.length > 0 && h('span.count', proofs.length)));
  show('source', origin(), tag(...trustTags[trust()]), h('time', clock(now())), utcClock(now()));
  show('banner', banner());
  show('alarms', alarms());
  show('forewarning', forewarning());
  show('caveat', caveat());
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
listenForAcknowledgements(document.getElementById('alarms'));
navigate();
watch();
startTheme();
