// A figure over time, drawn as steps, since a dispatch holds until the next replaces it.

import { svg } from '../dom.js';
import { aheadMs, local, number } from '../format.js';

const [left, right, top, bottom] = [64, 16, 16, 24];
const [second, minute, hour, day] = [1000, 60000, 3600000, 86400000];
const timeSteps = [second, 5 * second, 15 * second, minute, 5 * minute, 10 * minute, 30 * minute, hour, 2 * hour, 6 * hour, 12 * hour, day, 7 * day];
const leastBandPx = 2; // so that one interval in a week can still be seen

// A frame maps time to the width that all the plots of a page share.
export class Frame {
  constructor(fromMs, toMs, widthPx) {
    Object.assign(this, { fromMs, toMs, widthPx });
  }

  x(ms) {
    return left + (this.widthPx - left - right) * Math.min(Math.max((ms - this.fromMs) / (this.toMs - this.fromMs), 0), 1);
  }

  timeAt(x) {
    return this.fromMs + ((x - left) / (this.widthPx - left - right)) * (this.toMs - this.fromMs);
  }

  ticks() {
    const step = timeSteps.find((s) => (this.toMs - this.fromMs) / s <= this.widthPx / 110);
    const label = (ms) => (local(ms).endsWith('00:00:00') ? local(ms).slice(0, 10) : local(ms).slice(11, step < minute ? 19 : 16));
    const shiftMs = aheadMs(this.toMs); // so that ticks fall on the desk's own hours and days
    return step ? multiples(step, this.fromMs + shiftMs, this.toMs + shiftMs).map((ms) => [this.x(ms - shiftMs), label(ms - shiftMs)]) : [];
  }
}

function multiples(step, low, high) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

// axis leaves room around the values, and never magnifies mere rounding.
function axis(values, heightPx) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const margin = Math.max(0.08 * (most - least), 0.002 * Math.abs(most), 0.1);
  const [low, high] = [least - margin, most + margin];
  const decade = 10 ** Math.floor(Math.log10((high - low) / 6));
  const step = decade * [1, 2, 5, 10].find((m) => (high - low) / (m * decade) <= 6);
  return {
    y: (value) => top + ((heightPx - top - bottom) * (high - value)) / (high - low),
    ticks: multiples(step, low, high), digits: step >= 1 ? 0 : step >= 0.1 ? 1 : 2,
  };
}

function steps(points, value, frame, y) {
  return points.map((p, i) => {
    if (value(p) === undefined) return '';
    const level = y(value(p)).toFixed(1);
    const start = i > 0 && value(points[i - 1]) !== undefined ? `V${level}` : `M${frame.x(p.fromMs).toFixed(1)} ${level}`;
    return `${start}H${frame.x(p.toMs).toFixed(1)}`;
  }).join('');
}

// bands shades each run of points that have a flag.
function bands(points, flag, frame, from, to) {
  const d = points.map((p, i) => {
    if (!p[flag] || points[i - 1]?.[flag]) return '';
    let last = i;
    while (points[last + 1]?.[flag]) last++;
    const x = frame.x(p.fromMs);
    return `M${x.toFixed(1)} ${from}h${Math.max(leastBandPx, frame.x(points[last].toMs) - x).toFixed(1)}V${to}H${x.toFixed(1)}Z`;
  }).join('');
  return d && svg(`path.band.${flag}`, { d });
}

// plot draws lines, each {value(point), kind}. incidents are {atMs, href, label}.
export function plot({ points, lines, incidents, frame, heightPx, pointed, pinned, label }) {
  const values = lines.flatMap((line) => points.map(line.value)).filter((v) => v !== undefined);
  const { y, ticks, digits } = axis(values.length > 0 ? values : [0], heightPx);
  const floor = heightPx - bottom;
  const upright = (p) => ({ d: `M${frame.x((p.fromMs + p.toMs) / 2)} ${top}V${floor}` });
  return svg('svg.plot', { width: frame.widthPx, height: heightPx, role: 'img', 'aria-label': label },
    bands(points, 'refused', frame, top, floor), bands(points, 'absent', frame, top, floor), bands(points, 'stale', frame, floor - 3, floor),
    bands(points, 'violated', frame, top - 5, top),
    values.length > 0 && ticks.map((v) => [
      svg(`path.rule.${Math.abs(v) < 1e-9 ? 'zero' : ''}`, { d: `M${left} ${y(v).toFixed(1)}H${frame.widthPx - right}` }),
      svg('text', { x: left - 8, y: y(v) + 4, 'text-anchor': 'end' }, number(v, digits))]),
    svg('path.rule', { d: `M${left} ${floor}H${frame.widthPx - right}${frame.ticks().map(([x]) => `M${x} ${floor}v4`).join('')}` }),
    frame.ticks().map(([x, text]) => svg('text', { x, y: heightPx - 6, 'text-anchor': x > frame.widthPx - 50 ? 'end' : 'middle' }, text)),
    lines.toReversed().map((line) => svg(`path.line.${line.kind ?? ''}`, { d: steps(points, line.value, frame, y) })),
    incidents.map(({ atMs, href, label: title }) => svg('a.lie', { href }, svg('title', title),
      svg('path.stem', { d: `M${frame.x(atMs)} ${top - 3}V${floor}` }), svg('path', { d: `M${frame.x(atMs)} 2l6 11h-12Z` }))),
    pinned && svg('path.pointer.pinned', upright(pinned)), pointed && svg('path.pointer', upright(pointed)));
}
