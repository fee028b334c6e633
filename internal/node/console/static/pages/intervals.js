// The ledger, a page of intervals at a time.

import { get, lasting } from '../api.js';
import { empty, h, heading, loading, patch } from '../dom.js';
import { downloads, intervalTable } from '../panels/ledger.js';
import { decided, filling, known, pageIntervals } from '../watch.js';

// Without an end, the page follows the newest intervals.
export function intervals(main, to) {
  const older = to && lasting(() => get(`v1/summaries?to=${to}`));
  const jump = h('input', { type: 'number', min: 1, placeholder: 'Go to interval', 'aria-label': 'Go to interval' });
  jump.onkeydown = (event) => {
    if (event.key === 'Enter' && jump.value && jump.validity.valid) location.hash = `#/intervals/${jump.valueAsNumber}`;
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
