import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { OracleClient, type Snapshot } from "../../src/index.js";
import { collectUntil } from "../support/collect.js";
import { startDevnet } from "../support/devnet.js";

const listResults = (snapshot: Snapshot) => snapshot.pairs.map((pair) => snapshot.getHistoricalResult(pair));

test("a node's compact events and multiproofs give the results of its JSON", { timeout: 600_000 }, async (context) => {
  const devnet = await startDevnet(context, "--validators 4 --pairs 700 --period 1s");
  const genesis = await readFile(devnet.genesisFile, "utf8");
  const errors: unknown[] = [];
  const endpoints = [devnet.getNode("gateway-0").api_url];
  const client = new OracleClient({ genesis, endpoints, onEndpointError: (_, error) => errors.push(error) });
  const latest = await client.getLatestRound();
  const spreadPairs = latest.pairs.filter((_, index) => [0, 1, 5, 300, 699].includes(index));
  for (const [pairs, kind] of [
    [undefined, "compact"],
    [latest.pairs.slice(0, 100), "compact"],
    [spreadPairs, "multiproof"],
  ] as const) {
    const query = pairs ? `?pairs=${pairs.join()}` : "";
    const headers = { accept: "application/vnd.pico-oracle.compact.v1" };
    let text = "";
    for await (const chunk of (await fetch(`${endpoints.join()}/v1/stream${query}`, { headers })).body ?? [])
      if ((text += Buffer.from(chunk as Uint8Array).toString()).includes("data: ")) break;
    assert.match(text, new RegExp(`event: ${kind}\n`));

    const options = { ...(pairs && { pairs }), signal: context.signal };
    const subscription = client.subscribe({ from: latest.round, ...options });
    for (const snapshot of await collectUntil(subscription, ({ round }) => round >= latest.round + 6))
      assert.deepEqual(listResults(snapshot), listResults(await client.getRound(snapshot.round, options)));
  }
  assert.deepEqual(
    errors.filter((error) => (error as { code: string }).code === "unverifiable"),
    [],
  );
});
