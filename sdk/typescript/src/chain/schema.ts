import * as v from "valibot";
import { ZERO_HASH } from "./encoding.js";

export const MAX_FORMAT_VERSION = 2;
export const MAX_ROUND = 2 ** 36;
export const MAX_RANGE_ROUNDS = 1000;
export const MAX_COMMITTEE_PAIR_COUNT = 16_384;
const MAX_PAIR_ID_COUNT = 32_768;
/** The most pairs that one request can select. */
export const MAX_PAIR_COUNT = 512;
/** Four words, and two for each level above the groups of four IDs. */
const MAX_MERKLE_PATH_LENGTH = 4 + 2 * Math.log2(MAX_PAIR_ID_COUNT / 4);
const MAX_HISTORY_PATH_LENGTH = Math.log2(MAX_ROUND);
export const MAX_WINDOW_LEAF_COUNT = 256;
/** In the order of their status codes, from 1. */
export const REASONS = ["market_closed", "no_sources", "too_uncertain", "too_few_reveals"] as const;
/** The values of the header fields that format 1 lacks. JSON omits them in either format. */
export const FORMAT_1_DEFAULTS = { incarnation: 0, previous_timestamp_ms: 0, history_root: ZERO_HASH };
export const MAX_MEMBER_COUNT = 4096;
export const MAX_HANDOVER_PAGE_LENGTH = 256;
/** That of 1.2345678e-18 as a plain decimal. */
const MAX_PRICE_LENGTH = 27;
const PAIR_PATTERN = /^[A-Z0-9]{1,20}-[A-Z0-9]{1,20}$/;

const canonicalizePair = (text: string) => text.trim().toUpperCase().replace("/", "-");

/** Returns the canonical name of a pair that the caller wrote as `BTC-USD`, `btc-usd` or `BTC/USD`. */
export function parsePair(text: string): string {
  const pair = canonicalizePair(text);
  if (!PAIR_PATTERN.test(pair)) throw new TypeError(`pair ${JSON.stringify(text)} is not of the form BASE-QUOTE`);
  return pair;
}

export const defineInteger = (min = 0, max = Number.MAX_SAFE_INTEGER) =>
  v.pipe(v.number(), v.integer(), v.minValue(min), v.maxValue(max));
const defineHex = (byteCount: number) => v.pipe(v.string(), v.length(2 * byteCount), v.regex(/^[0-9a-f]*$/));
export const defineList = <Item extends v.GenericSchema>(item: Item, maxLength: number) =>
  v.pipe(v.array(item), v.maxLength(maxLength));
const uint64Schema = v.pipe(v.bigint(), v.minValue(0n), v.maxValue(2n ** 64n - 1n));
const hashSchema = defineHex(32);
const bitmapSchema = v.pipe(v.string(), v.maxLength(1024), v.regex(/^(?:[0-9a-f]{2})*$/));
const nameSchema = v.pipe(v.string(), v.regex(/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/));
const versionSchema = v.picklist([1, MAX_FORMAT_VERSION]);
const defineHashes = (maxLength: number) => v.nullish(defineList(hashSchema, maxLength), []);
const pairSchema = v.pipe(v.string(), v.regex(PAIR_PATTERN));
const pairIdSchema = defineInteger(0, MAX_PAIR_ID_COUNT - 1);
const priceSchema = v.optional(v.pipe(v.string(), v.maxLength(MAX_PRICE_LENGTH)));

const memberFields = {
  name: nameSchema,
  weight: defineInteger(1),
  public_key: hashSchema,
  bls_public_key: defineHex(96),
  proof_of_possession: defineHex(48),
};
const defineMembers = <Member extends v.GenericSchema>(member: Member) =>
  v.pipe(v.array(member), v.minLength(4), v.maxLength(MAX_MEMBER_COUNT));
const committeeFields = {
  protocol_version: versionSchema,
  previous_hash: hashSchema,
  pairs: v.pipe(
    v.array(v.pipe(v.string(), v.transform(canonicalizePair), v.regex(PAIR_PATTERN))),
    v.minLength(1),
    v.maxLength(MAX_COMMITTEE_PAIR_COUNT),
  ),
  pair_ids: v.optional(defineList(pairIdSchema, MAX_COMMITTEE_PAIR_COUNT)),
  tolerances_bps: v.optional(defineList(defineInteger(1, 10_000), MAX_COMMITTEE_PAIR_COUNT)),
  former_pairs: v.optional(
    defineList(v.object({ pair: pairSchema, pair_id: pairIdSchema, committee_hash: hashSchema }), MAX_PAIR_ID_COUNT),
  ),
  bls_key_sum: v.optional(defineHex(96)),
};
export const committeeSchema = v.object({
  ...committeeFields,
  // parseResponse quotes a large one.
  expiry_round: v.union([defineInteger(), v.pipe(v.string(), v.regex(/^\d{16,20}$/), v.toBigint(), uint64Schema), uint64Schema]),
  members: defineMembers(v.object(memberFields)),
});

export const genesisSchema = v.strictObject({
  format_version: v.literal(1),
  network_name: nameSchema,
  genesis_time_ms: defineInteger(1, 2 ** 48),
  period_ms: defineInteger(100, 86_400_000),
  epoch_rounds: defineInteger(1, 2 ** 32),
  max_clock_skew_ms: defineInteger(0, 86_400_000),
  committee: v.strictObject({
    ...committeeFields,
    expiry_round: v.union([defineInteger(), uint64Schema]),
    members: defineMembers(v.strictObject(memberFields)),
  }),
  addresses: v.optional(v.unknown()), // Outside the network ID, and of no use to a client.
});

export const headerSchema = v.object({
  format_version: versionSchema,
  network_id: hashSchema,
  height: defineInteger(),
  round: defineInteger(0, MAX_ROUND),
  previous_round: defineInteger(0, MAX_ROUND),
  previous_hash: hashSchema,
  timestamp_ms: defineInteger(),
  committee_hash: hashSchema,
  next_committee_hash: hashSchema,
  pending_committee_hash: hashSchema,
  activation_round: defineInteger(),
  seal_hash: hashSchema,
  sealed: bitmapSchema,
  counted: bitmapSchema,
  suspected: bitmapSchema,
  results_root: hashSchema,
  incarnation: v.optional(defineInteger(0, MAX_ROUND), FORMAT_1_DEFAULTS.incarnation),
  previous_timestamp_ms: v.optional(defineInteger(), FORMAT_1_DEFAULTS.previous_timestamp_ms),
  history_root: v.optional(hashSchema, FORMAT_1_DEFAULTS.history_root),
});

export const certificateSchema = v.object({
  kind: v.picklist(["notarize", "nullify", "finalize", "restart"]),
  view: defineInteger(0, 2 ** 32 - 1),
  signature: defineHex(48),
  signers: bitmapSchema,
  incarnation: v.optional(defineInteger(1, MAX_ROUND)),
});

export const certifiedHeaderSchema = v.object({ ...headerSchema.entries, hash: hashSchema, certificate: certificateSchema });

export const historyProofSchema = v.object({ leaf: hashSchema, path: defineHashes(MAX_HISTORY_PATH_LENGTH) });
export const historyWindowSchema = v.object({
  frontier: defineHashes(MAX_HISTORY_PATH_LENGTH),
  leaves: defineHashes(MAX_WINDOW_LEAF_COUNT),
});

export const resultSchema = v.object({
  pair: pairSchema,
  status: v.picklist(["priced", "no_price", "delisted", "unknown_pair"]),
  price: priceSchema,
  low: priceSchema,
  high: priceSchema,
  counted_weight: v.optional(defineInteger()),
  estimate: priceSchema,
  lower_bound: priceSchema,
  upper_bound: priceSchema,
  evidence_age_ms: v.optional(defineInteger()),
  reason: v.optional(v.picklist(REASONS)),
  last_priced_round: v.optional(defineInteger(1, MAX_ROUND)),
  pair_index: v.optional(defineInteger(0, MAX_COMMITTEE_PAIR_COUNT)),
  pair_count: v.optional(defineInteger(1, MAX_COMMITTEE_PAIR_COUNT)),
  merkle_path: v.optional(defineList(hashSchema, MAX_MERKLE_PATH_LENGTH)),
});

/** `stale` is unsigned: the endpoint admits that it may lack the latest round. */
const answerFields = {
  ...certifiedHeaderSchema.entries,
  stale: v.optional(v.boolean()),
  history: v.optional(historyWindowSchema),
  history_proof: v.optional(historyProofSchema),
};
export const roundSchema = v.object({ ...answerFields, prices: defineList(resultSchema, MAX_COMMITTEE_PAIR_COUNT) });
export const pairAnswerSchema = v.object({ ...answerFields, ...resultSchema.entries });
export const rangeSchema = v.object({ rounds: defineList(roundSchema, MAX_RANGE_ROUNDS) });
export const handoversSchema = v.object({ handovers: defineList(certifiedHeaderSchema, MAX_HANDOVER_PAGE_LENGTH) });
export const restartsSchema = v.object({ restarts: defineList(certifiedHeaderSchema, MAX_HANDOVER_PAGE_LENGTH) });
export const forksSchema = v.object({
  forks: v.array(v.object({ stored: certifiedHeaderSchema, conflicting: certifiedHeaderSchema })),
});
export const apiErrorSchema = v.object({
  error: v.object({ code: v.string(), message: v.string(), next_round: v.optional(v.pipe(v.number(), v.safeInteger())) }),
});

const earlyRoundSchema = v.optional(v.strictObject({ round: defineInteger(1, MAX_ROUND), verified_at_ms: defineInteger() }));
export const checkpointSchema = v.strictObject({
  format_version: v.picklist([1, 2]),
  header: headerSchema,
  certificate: v.optional(certificateSchema),
  terms: v.array(
    v.strictObject({
      first_round: defineInteger(1),
      committee_hash: hashSchema,
      follows_base: v.optional(v.boolean()),
      total_weight: v.optional(defineInteger(1)),
    }),
  ),
  early_round: earlyRoundSchema,
  unconfirmed_from: v.optional(defineInteger(1)),
  truncation: v.optional(
    v.strictObject({ base_round: defineInteger(), restart: defineInteger(1), lost_round: defineInteger(1) }),
  ),
  // Earlier releases stored `early_round` here, beside their postponed fork checks.
  pending: v.optional(v.object({ early_round: earlyRoundSchema })),
});

export type CommitteeDocument = v.InferOutput<typeof committeeSchema>;
export type GenesisDocument = v.InferOutput<typeof genesisSchema>;
export type Header = v.InferOutput<typeof headerSchema>;
export type CertifiedHeader = v.InferOutput<typeof certifiedHeaderSchema>;
/** A verified header. It lacks its certificate only if it comes from a checkpoint without one. */
export type TrustedHeader = Header & { hash: string; certificate?: CertifiedHeader["certificate"] | undefined };
export type PairResult = v.InferOutput<typeof resultSchema>;
/** The canonical encodings of all results in pair order, or the words of a multiproof. They replace `prices` in a stream. */
export interface PackedResults {
  kind: "compact" | "multiproof";
  bytes: Uint8Array;
}
export type Round = v.InferOutput<typeof roundSchema> & { packed?: PackedResults };
export type Checkpoint = v.InferOutput<typeof checkpointSchema>;
/** The canonical names of some pairs. Undefined is all pairs. */
export type Pairs = string[] | undefined;
export type Term = Checkpoint["terms"][number];
export type RangeAnswer = v.InferOutput<typeof rangeSchema>;
export type HistoryProof = v.InferOutput<typeof historyProofSchema>;
export type HistoryWindow = v.InferOutput<typeof historyWindowSchema>;

/** Returns the header of `answer`, without its results and proofs. */
export const extractHeader = (answer: CertifiedHeader): CertifiedHeader => v.parse(certifiedHeaderSchema, answer);
