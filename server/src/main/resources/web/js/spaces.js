// Names the space that the page shows, and lets an admin choose another.
import { space } from './api.js';
import { byId, count } from './page.js';

const KNOWN = 'spaces';

/** Returns the page's space with its use, if the cluster has spaces. */
export function showSpace({ spaces }) {
  // The status of a chosen space lists no other, so the list is kept from the last page without a choice.
  if (!space) sessionStorage.setItem(KNOWN, JSON.stringify(spaces.map(({ name }) => name)));
  const own = spaces.length === 1 ? spaces[0] : spaces.find(({ name }) => name === 'default');
  const select = byId('space');
  select.parentElement.hidden = !own;
  if (!own) return null;
  const names = [...new Set([...JSON.parse(sessionStorage.getItem(KNOWN) ?? '[]'), own.name])];
  if (names.join() !== [...select.options].map(({ value }) => value).join()) {
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === own.name)));
  }
  byId('total-queries').textContent = count(own.use.standingQueries);
  return own;
}

byId('space').addEventListener('change', ({ target }) => {
  const address = new URL(location.href);
  address.hash = '';
  if (target.value === 'default') address.searchParams.delete('space');
  else address.searchParams.set('space', target.value);
  location.assign(address);
});
