// The colours of prices: blue below the median region and orange above it, a
// pair that all the common kinds of colour blindness tell apart.

import { h } from '../dom.js';
import { dollars } from '../format.js';

const stepsEachWay = 4; // map.css has a colour for each
const leastStep = 0.05; // $/MWh, so that an uncongested pool is one colour
const leastShare = 0.001; // of the median, so that at $5,000 a few cents are no colour either
const outlierShare = 0.04; // so that one price spike does not wash out the rest

const roundUp = (x) => {
  const decade = 10 ** Math.floor(Math.log10(x));
  return decade * [1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].find((m) => m * decade >= x * 0.999);
};

// priceScale gives each price a class, and has a legend of the classes' bounds.
export function priceScale(prices) {
  const sorted = prices.toSorted((a, b) => a - b);
  const at = (share) => sorted[Math.round(share * (sorted.length - 1))];
  const median = at(0.5);
  // The steps widen outwards, since most prices crowd around the median.
  const side = (range) => {
    const step = roundUp(Math.max(leastStep, leastShare * Math.abs(median), range / 9));
    return [0.5, 2, 4, 7.5].map((k) => k * step);
  };
  const bounds = [
    ...side(median - at(outlierShare)).map((d) => median - d).reverse(),
    ...side(at(1 - outlierShare) - median).map((d) => median + d),
  ];
  const narrowest = Math.min(...bounds.slice(1).map((b, i) => b - bounds[i]));
  const grain = [10, 1, 0.5, 0.1].find((g) => g <= narrowest) ?? 0.01;
  const digits = grain < 1 ? 2 : 0;
  const rounded = bounds.map((b) => Math.round(b / grain) * grain);
  return {
    classOf: (price) => `p${rounded.filter((b) => price >= b).length}`,
    legend: () => h('div.ramp', Array.from({ length: 2 * stepsEachWay + 1 }, (_, i) =>
      h(`span.p${i}`, i > 0 && h('span', dollars(rounded[i - 1], digits))))),
  };
}
