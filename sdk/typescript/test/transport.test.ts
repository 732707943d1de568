import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect, promisify } from "node:util";
import { Endpoint } from "../src/transport/endpoint.js";
import { fetchCertificate, fetchRound } from "../src/transport/routes.js";
import { genesis, genesisText, validChain } from "./support/chain.js";
import { createClient, type MockOptions, sendError, startMockNode, startServer } from "./support/mock-node.js";
import { resumeClient } from "./support/reads.js";

const timeout = 50_000;

for (const [form, getField] of Object.entries({
  seconds: (): string => "3",
  date: () => new Date(Date.now() + 4000).toUTCString(),
}))
  test(`no request precedes the end of a Retry-After in ${form}`, { timeout }, async (context) => {
    const requestTimesMs: number[] = [];
    const url = await startMockNode(context, validChain, {
      intercept: (_, response) =>
        requestTimesMs.push(performance.now()) === 1 && Boolean(response.writeHead(429, { "retry-after": getField() }).end()),
    });
    const client = await resumeClient(context, validChain, [url]);
    await assert.rejects(client.getPrice("BTC-USD"), /HTTP status 429/);
    await assert.rejects(client.getRound(7), /Retry-After ends in/);
    assert.equal((await client.subscribe({ signal: context.signal }).next()).value.round, 8);
    const [firstMs = 0, secondMs = 0] = requestTimesMs;
    assert.ok(secondMs - firstMs >= 2990, `the second request came after ${secondMs - firstMs} ms`);
  });

test("the Retry-After of overloaded history, or of a node that is behind, does not block the latest price", async (context) => {
  for (const [code, path] of [
    ["overloaded", "/v1/rounds/7"],
    ["behind", "/v1/rounds/latest"],
  ] as const) {
    const mock: MockOptions = {
      intercept: ({ pathname }, response) => pathname === path && sendError(response.setHeader("retry-after", 60), 503, code),
    };
    const client = await resumeClient(context, validChain, [await startMockNode(context, validChain, mock)]);
    await assert.rejects(code === "behind" ? client.getLatestRound() : client.getRound(7), new RegExp(code));
    assert.equal((await client.getPrice("BTC-USD")).round, 8);
    if (code === "overloaded") await assert.rejects(client.getRound(6), /Retry-After ends in/);
  }
});

test("no error or callback shows the key in an endpoint's URL", async (context) => {
  const key = "secret-5be1f0";
  const origins = [
    await startServer(context, (request, response) => response.writeHead(401).end(request.url)),
    await startServer(context, (request, response) => response.end(request.url)),
    await startServer(context, ({ url }, response) =>
      response.writeHead(404).end(JSON.stringify({ error: { code: "not_found", message: url } })),
    ),
    await startServer(context, (request) => request.socket.destroy()),
  ];
  const outputs: unknown[] = [];
  const { client } = createClient(
    origins.map((origin) => `${origin}/${key}`),
    { onEndpointError: (...values) => outputs.push(values) },
  );
  outputs.push(await client.getPrice("BTC-USD").catch((error: unknown) => error));
  assert.throws(
    () => createClient([`http://reader:${key}@127.0.0.1`]),
    (error) => outputs.push(error) > 0,
  );
  const text = inspect(outputs, { depth: Infinity });
  for (const origin of origins) assert.ok(text.includes(origin), origin);
  assert.doesNotMatch(text, /secret/);
});

/** Starts a proxy whose responses share 200 KB/s equally. It pads each round and range to 30 KB. */
async function startSlowLink(context: TestContext, upstream: string): Promise<string> {
  const bodies = new Map<ServerResponse, string>();
  const timer = setInterval(() => {
    const length = Math.ceil(2000 / bodies.size);
    for (const [response, body] of bodies) {
      if (body.length > length && !response.closed) bodies.set(response, body.slice(length));
      else bodies.delete(response);
      response[bodies.has(response) ? "write" : "end"](body.slice(0, length));
    }
  }, 10);
  context.after(clearInterval.bind(null, timer));
  return startServer(context, ({ url = "" }, response) => {
    const paddedLength = url.includes("rounds") ? 30_000 : 0;
    void fetch(upstream + url)
      .then(async (answer) => bodies.set(response, (await answer.text()).padEnd(paddedLength)))
      .catch(() => response.destroy());
  });
}

test("ranges that saturate the client's link yield to the latest round, and then complete", { timeout }, async (context) => {
  const url = await startSlowLink(context, await startMockNode(context, validChain));
  const client = await resumeClient(context, validChain, [url], { hedgeDelayMs: 500, requestTimeoutMs: 3000 });
  await client.getLatestRound();
  // Beside 32 ranges, each response would take 5 s.
  const ranges = Promise.all(Array.from({ length: 32 }, () => client.getRounds(7, 10)));
  await setTimeout(100);
  const [latest, pages] = await Promise.all([client.getLatestRound(), ranges]);
  assert.deepEqual([latest.round, pages.flat().length], [8, 64]);
});

test("a process exits although an endpoint hangs", { timeout }, async (context) => {
  const endpoints = [await startMockNode(context, validChain), await startServer(context, () => undefined)];
  const program = `
    import { OracleClient } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    const options = ${JSON.stringify({ genesis: genesisText, endpoints, requestTimeoutMs: 3000 })};
    console.log((await new OracleClient({ ...options, now: () => ${genesis.getSampleTimeMs(8)} }).getLatestRound()).round);`;
  const nodeArguments = ["--import", "tsx", "--input-type", "module", "--eval", program];
  const { stdout } = await promisify(execFile)(process.execPath, nodeArguments, { signal: context.signal });
  assert.equal(stdout, "8\n");
});

test("the Retry-After of an optional certificate blocks neither the latest price nor history", async (context) => {
  const url = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) =>
      pathname.endsWith("/certificate") && sendError(response.setHeader("retry-after", 60), 503, "overloaded"),
  });
  const source = { endpoint: new Endpoint(url, 60_000, 60_000), signal: undefined };
  await assert.rejects(fetchCertificate(source, 7), /overloaded/);
  assert.equal((await fetchRound(source, undefined, {})).round.round, 8);
  assert.equal((await fetchRound(source, undefined, { round: 7 })).round.round, 7);
});
