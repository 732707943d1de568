import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { type ClientOptions, OracleClient, type OracleError } from "../../src/index.js";
import { computeResultsRoot } from "../../src/chain/results.js";
import type { CommitteeDocument, Result, Round } from "../../src/chain/schema.js";
import { firstCommittee, genesis, genesisText, secondCommittee, thirdCommittee } from "./chain.js";

export async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function selectPairs(round: Round, pairs: string[] | undefined): Round {
  const selectResult = (pair: string): Result => {
    const result = round.prices.find((candidate) => candidate.pair === pair);
    if (result === undefined) return { pair, status: "unknown_pair" };
    return { ...result, merkle_path: [computeResultsRoot(round.prices.filter((sibling) => sibling !== result))] };
  };
  return pairs === undefined ? round : { ...round, prices: pairs.map(selectResult) };
}

function selectRounds(rounds: Round[], requestedRound: number, query: URLSearchParams, name: string | undefined): Round[] {
  if (query.has("last_priced"))
    return rounds.filter(({ prices }) => prices.some(({ pair, status }) => pair === name && status === "priced")).slice(-1);
  const fromMs = query.get("from_ms");
  if (fromMs === null && Number.isNaN(requestedRound)) return rounds.slice(-1);
  const from = fromMs === null ? requestedRound : (rounds.findLast((round) => round.timestamp_ms <= Number(fromMs))?.round ?? 0);
  const to = rounds.find((round) => round.timestamp_ms > Number(query.get("to_ms") ?? Infinity))?.round ?? Infinity;
  return rounds.filter(({ round }) => round >= from && round <= to);
}

export interface MockOptions {
  /** The entries of `/v1/pairs`. */
  listings?: object[];
  committees?: { hash: string; document: CommitteeDocument }[];
  /** Handles a request instead of the mock if it returns true. */
  intercept?: (url: URL, response: ServerResponse) => boolean;
  /** Sends the events of a stream. Default: all at once, and the connection stays open. */
  sendEvents?: (events: string[], response: ServerResponse) => unknown;
}

export const formatEvents = (rounds: Round[]) => rounds.map((round) => `id: ${round.round}\ndata: ${JSON.stringify(round)}\n\n`);

export function sendError(response: ServerResponse, status: number, code: string): true {
  response.writeHead(status).end(JSON.stringify({ error: { code, message: "mock error" } }));
  return true;
}

/** Serves `rounds` over the HTTP API, with one handover per page. It ignores `min_round`, as a replaying node does. */
export function startMockNode(context: TestContext, rounds: Round[], options: MockOptions = {}): Promise<string> {
  const { committees = [firstCommittee, secondCommittee, thirdCommittee] } = options;
  const sendEvents = options.sendEvents ?? ((events, response) => response.write(`: heartbeat\n\n${events.join("")}`));
  return startServer(context, (request, response) => {
    const url = new URL(request.url ?? "", "http://127.0.0.1");
    if (options.intercept?.(url, response)) return;
    const [, , resource, name] = url.pathname.split("/");
    const query = url.searchParams;
    const sendJson = (value: unknown) => response.end(JSON.stringify(value));
    if (resource === "committees") return sendJson(committees.find(({ hash }) => hash === name)?.document);
    if (resource === "handovers") {
      const hash = query.get("committee");
      return sendJson({
        handovers: rounds.filter((round) => round.committee_hash === hash && round.next_committee_hash !== hash),
      });
    }
    if (resource === "pairs") return sendJson({ ...rounds.at(-1), prices: undefined, pairs: options.listings ?? [] });
    const pairs = resource === "prices" ? [name ?? ""] : query.get("pairs")?.split(",");
    const requestedRound = Number(query.get("from") ?? query.get("round") ?? name);
    const selected = selectRounds(rounds, requestedRound, query, name).map((round) => selectPairs(round, pairs));
    if (resource === "stream") return sendEvents(formatEvents(selected), response);
    if (name === undefined) return sendJson({ rounds: selected.slice(0, Number(query.get("limit"))) });
    const [round] = selected;
    if (round === undefined) return sendError(response, 404, query.has("last_priced") ? "never_priced" : "not_published");
    if (round.round > requestedRound) return sendError(response, 410, "skipped");
    if (resource === "rounds") return sendJson(round);
    if (round.prices[0]?.status === "unknown_pair") return sendError(response, 404, "unknown_pair");
    return sendJson({ ...round, prices: undefined, ...round.prices[0] });
  });
}

/** The rounds of the first term of `validChain` can still be fresh, so they need no hash links and reach the later checks. */
export const clockInSecondTerm = { now: () => genesis.getSampleTimeMs(3) };

/** Creates a client of the test chain, with its clock at round 8, that records each endpoint error. */
export function createClient(endpoints: string[], options: Partial<ClientOptions> = {}) {
  const errors: OracleError[] = [];
  const now = () => genesis.getSampleTimeMs(8);
  const client = new OracleClient({
    genesis: genesisText,
    endpoints,
    now,
    hedgeDelayMs: 60_000, // A slow pairing on a loaded machine must not start a hedge.
    onEndpointError: (_, error) => errors.push(error),
    ...options,
  });
  return { client, errors };
}

/** Returns the checkpoint of a client that has verified the last of `rounds`. */
export async function createCheckpoint(context: TestContext, rounds: Round[], options: MockOptions = {}): Promise<string> {
  const { client } = createClient([await startMockNode(context, rounds, options)], {
    now: () => rounds.at(-1)?.timestamp_ms ?? 0,
  });
  await client.getLatestRound();
  return client.exportCheckpoint();
}
