// @ts-check
// Reserves: what the pool requires, and what a region's units keep.

import { foreign, tag } from '../dom.js';
import { dollars, megawatts, number } from '../format.js';

/**
 * A row is a requirement or an award, as in docs/openapi.yaml, with the roster of its dispatch.
 * @typedef {'gen' | 'zone' | 'product' | 'mw' | 'price' | 'required_mw' | 'held_mw' | 'short_mw' | 'shadow_price'} Key
 * @typedef {Record<Key, number> & {roster?: import('../roster.js').Roster}} Row
 * @typedef {{name: string, kind?: string, value: (row: Row) => number, cell: (row: Row) => unknown}} Column
 */

/** @param {Row} row */
function product({ roster, product: id }) {
  const name = roster?.settings.market?.reserves?.[id - 1]?.name;
  return name ? foreign(name) : `Product ${id}`;
}

/** @param {Row} q */
const zone = (q) => (q.zone > 0 ? `Zone ${q.zone}` : 'Whole pool');
/** @type {(name: string, key: Key) => Column} */
const inMW = (name, key) => ({ name, value: (row) => row[key], kind: 'figure', cell: (row) => number(row[key], 1) });
/** @type {(key: Key) => Column} */
const priceOf = (key) => ({ name: 'Price, $/MWh', value: (row) => row[key], kind: 'figure', cell: (row) => dollars(row[key]) });

/** @type {Column[]} */
export const requirementColumns = [
  { name: 'Product', value: (q) => -q.product, kind: 'wide', cell: (q) => [product(q), q.short_mw > 0 && [' ', tag('bad', `${megawatts(q.short_mw)} MW short`)]] },
  { name: 'Zone', value: (q) => -q.zone, cell: zone },
  inMW('Required, MW', 'required_mw'),
  inMW('Awarded, MW', 'mw'),
  inMW('Held while absent, MW', 'held_mw'),
  priceOf('shadow_price'),
];

/** @type {Column[]} */
export const awardColumns = [
  { name: 'Generator', value: (a) => -a.gen, kind: 'wide', cell: (a) => a.roster?.generator(a.gen) ?? `Generator ${a.gen}` },
  { name: 'Product', value: (a) => -a.product, cell: product },
  inMW('Award, MW', 'mw'),
  priceOf('price'),
];

/**
 * shortfall is a sentence about a requirement that has one.
 * @param {Row} q
 */
export const shortfall = (q) => [' ', zone(q), `: ${megawatts(q.short_mw)} MW of `, product(q), ` at ${dollars(q.shadow_price, 0)}/MWh.`];
