// One request and its reply. It does without fetch, which may speak HTTP/2: an abort then leaves a dead connection in use.
import { once } from 'node:events';
import http, { type IncomingMessage } from 'node:http';
import https from 'node:https';
import { lookupInTurns } from './addresses.js';

const lookup = lookupInTurns();

export interface Reply {
  status: number;
  headers: IncomingMessage['headers'];
  bytes: Buffer;
  address: string | undefined;
  /** Closes the connection, which would else carry the next request. */
  hangUp(): void;
}

/** A POST if it has a body. An abort closes its connection. With `only`, it goes to that address of the name. */
export async function exchange(
  url: string,
  headers: Record<string, string>,
  body: string | undefined,
  signal: AbortSignal,
  onPart = (): unknown => undefined,
  only?: string,
): Promise<Reply> {
  const method = body === undefined ? 'GET' : 'POST';
  const route = only ? { hostname: only, headers: { ...headers, host: new URL(url).host } } : { headers, lookup };
  const request = (url.startsWith('https:') ? https : http).request(url, { method, signal, ...route });
  request.on('error', () => {}); // One that matters also ends the wait for the reply, or its reading.
  try {
    const [reply] = (await once(request.end(body), 'response', { signal })) as [IncomingMessage];
    const { socket } = reply;
    const address = socket.remoteAddress;
    const parts: Buffer[] = [];
    for await (const part of reply) {
      parts.push(part);
      onPart();
    }
    signal.throwIfAborted(); // A body without a length ends with its connection.
    const hangUp = (): void => void socket.destroy();
    return { status: reply.statusCode ?? 0, headers: reply.headers, bytes: Buffer.concat(parts), address, hangUp };
  } catch (failure) {
    if (signal.aborted) throw new Error('no answer', { cause: failure });
    throw failure instanceof AggregateError ? failure.errors[0] : failure;
  } finally {
    if (!request.writableFinished) request.destroy();
  }
}
