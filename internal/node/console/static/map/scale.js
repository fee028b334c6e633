// The colours of prices. They are fixed, so that a colour means the same on a calm day as in
// scarcity, and can be read from across a room. They run from blue to orange and then
// darken, which all the common kinds of colour blindness can follow.

import { h } from '../dom.js';
import { dollars } from '../format.js';

// In $/MWh. They lie closest where prices usually do, and map.css has a colour for each gap.
const bounds = [0, 15, 25, 30, 35, 40, 50, 100, 250, 1000, 3000];

export const priceClass = (price) => `p${bounds.filter((bound) => price >= bound).length}`;

export const priceLegend = () => h('div.ramp', h('span.p0'), bounds.map((bound) => h(`span.${priceClass(bound)}`, h('span', dollars(bound, 0)))));
