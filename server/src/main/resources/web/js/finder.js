// Finds an object by its id, and keeps it in view.
import { byId, detailsOf, element, say } from './page.js';

const NAME = 'found';
const LEAST_ZOOM = 14;

export class Finder {
  #map;
  #stream;
  #pane;
  #marker;
  /** The object that is shown, and when its result came. */
  #found = null;

  constructor(map, stream) {
    this.#map = map;
    this.#stream = stream;
    this.#pane = map.createPane(NAME);
    this.#pane.style.zIndex = 610;
    const icon = L.divIcon({ className: 'found', iconSize: [22, 22] });
    this.#marker = L.marker([0, 0], { icon, pane: NAME, interactive: false, keyboard: false });
    byId('find').addEventListener('submit', (event) => {
      event.preventDefault();
      this.#find(byId('find-id').value);
    });
  }

  clear() {
    this.#stream.unwatch(NAME);
    this.#marker.remove();
    this.#found = null;
    say(byId('found'), '');
  }

  markStale() {
    const stale = !byId('found').hidden && this.#stream.isStale(NAME);
    for (const part of [this.#pane, byId('finder')]) part.classList.toggle('stale', stale);
    say(byId('finder-note'), stale ? 'stale' : '');
    if (this.#found) say(byId('found'), describe(this.#found));
  }

  #find(id) {
    this.clear();
    if (id === '') return;
    // An id may have spaces at its ends, but a pasted one more likely has them by mistake.
    const ids = [...new Set([id, id.trim() || id])];
    this.#stream.watch(NAME, { ids }, ({ objects, error }) => {
      const object = objects?.find((each) => each.id === id) ?? objects?.[0];
      if (object && !ids.includes(object.id)) return; // A late result for the id before.
      if (object) this.#show(object);
      else this.#marker.remove();
      this.#found = object && { object, heardAt: performance.now() };
      const absent = `${id} is not there now. It shows when it reports.`;
      say(byId('found'), error ?? (object ? describe(this.#found) : absent));
    });
  }

  #show({ id, lon, lat }) {
    const [shown, place] = [this.#map.hasLayer(this.#marker), L.latLng(lat, lon)];
    const wasInView = shown && this.#map.getBounds().contains(this.#marker.getLatLng());
    this.#marker.setLatLng(place).addTo(this.#map);
    if (!shown) {
      this.#marker.unbindTooltip().bindTooltip(element('span', '', id), { permanent: true, offset: [12, 0] });
      this.#map.setView(place, Math.max(LEAST_ZOOM, this.#map.getZoom()), { animate: false });
    } else if (wasInView && !this.#map.getBounds().contains(place)) {
      this.#map.panTo(place, { animate: false });
    }
  }
}

const describe = ({ object, heardAt }) => `${object.id} at ${object.lon}, ${object.lat}\n${detailsOf(object, heardAt)}`;
