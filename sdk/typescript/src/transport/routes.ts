// The routes of the HTTP API. Each function returns a well-formed, unverified answer of one endpoint.
import { checkFirstFrom, checkHandoverSequence } from "../chain/header.js";
import { computeMaxLength, MAX_JSON_LENGTH, ResponseTooLargeError } from "../chain/json.js";
import * as schema from "../chain/schema.js";
import { NotPublishedError, PrunedError, UnverifiableError } from "../util/errors.js";
import { hasApiCode, ignoreEndpointError, type Query, type Source } from "./endpoint.js";

const MAX_HEADER_LIST_LENGTH = computeMaxLength(schema.MAX_HANDOVER_PAGE_LENGTH, []);

/** Without `round`, it selects the latest one. */
type RoundQuery = Query & { round?: number };

export interface RoundAnswer {
  round: schema.Round;
  pairs: schema.Pairs;
}

type Page = schema.RangeAnswer & { isFull: boolean };

/** Returns a round with at least `pairs`. A single pair uses the smaller, cached price route, if the caller expects that it `isListed`. */
export async function fetchRound(source: Source, pairs: schema.Pairs, query: RoundQuery, isListed = true): Promise<RoundAnswer> {
  const { endpoint, signal } = source;
  const { round = "latest", ...parameters } = query;
  const maxLength = computeMaxLength(1, pairs);
  const usesPriceRoute = pairs?.length === 1 && isListed;
  try {
    if (usesPriceRoute) {
      const answer = await endpoint.getJson(
        schema.pairAnswerSchema,
        { path: `prices/${pairs.join()}`, query, maxLength },
        signal,
      );
      return { round: { ...answer, prices: [answer] }, pairs };
    }
    const request = { path: `rounds/${round}`, query: { ...parameters, pairs }, maxLength };
    return { round: await endpoint.getJson(schema.roundSchema, request, signal), pairs };
  } catch (error) {
    // These errors are unsigned. The round proves whether its committee lists the pair.
    if (usesPriceRoute && hasApiCode(error, "unknown_pair", "delisted")) return fetchRound(source, pairs, query, false);
    // A node without all rounds cannot classify an unlisted pair. The whole round proves that it is not listed.
    if (pairs && (hasApiCode(error, "syncing") || error instanceof PrunedError)) return fetchRound(source, undefined, query);
    throw error;
  }
}

/** Lowers `limit` while the response is too large, because a committee that is not loaded yet can be larger than the known ones. */
export async function fetchPage(source: Source, query: Query & { pairs: schema.Pairs }, limit: number): Promise<Page> {
  try {
    const request = { path: "rounds", query: { ...query, limit }, maxLength: computeMaxLength(limit, query.pairs) };
    const page = await source.endpoint.getJson(schema.rangeSchema, request, source.signal);
    if (page.rounds.length > limit)
      throw new UnverifiableError(`range has ${page.rounds.length} rounds, expected at most ${limit}`);
    return { ...page, isFull: page.rounds.length === limit };
  } catch (error) {
    if (!(error instanceof ResponseTooLargeError) || limit === 1) throw error;
    return fetchPage(source, query, Math.ceil(limit / 8));
  }
}

/** Returns the endpoint's first header from round `query.from` on. */
export async function fetchFirstHeader(source: Source, query: Query & { from: number; pairs: string[] }) {
  const [round] = await fetchPage(source, query, 1).then(
    ({ rounds }): schema.CertifiedHeader[] => rounds,
    async (error: unknown) => {
      if (!(error instanceof PrunedError || hasApiCode(error, "syncing"))) throw error;
      // A node keeps the first header of each restart, also if it lacks that round.
      const request = { path: "restarts", query: { after: query.from }, maxLength: MAX_HEADER_LIST_LENGTH };
      const list = await source.endpoint.getJson(schema.restartsSchema, request, source.signal).catch(ignoreEndpointError);
      if ((list?.restarts[0]?.previous_round ?? Infinity) >= query.from) throw error;
      return list?.restarts ?? [];
    },
  );
  if (round === undefined) throw new NotPublishedError(`round ${query.from} is not published`);
  checkFirstFrom(round, query.from);
  return schema.extractHeader(round);
}

/** Returns consecutive handovers, from the one that committee `hash` signed. */
export async function fetchHandovers({ endpoint, signal }: Source, hash: string): Promise<schema.CertifiedHeader[]> {
  const request = { path: "handovers", query: { committee: hash }, maxLength: MAX_HEADER_LIST_LENGTH };
  const { handovers } = await endpoint.getJson(schema.handoversSchema, request, signal);
  checkHandoverSequence(handovers, hash);
  return handovers;
}

export const fetchCommittee = ({ endpoint, signal }: Source, hash: string) =>
  endpoint.getJson(schema.committeeSchema, { path: `committees/${hash}`, maxLength: MAX_JSON_LENGTH }, signal);

export const fetchCertificate = ({ endpoint, signal }: Source, round: number) =>
  endpoint.getJson(schema.certificateSchema, { path: `rounds/${round}/certificate` }, signal);

export const fetchHistoryProof = ({ endpoint, signal }: Source, treeSize: number, index: number) =>
  endpoint.getJson(schema.historyProofSchema, { path: `history/${treeSize}/${index}` }, signal);

export const fetchHistoryWindow = ({ endpoint, signal }: Source, end: number, limit: number) =>
  endpoint.getJson(schema.historyWindowSchema, { path: "history/leaves", query: { to: end, limit } }, signal);

export const fetchForks = ({ endpoint, signal }: Source) =>
  endpoint.getJson(schema.forksSchema, { path: "forks", maxLength: MAX_JSON_LENGTH }, signal);
