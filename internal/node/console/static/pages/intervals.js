// The ledger, a page of intervals at a time.

import { get, lasting } from '../api.js';
import { empty, h, heading, loading, patch } from '../dom.js';
import { downloads, intervalTable } from '../panels/ledger.js';
import { decided, filling, known, pageIntervals } from '../watch.js';

// intervalOf takes a number, or a date and a time. Those are the desk's own, unless they name a zone.
function intervalOf(text) {
  if (/^\d{1,15}$/.test(text)) return Number(text);
  return /^\d{4}-\d\d-\d\d[ T]\d\d:\d\d/.test(text) ? known.roster?.intervalAt(Date.parse(text)) : undefined;
}

// Without an end, the page follows the newest intervals.
export function intervals(main, to) {
  const older = to && lasting(() => get(`v1/summaries?to=${to}`));
  const jump = h('input', { type: 'search', placeholder: 'Go to an interval or a time', 'aria-label': 'Go to an interval or a time', size: 26 });
  jump.oninput = () => jump.setCustomValidity('');
  jump.onkeydown = (event) => {
    if (event.key !== 'Enter') return;
    const n = intervalOf(jump.value.trim());
    if (n >= 1) location.hash = `#/intervals/${n}`;
    else jump.setCustomValidity('Give an interval’s number, or a time since the pool began, such as 2027-01-08 14:05.');
    jump.reportValidity();
  };
  const [links, list] = [h('span.buttons'), h('section.panel')];
  main.append(h('div.title', h('h1', 'Intervals'), jump, links), list);

  return () => {
    const { value, error } = older ? older() : { value: known };
    if (!value) return patch(list, error ? empty(`These intervals cannot be read: ${error.message}.`) : loading());
    const { summaries } = value;
    const last = summaries.at(-1)?.interval;
    // One refusal can stand for days, which is more than one download may hold.
    const first = last && Math.max(summaries[0].first_interval, last - pageIntervals + 1);
    const next = last + pageIntervals;
    patch(links,
      h('a.button', { href: summaries[0]?.first_interval > 1 && `#/intervals?to=${summaries[0].first_interval - 1}` }, '← Older'),
      h('a.button', { href: Boolean(to) && `#/intervals${next < known.status?.committed ? `?to=${next}` : ''}` }, 'Newer →'));
    patch(list, last && heading(`${first} to ${last}`, downloads(first, last)), intervalTable(older ? summaries : decided(), true), !older && filling() && loading());
  };
}
