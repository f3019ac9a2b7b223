// Calls to the node that served this page, with a token if it wants one.
import { byId } from './page.js';

const TIMEOUT_MS = 10_000;
let asking = null;

/** The space that the page's address names, or null for the token's own. */
export const space = new URLSearchParams(location.search).get('space');

function inSpace(path) {
  const address = new URL(path, location.href);
  if (space && path.startsWith('v1/')) address.searchParams.set('space', space);
  return address.href;
}

/** Resolves when the user has given a token. Calls that are refused together share one dialog. */
function askForToken(reason) {
  asking ??= new Promise((resolve) => {
    const dialog = byId('token');
    const input = dialog.querySelector('input');
    dialog.querySelector('.error').textContent = reason;
    dialog.addEventListener(
      'close',
      () => {
        if (input.checkValidity()) sessionStorage.setItem('token', input.value.trim());
        input.value = '';
        asking = null;
        resolve();
      },
      { once: true },
    );
    dialog.showModal();
  });
  return asking;
}

/** Posts the body, or gets the path if there is none. Throws the node's own words for a failure. */
export async function call(path, body, timeoutMs = TIMEOUT_MS) {
  for (;;) {
    const token = sessionStorage.getItem('token');
    const response = await fetch(inSpace(path), {
      method: body === undefined ? 'GET' : 'POST',
      headers: token ? { authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(timeoutMs),
      body,
    });
    if (response.ok) return response;
    const { error } = await response.json();
    if (!response.headers.has('www-authenticate')) throw Object.assign(new Error(error), { status: response.status });
    if (token === sessionStorage.getItem('token')) await askForToken(token ? error : '');
  }
}

export async function query(question) {
  return (await call('v1/query', JSON.stringify(question))).json();
}

/** Opens the WebSocket for standing queries. It can carry no header, so the token goes as a subprotocol. */
export function watchSocket() {
  const token = sessionStorage.getItem('token');
  const base64url = (text) => btoa(text).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
  // Without its reports, a vehicle that stands still would seem to have fallen silent.
  const address = inSpace('v1/watch?reports=true').replace(/^http/, 'ws');
  return new WebSocket(address, token ? ['starling', `bearer.${base64url(token)}`] : []);
}

/** A browser does not tell a page why a WebSocket was refused, so this asks in another way. */
export async function whyNoSocket() {
  try {
    await call('v1/status');
    await call('readyz');
    return 'the connection ended';
  } catch (error) {
    return error.name === 'Error' ? error.message : 'the node does not answer';
  }
}
