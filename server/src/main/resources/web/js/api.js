// Calls to the node that served this page, with a token if it wants one.
import { byId } from './page.js';

const TIMEOUT_MS = 10_000;
let asking = null;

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
export async function call(path, body, signal) {
  for (;;) {
    const token = sessionStorage.getItem('token');
    const response = await fetch(path, {
      method: body === undefined ? 'GET' : 'POST',
      headers: token ? { authorization: `Bearer ${token}` } : {},
      signal: signal ?? AbortSignal.timeout(TIMEOUT_MS),
      body,
    });
    if (response.ok) return response;
    const { error } = await response.json();
    if (!response.headers.has('www-authenticate')) throw new Error(error);
    if (token === sessionStorage.getItem('token')) await askForToken(token ? error : '');
  }
}

export async function query(question) {
  return (await call('v1/query', JSON.stringify(question))).json();
}

/** Yields each line of a JSON Lines reply. */
export async function* linesOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const lines = (rest + piece.value).split('\n');
    rest = lines.pop();
    for (const line of lines) yield JSON.parse(line);
  }
}
