import * as v from "valibot";

export const MAX_ROUND = 2 ** 36;
export const MAX_RANGE_ROUNDS = 1000;
const MAX_COMMITTEE_PAIR_COUNT = 16_384;
const MAX_MERKLE_PATH_LENGTH = Math.log2(MAX_COMMITTEE_PAIR_COUNT);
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

const defineInteger = (min = 0, max = Number.MAX_SAFE_INTEGER) =>
  v.pipe(v.number(), v.integer(), v.minValue(min), v.maxValue(max));
const defineHex = (byteCount: number) => v.pipe(v.string(), v.length(2 * byteCount), v.regex(/^[0-9a-f]*$/));
const defineList = <Item extends v.GenericSchema>(item: Item, maxLength: number) => v.pipe(v.array(item), v.maxLength(maxLength));
const uint64Schema = v.pipe(v.bigint(), v.minValue(0n), v.maxValue(2n ** 64n - 1n));
const hashSchema = defineHex(32);
const bitmapSchema = v.pipe(v.string(), v.maxLength(1024), v.regex(/^(?:[0-9a-f]{2})*$/));
const nameSchema = v.pipe(v.string(), v.regex(/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/));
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
  protocol_version: v.literal(1),
  previous_hash: hashSchema,
  pairs: v.pipe(
    v.array(v.pipe(v.string(), v.transform(canonicalizePair), v.regex(PAIR_PATTERN))),
    v.minLength(1),
    v.maxLength(MAX_COMMITTEE_PAIR_COUNT),
  ),
};
export const committeeSchema = v.object({
  ...committeeFields,
  // parseResponse quotes a large one.
  expiry_round: v.union([defineInteger(), v.pipe(v.string(), v.regex(/^\d{16,20}$/), v.toBigint(), uint64Schema)]),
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
  format_version: v.literal(1),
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
});

const certificateSchema = v.object({
  kind: v.picklist(["notarize", "nullify", "finalize"]),
  view: defineInteger(0, 2 ** 32 - 1),
  signature: defineHex(48),
  signers: bitmapSchema,
});

export const certifiedHeaderSchema = v.object({ ...headerSchema.entries, hash: hashSchema, certificate: certificateSchema });

const pairSchema = v.pipe(v.string(), v.regex(PAIR_PATTERN));
const resultSchema = v.object({
  pair: pairSchema,
  status: v.picklist(["priced", "no_price", "delisted", "unknown_pair"]),
  price: priceSchema,
  low: priceSchema,
  high: priceSchema,
  counted_weight: v.optional(defineInteger()),
  merkle_path: v.optional(defineList(hashSchema, MAX_MERKLE_PATH_LENGTH)),
});

/** `stale` is unsigned: the endpoint admits that it may lack the latest round. */
const answerFields = { ...certifiedHeaderSchema.entries, stale: v.optional(v.boolean()) };
export const roundSchema = v.object({ ...answerFields, prices: defineList(resultSchema, MAX_COMMITTEE_PAIR_COUNT) });
export const pairAnswerSchema = v.object({ ...answerFields, ...resultSchema.entries });
export const rangeSchema = v.object({ rounds: defineList(roundSchema, MAX_RANGE_ROUNDS) });
export const handoversSchema = v.object({ handovers: defineList(certifiedHeaderSchema, MAX_HANDOVER_PAGE_LENGTH) });
export const forksSchema = v.object({
  forks: v.array(v.object({ stored: certifiedHeaderSchema, conflicting: certifiedHeaderSchema })),
});
export const pairListSchema = v.object({
  ...certifiedHeaderSchema.entries,
  pairs: v.array(
    v.object({ pair: pairSchema, status: v.string(), last_listed_round: v.optional(defineInteger(0, MAX_ROUND), 0) }),
  ),
});
export const apiErrorSchema = v.object({
  error: v.object({ code: v.string(), message: v.string(), next_round: v.optional(v.pipe(v.number(), v.safeInteger())) }),
});

/** What the next process must know besides the newest header. */
const pendingSchema = v.strictObject({
  headers: v.optional(v.array(v.object({ ...certifiedHeaderSchema.entries, certificate: v.optional(certificateSchema) }))),
  early_round: v.optional(v.strictObject({ round: defineInteger(1, MAX_ROUND), verified_at_ms: defineInteger() })),
});

export const checkpointSchema = v.strictObject({
  format_version: v.picklist([1, 2]),
  header: headerSchema,
  certificate: v.optional(certificateSchema),
  terms: v.array(v.strictObject({ first_round: defineInteger(1), committee_hash: hashSchema })),
  pending: v.optional(pendingSchema),
});

export type CommitteeDocument = v.InferOutput<typeof committeeSchema>;
export type GenesisDocument = v.InferOutput<typeof genesisSchema>;
export type Header = v.InferOutput<typeof headerSchema>;
export type CertifiedHeader = v.InferOutput<typeof certifiedHeaderSchema>;
/** A verified header. It lacks its certificate only if it comes from a checkpoint without one. */
export type TrustedHeader = Header & { hash: string; certificate?: CertifiedHeader["certificate"] | undefined };
export type Result = v.InferOutput<typeof resultSchema>;
export type Round = v.InferOutput<typeof roundSchema>;
export type Checkpoint = v.InferOutput<typeof checkpointSchema>;
