// An area that the user draws, and who is in it.
import { oneInFor, polygonOf } from './fleet.js';
import { byId, count, element } from './page.js';

const NAME = 'area';
const CLOSING_PIXELS = 10;
const MOST_MEMBERS = 20_000;

export class Area {
  #map;
  #stream;
  #fleet;
  #fleetLayer;
  #pane;
  #shape;
  #label = element('span', 'area-count');
  #summary = '';
  /** The corners so far, or null unless the user is drawing. */
  #corners = null;

  constructor(map, stream, fleet, fleetLayer) {
    this.#map = map;
    this.#stream = stream;
    this.#fleet = fleet;
    this.#fleetLayer = fleetLayer;
    this.#pane = map.createPane(NAME);
    const style = { className: 'result', color: '#fff', weight: 1.5, fillOpacity: 0.07, interactive: false };
    this.#shape = L.polygon([], { ...style, renderer: L.svg({ pane: NAME }) });
    map.on('mousemove', ({ latlng }) => this.isDrawing && this.#shape.setLatLngs([...this.#corners, latlng]));
    byId('draw').addEventListener('click', () => (this.isDrawing ? this.#finish() : this.#begin()));
    addEventListener('keydown', ({ key }) => key === 'Escape' && this.isDrawing && this.clear());
  }

  get isDrawing() {
    return this.#corners !== null;
  }

  /** A click on a corner that is there already ends the drawing, so a double click does too. */
  addCorner(place) {
    const point = this.#map.latLngToLayerPoint(place);
    const isNear = (corner) => this.#map.latLngToLayerPoint(corner).distanceTo(point) < CLOSING_PIXELS;
    if (!this.#corners.some(isNear)) {
      this.#corners.push(place);
      this.#shape.setLatLngs(this.#corners);
    } else if (this.#corners.length >= 3) {
      this.#finish();
    }
  }

  clear() {
    this.#stream.unwatch(NAME);
    this.#setCorners(null);
    this.#shape.unbindTooltip().remove().setLatLngs([]);
    this.#fleetLayer.highlighted.clear();
    this.#fleetLayer.redraw();
  }

  markStale() {
    const stale = this.#stream.isStale(NAME);
    this.#pane.classList.toggle('stale', stale && !this.isDrawing);
    const text = this.#summary + (stale ? ' (stale)' : '');
    if (this.#label.textContent !== text) {
      this.#label.textContent = text;
      this.#shape.getTooltip()?.update();
    }
  }

  #setCorners(corners) {
    this.#corners = corners;
    byId('draw').textContent = corners ? 'Finish the area' : 'Draw an area';
    byId('draw').ariaPressed = String(this.isDrawing);
  }

  #begin() {
    this.clear();
    this.#setCorners([]);
    this.#shape.addTo(this.#map);
    this.#map.getContainer().focus();
  }

  #finish() {
    const corners = this.#corners;
    if (corners.length < 3) {
      this.clear();
      return;
    }
    this.#setCorners(null);
    this.#summary = 'counting';
    this.#shape.setLatLngs(corners).bindTooltip(this.#label, { permanent: true, direction: 'center' });
    const oneIn = oneInFor(this.#fleet.estimate(L.latLngBounds(corners)), MOST_MEMBERS);
    const question = { within: polygonOf(corners), sampleOneIn: oneIn, changes: true };
    this.#stream.watch(NAME, question, (line) => this.#apply(line, oneIn));
  }

  #apply(line, oneIn) {
    const members = this.#fleetLayer.highlighted;
    if (line.objects) members.clear();
    for (const id of line.left ?? []) members.delete(id);
    for (const object of line.objects ?? line.entered ?? []) members.add(object.id);
    this.#summary = line.error ?? `${oneIn > 1 ? 'about ' : ''}${count(members.size * oneIn)} inside`;
  }
}
