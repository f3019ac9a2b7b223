// Puts the page together.
import { call } from './api.js';
import { Area } from './area.js';
import { startDemo } from './demo.js';
import { paintRamp } from './density.js';
import { Fences } from './fences.js';
import { Finder } from './finder.js';
import { FleetLayer, SPEED_CLASSES } from './fleet-layer.js';
import { Fleet, WORLD } from './fleet.js';
import { chartFreshness, SAMPLE_MS } from './freshness.js';
import { heardNodes, showNodes, showNoNodes } from './nodes.js';
import { ageOf, byId, count, detailsOf, element, plural, repeat, say, swatch } from './page.js';
import { Regions } from './regions.js';
import { Rider } from './rider.js';
import { showSpace } from './spaces.js';
import { Stream } from './stream.js';
import { showAgeOfTotal, startTotal } from './total.js';

const MARK_MS = 50;
const STATUS_MS = 1000;
/** A large cluster's status is costly. */
const STATUS_MS_PER_NODE = 10;

const CAUSES = {
  write: (sender) => `a live write${sender ? ` from ${sender}` : ''} waits or has failed`,
  source: (sender) => `${sender ? `the source ${sender}` : 'a source'} is behind`,
  costly: () => 'a query has been set aside for lack of time or memory',
  cutOff: () => 'the node is out of touch with most others',
};

const map = L.map('map', {
  center: [20, 0],
  zoom: 2,
  minZoom: 1,
  maxZoom: 20,
  zoomSnap: 0.1,
  maxBounds: WORLD.pad(0.1),
  // The fleet's canvas is drawn anew for each view, so there is nothing to stretch meanwhile.
  zoomAnimation: false,
  doubleClickZoom: false,
  zoomControl: false,
});
L.control.zoom({ position: 'topright' }).addTo(map);
L.control.scale({ position: 'bottomright', imperial: false }).addTo(map);
map.attributionControl.setPrefix('<a href="https://leafletjs.com">Leaflet</a>');

const stream = new Stream();
const regions = new Regions(map);
const fleetLayer = new FleetLayer(map, showLegend);
const fleet = new Fleet(map, regions, showSample);
const rider = new Rider(map, stream, fleetLayer);
const area = new Area(map, stream, fleet, fleetLayer);
const finder = new Finder(map, stream);
const fences = new Fences(map);
let started = false;
let fitted = false;
/** What the map showed at a press of "Show all" that got no answer. */
let unansweredView = null;
/** Where the pointer rests in the map's container, or null. */
let pointer = null;

function showLegend(peakPerKm2) {
  byId('speeds').hidden = peakPerKm2 !== null;
  byId('density').hidden = peakPerKm2 === null;
  if (peakPerKm2 === null) return;
  say(byId('density').lastElementChild, `${Number(peakPerKm2.toPrecision(2)).toLocaleString('en')} per km²`);
}

function showSample(sample) {
  fleetLayer.show(sample);
  const objects = count(sample.objects.length * sample.oneIn);
  say(
    byId('sample'),
    sample.oneIn > 1 ? `about ${objects} in view, 1 in ${count(sample.oneIn)} drawn` : `${objects} in view`,
  );
}

/** What lies under it changes while it rests. */
function describePointer() {
  if (!pointer) return say(byId('pointer'), '');
  const object = fleetLayer.objectAt(pointer);
  const known = regions.pane.classList.contains('stale') ? [] : regions.at(map.containerPointToLatLng(pointer));
  const loadOf = (region) => `${plural(region.objects, 'object')}, ${plural(region.queries, 'query', 'queries')}`;
  const scope = byId('space').parentElement.hidden ? '' : ', for all spaces';
  const lines = [
    object && `${object.id}  ${detailsOf(object, fleet.sample.askedAt)}`,
    ...known.map((region) => `Region ${region.id} on ${region.owner}${scope}: ${loadOf(region)}`),
  ];
  say(byId('pointer'), lines.filter(Boolean).join('\n'));
}

function pointAt(point) {
  pointer = point;
  describePointer();
}

function fit(bounds) {
  if (bounds) map.fitBounds(bounds, { padding: [24, 24], maxZoom: 16, animate: false });
  fitted ||= bounds !== null;
}

async function showAll() {
  const view = map.getBounds();
  try {
    fit(await fleet.boundsOfAll());
  } catch {
    unansweredView = view;
    markStatus(true);
  }
}

async function pollStatus() {
  const overdue = setTimeout(markStatus, STATUS_MS, true);
  try {
    const status = await (await call('v1/status')).json();
    clearTimeout(overdue);
    regions.show(status.regions, heardNodes(status));
    showNodes(status, regions.serving);
    const space = showSpace(status);
    regions.countOnly(space?.use.ids ?? Infinity, status.oneSpace);
    fences.expect(space?.use.fences ?? status.fences?.fences ?? 0, status.snapshot);
    markStatus(false);
    // Whoever has moved the map since no longer waits for that.
    if (unansweredView?.equals(map.getBounds())) showAll();
    unansweredView = null;
    if (!fitted && regions.objectsTouching(WORLD) > 0) fit(await fleet.boundsOfMost());
    // Sampling waits for the first status, whose counts say how thin a sample must be.
    if (!started) {
      fleet.start();
      startTotal(regions);
    }
    started = true;
    return Math.max(STATUS_MS, STATUS_MS_PER_NODE * status.nodes.length);
  } catch (failure) {
    clearTimeout(overdue);
    markStatus(true, failure.message);
    return STATUS_MS;
  }
}

function choose(place) {
  if (area.isDrawing) area.addCorner(place);
  else rider.place(place);
}

/** For the keyboard, the map's centre is the pointer. */
function describeCentre() {
  if (byId('map').matches(':focus-visible')) pointAt(map.getSize().divideBy(2));
}

function markStatus(stale, refusal) {
  for (const part of [regions.pane, byId('totals'), byId('cluster')]) part.classList.toggle('stale', stale);
  if (stale) showNoNodes(refusal);
}

/** A late write makes only the results near it stale, and the page is live only if all that it draws is. */
const isAnyStale = () => stream.hasStale() || fleet.sample.stale;

function markStale() {
  const state = stream.failure ? 'reconnecting' : isAnyStale() ? 'stale' : 'live';
  document.body.dataset.state = state;
  say(byId('state'), state);
  say(byId('notice'), noticeFor(state));
  fleetLayer.pane.classList.toggle('stale', stream.isStale() || fleet.sample.stale);
  say(byId('sample-age'), ageOf(fleet.sample.askedAt));
  showAgeOfTotal();
  rider.markStale();
  area.markStale();
  finder.markStale();
  describePointer();
}

function noticeFor(state) {
  if (state === 'reconnecting') return `Reconnecting: ${stream.failure}`;
  if (state === 'stale') {
    const because = stream.staleBecause ?? fleet.sample.staleBecause;
    const reason = CAUSES[because?.cause]?.(because.sender);
    return `Stale: what you see may be over 500 ms behind${reason ? `, since ${reason}` : ''}`;
  }
  if (area.isDrawing) return 'Click each corner, then the first again. Esc cancels.';
  return started && !fitted ? 'No objects yet. They appear here when you post to /v1/write.' : '';
}

byId('speeds').append(...SPEED_CLASSES.map(({ name, color }) => element('li', '', swatch(color), name)));
paintRamp(byId('density').querySelector('canvas'));
map.on('click', ({ latlng }) => choose(latlng));
byId('map').addEventListener('keydown', ({ key, target }) => {
  if (key === 'Enter' && target === byId('map')) choose(map.getCenter());
});
map.on('moveend', describeCentre);
// A tap counts as a move too, and on a phone the description would hide what was tapped.
map.on('mousemove', (move) => matchMedia('(hover: hover)').matches && pointAt(move.containerPoint));
map.on('mouseout', () => pointAt(null));
byId('fit').addEventListener('click', showAll);
byId('clear').addEventListener('click', () => [rider, area, finder].forEach((each) => each.clear()));

stream.start();
repeat(pollStatus);
startDemo(map);
setInterval(markStale, MARK_MS);
setInterval(() => document.hidden || chartFreshness(stream.takeDelayMs(), isAnyStale()), SAMPLE_MS);
