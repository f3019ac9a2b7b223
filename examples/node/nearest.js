// Watches the two nearest scooters while one of them rides closer, over gRPC with stubs made from the .proto files.
// Usage: npm ci && npm run generate && npm start -- HOST:PORT
import { setTimeout as sleep } from "node:timers/promises";
import { Code, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Starling } from "./generated/starling/v1/starling_pb.js";
import { Outcome } from "./generated/starling/v1/write_pb.js";

const server = process.argv[2] ?? "127.0.0.1:7000";
const starling = createClient(Starling, createGrpcTransport({ baseUrl: `http://${server}` }));
const query = { shape: { case: "nearest", value: { lon: 139.7, lat: 35.69, k: 2, maxMeters: 5000 } } };

let seq = BigInt(Date.now()) * 1000n;

/** During a failover a write may be refused or unknown. To send it again with the same number is safe. */
async function report(id, lon) {
  const write = { id, seq: ++seq, lon, lat: 35.69, ttlSeconds: 60 };
  async function* requests() {
    yield { writes: [write] };
  }
  while (true) {
    for await (const reply of starling.write(requests())) {
      const [outcome] = reply.outcomes;
      if (outcome === Outcome.APPLIED || outcome === Outcome.DUPLICATE) return;
      if (outcome !== Outcome.REFUSED && outcome !== Outcome.UNKNOWN) {
        throw new Error(`${id}: ${Outcome[outcome]} ${reply.details[0]?.error ?? ""}`);
      }
      await sleep(reply.retryAfterMs);
    }
  }
}

/** Yields the ranked result after each change. A long-running reader would also ping, to notice stale results. */
async function* watch(query) {
  async function* requests() {
    yield { ops: [{ op: { case: "watch", value: { name: "rider", query } } }] };
    await new Promise(() => {});
  }
  const members = new Map();
  for await (const frame of starling.watch(requests())) {
    for (const { error } of frame.receipts) {
      if (error) throw new Error(error);
    }
    for (const { change, more } of frame.results) {
      if (change.reset) members.clear();
      change.left.forEach((key) => members.delete(key));
      change.entered.forEach((member) => members.set(member.key, member));
      change.moved.forEach((member) => members.set(member.key, { ...member, id: members.get(member.key).id }));
      if (!more) yield [...members.values()].sort((a, b) => a.meters - b.meters);
    }
  }
}

await report("scooter-1", 139.702);
await report("scooter-2", 139.705);
let shown;
while (true) {
  try {
    for await (const nearest of watch(query)) {
      const line = nearest.map(({ id, meters }) => `${id} at ${Math.round(meters)} m`).join(", ");
      if (line !== shown) console.log((shown = line));
      if (nearest[0].id === "scooter-2") process.exit(0);
      await report("scooter-2", 139.701);
    }
  } catch (error) {
    if (error.code !== Code.Unavailable) throw error;
    await sleep(200); // Queries end with their stream, so a reader opens another.
  }
}
