// Lets the reader zoom into an SVG and drag it about.

const maxZoom = 16;
const dragPixels = 4; // less than this is a click

export class Zoom {
  factor = 1;
  dragged = false;

  constructor(element, width, height, onZoom) {
    Object.assign(this, { element, width, height, onZoom, x: width / 2, y: height / 2 });
    this.#apply();
    element.addEventListener('dblclick', (event) => this.by(2, this.#pointOf(event)));
    // The wheel alone is left to scroll the page. A pinch arrives with ctrlKey.
    element.addEventListener('wheel', (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      this.by(Math.exp(-event.deltaY / 250), this.#pointOf(event));
    }, { passive: false });
    element.addEventListener('pointerdown', (event) => {
      this.dragged = false;
      this.grip = { at: this.#pointOf(event), event };
    });
    element.addEventListener('pointermove', (event) => this.#drag(event));
  }

  // unit is the size of a screen pixel, in the SVG's units.
  get unit() {
    const box = this.element.getBoundingClientRect();
    return Math.max(this.width / (box.width || this.width), this.height / (box.height || this.height)) / this.factor;
  }

  // by zooms in or out, and keeps one point where it is.
  by(change, fixed = this) {
    const factor = Math.min(Math.max(this.factor * change, 1), maxZoom);
    const shrink = this.factor / factor;
    Object.assign(this, { factor, x: fixed.x + (this.x - fixed.x) * shrink, y: fixed.y + (this.y - fixed.y) * shrink });
    this.#apply();
    this.onZoom();
  }

  centre({ x, y }) {
    Object.assign(this, { x, y });
    this.#apply();
  }

  #pointOf(event) {
    return new DOMPoint(event.clientX, event.clientY).matrixTransform(this.element.getScreenCTM().inverse());
  }

  #drag(event) {
    if (!(event.buttons & 1) || !this.grip) return;
    this.dragged ||= Math.hypot(event.clientX - this.grip.event.clientX, event.clientY - this.grip.event.clientY) > dragPixels;
    const at = this.#pointOf(event);
    if (this.dragged) this.centre({ x: this.x + this.grip.at.x - at.x, y: this.y + this.grip.at.y - at.y });
  }

  #apply() {
    const [w, h] = [this.width / this.factor, this.height / this.factor];
    this.x = Math.min(Math.max(this.x, w / 2), this.width - w / 2);
    this.y = Math.min(Math.max(this.y, h / 2), this.height - h / 2);
    this.element.setAttribute('viewBox', `${this.x - w / 2} ${this.y - h / 2} ${w} ${h}`);
  }
}
