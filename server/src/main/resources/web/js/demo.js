// The controls of `starling demo`. The demo's own process serves their paths; a node has none of them.
import { call } from './api.js';
import { listNodes, rowOf } from './nodes.js';
import { byId, count, element, repeat, say } from './page.js';

const POLL_MS = 1000;
const ACTION_MS = 120_000;

/** It needs no status, which a cluster without a majority cannot give. */
export async function startDemo(map) {
  const path = (await fetch('icon.svg', { cache: 'no-store' })).headers.get('starling-demo');
  if (!path) return;
  let state = await (await call(path)).json();

  async function perform(button, action) {
    // A disabled button would lose the focus.
    if (button.ariaDisabled) return;
    button.ariaDisabled = 'true';
    say(byId('demo-note'), '');
    try {
      show(await (await call(path + action, '', ACTION_MS)).json());
    } catch (error) {
      say(byId('demo-note'), error.message);
    }
    button.ariaDisabled = null;
  }

  const buttons = state.nodes.map((node, index) => {
    const button = element('button', '');
    button.addEventListener('click', ({ detail }) => {
      // By a double click's second half, the button means the opposite.
      if (detail <= 1) perform(button, state.nodes[index].running ? `kill/${index}` : 'restart');
    });
    rowOf(node.name).append(button);
    return button;
  });
  listNodes();

  function show(newest) {
    state = newest;
    const restart = state.nodes.filter((node) => !node.running).length > 1 ? 'Restart all' : 'Restart';
    state.nodes.forEach((node, index) => say(buttons[index], node.running ? 'Kill' : restart));
    say(byId('crowd'), state.stadium.called ? 'Empty the stadium' : 'Fill the stadium');
    say(byId('verdict'), `${count(state.checked)} answers, ${count(state.wrong)} wrong`);
    byId('verdict').classList.toggle('error', state.wrong > 0);
  }

  byId('crowd').addEventListener('click', ({ detail }) => {
    if (detail <= 1) perform(byId('crowd'), state.stadium.called ? 'empty' : 'fill');
  });
  byId('demo').hidden = false;
  const stadium = L.latLng(state.stadium.lat, state.stadium.lon);
  const style = { color: '#8e9cb2', weight: 1, dashArray: '2 5', fill: false, interactive: false };
  L.circle(stadium, { ...style, radius: 300 }).addTo(map);
  L.tooltip({ permanent: true, direction: 'top', content: 'Stadium' })
    .setLatLng([stadium.toBounds(600).getNorth(), stadium.lng])
    .addTo(map);
  byId('rider-tags').value = 'free';

  repeat(async () => {
    // When the demo has ended, the stream's notice says so already.
    await call(path)
      .then(async (response) => show(await response.json()))
      .catch(() => {});
    return POLL_MS;
  });
}
