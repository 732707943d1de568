import type { TestContext } from "node:test";
import type { Round } from "../../src/chain/schema.js";
import type { ClientOptions, OracleClient, Snapshot } from "../../src/index.js";
import { createCheckpoint, createClient } from "./mock-node.js";

async function readFirst(subscription: AsyncIterable<Snapshot>): Promise<Snapshot | undefined> {
  for await (const snapshot of subscription) return snapshot;
  return undefined;
}

/** Each returns the round with the number and time of `round`. */
export const pastReads: Record<string, (client: OracleClient, round: Round) => Promise<Snapshot | undefined>> = {
  round: (client, { round }) => client.getRound(round),
  time: (client, { timestamp_ms }) => client.getRoundAtTime(timestamp_ms),
  range: async (client, { round }) => (await client.getRounds(round, 1))[0],
  subscription: (client, { round }) => readFirst(client.subscribe({ from: round })),
};

export const latestReads: Record<string, (client: OracleClient) => Promise<Snapshot | undefined>> = {
  "latest round": (client) => client.getLatestRound(),
  "latest price": (client) => client.getLatestRound({ pairs: ["NIL-USD"] }),
  "new subscription": (client) => readFirst(client.subscribe()),
  view: (client) => {
    const view = client.openView();
    return view.waitForRound().finally(view.close.bind(view));
  },
};

/** Ends a subscription at the first failure, which it would retry. */
export const withoutRetries: Partial<ClientOptions> = {
  onEndpointError: (_, error) => {
    throw error;
  },
};

/** Returns a client whose checkpoint and clock are at the last of `rounds`. */
export async function resumeClient(context: TestContext, rounds: Round[], urls: string[], options: Partial<ClientOptions> = {}) {
  const now = () => rounds.at(-1)?.timestamp_ms ?? 0;
  return createClient(urls, { checkpoint: await createCheckpoint(context, rounds), now, requestTimeoutMs: 60_000, ...options })
    .client;
}
