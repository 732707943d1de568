import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { type ClientOptions, OracleClient, type OracleError } from "../../src/index.js";
import type { CommitteeDocument, PairResult, Round } from "../../src/chain/schema.js";
import { createdCommittees, genesis, genesisText } from "./chain.js";
import { getHistoryWindow, listLeaves, proveLeaf, proveResult } from "./trees.js";

export async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  // Pairings block the event loop that this server shares with the client, so its timer could close a connection that is in use.
  server.keepAliveTimeout = 0;
  await once(server, "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function selectPairs(round: Round, pairs: string[] | undefined): Round {
  const selectResult = (pair: string): PairResult => {
    const result = round.prices.find((candidate) => candidate.pair === pair);
    if (result === undefined) return { pair, status: "unknown_pair" };
    return { ...result, ...proveResult(round, pair) };
  };
  return pairs === undefined || round.certificate.kind === "restart" ? round : { ...round, prices: pairs.map(selectResult) };
}

function selectRounds(rounds: Round[], requestedRound: number, query: URLSearchParams): Round[] {
  const fromMs = query.get("from_ms");
  if (fromMs === null && Number.isNaN(requestedRound)) return rounds.slice(-1);
  const from = fromMs === null ? requestedRound : (rounds.findLast((round) => round.timestamp_ms <= Number(fromMs))?.round ?? 0);
  const to = rounds.find((round) => round.timestamp_ms > Number(query.get("to_ms") ?? Infinity))?.round ?? Infinity;
  return rounds.filter(({ round }) => round >= from && round <= to);
}

export interface MockOptions {
  /** Attaches no history proof to an answer. The routes under /v1/history still work. */
  omitsProofs?: boolean;
  /** Chooses the chain for each request, as a load balancer does. */
  selectBackend?: (url: URL) => Round[];
  delayMs?: number;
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

/** Refuses each request whose path and query match `pattern`. */
export const refuseRequests = (pattern: RegExp, status = 503, code = "overloaded"): MockOptions => ({
  intercept: ({ pathname, search }, response) => pattern.test(pathname + search) && sendError(response, status, code),
});

/** Lists the path after /v1/ and the query of each request. */
export function recordRequests(): MockOptions & { requests: string[] } {
  const requests: string[] = [];
  return { requests, intercept: ({ pathname, search }) => requests.push(pathname.slice("/v1/".length) + search) < 0 };
}

/** Returns the JSON answer of a node with `rounds`, or the status and code of its error. */
function computeAnswer({ pathname, searchParams: query }: URL, rounds: Round[], options: MockOptions): object | [number, string] {
  const [, , resource, name, leafIndex] = pathname.split("/");
  if (resource === "committees")
    return (options.committees ?? createdCommittees).find(({ hash }) => hash === name)?.document ?? [404, "not_found"];
  if (resource === "handovers") {
    const handovers = rounds.filter((round) => round.next_committee_hash !== round.committee_hash);
    const firstIndex = handovers.findIndex((round) => round.committee_hash === query.get("committee"));
    return { handovers: firstIndex < 0 ? [] : handovers.slice(firstIndex) };
  }

  const leaves = listLeaves(rounds.at(-1));
  if (resource === "history") {
    const end = Number(query.get("to") ?? name);
    if (end > leaves.length) return [503, "behind"];
    return name === "leaves"
      ? getHistoryWindow(leaves.slice(0, end), Number(query.get("limit")))
      : proveLeaf(leaves.slice(0, end), Number(leafIndex));
  }

  const pairs = resource === "prices" ? [name ?? ""] : query.get("pairs")?.split(",");
  const requestedRound = Number(query.get("from") ?? query.get("round") ?? name);
  const limit = resource === "stream" ? Infinity : Number(query.get("limit") ?? 1);
  const treeSize = Number(query.get("tree_size"));
  const selected = selectRounds(rounds, requestedRound, query)
    .filter(({ certificate }) => certificate.kind !== "restart" || query.has("proof") || name !== undefined)
    .slice(0, limit)
    .map((round, index, { length }): Round => {
      const [answer, size] = [selectPairs(round, pairs), round.height / 2 - 1];
      if (options.omitsProofs) return answer;
      if (index === length - 1 && size < treeSize && treeSize <= leaves.length)
        return { ...answer, history_proof: proveLeaf(leaves.slice(0, treeSize), size) };
      const hasWindow = query.has("proof") && round.format_version === 2 && (name !== undefined || resource === "stream");
      return hasWindow ? { ...answer, history: getHistoryWindow(listLeaves(round), 16) } : answer;
    });
  if (name === undefined) return { rounds: selected };
  const [round] = selected;
  if (round === undefined) return [404, "not_published"];
  if (round.certificate.kind === "restart" || requestedRound < round.incarnation) return [410, "unknown"];
  if (round.round > requestedRound) return [410, "skipped"];
  if (resource === "rounds") return round;
  return round.prices[0]?.status === "unknown_pair" ? [404, "unknown_pair"] : { ...round, prices: undefined, ...round.prices[0] };
}

/** Serves `rounds` over the HTTP API. Its history tree is that of the last round. */
export function startMockNode(context: TestContext, rounds: Round[], options: MockOptions = {}): Promise<string> {
  const sendEvents = options.sendEvents ?? ((events, response) => response.write(`: heartbeat\n\n${events.join("")}`));
  const listener: RequestListener = (request, response) => {
    const url = new URL(request.url ?? "", "http://127.0.0.1");
    if (options.intercept?.(url, response)) return;
    const answer = computeAnswer(url, options.selectBackend?.(url) ?? rounds, options);
    if (Array.isArray(answer)) sendError(response, ...(answer as [number, string]));
    else if (url.pathname === "/v1/stream") sendEvents(formatEvents((answer as { rounds: Round[] }).rounds), response);
    else response.end(JSON.stringify(answer));
  };
  const { delayMs } = options;
  return startServer(
    context,
    delayMs === undefined ? listener : (request, response) => setTimeout(listener, delayMs, request, response),
  );
}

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
