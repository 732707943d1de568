import { ed25519 } from "@noble/curves/ed25519.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { POSSESSION_TAG, SIGNATURE_TAG } from "../../src/chain/bls.js";
import { Committee } from "../../src/chain/committee.js";
import { ZERO_HASH } from "../../src/chain/encoding.js";
import { Genesis } from "../../src/chain/genesis.js";
import { encodeVoteMessage, hashHeader } from "../../src/chain/header.js";
import type { CommitteeDocument, Header, PairResult, Round } from "../../src/chain/schema.js";
import { addHeader, addResults, computeHistoryRoot, findResult } from "./trees.js";

const scheme = bls12_381.shortSignatures;
const signMessage = (message: Uint8Array, secret: number, tag: string) =>
  scheme.Signature.toHex(scheme.sign(scheme.hash(message, tag), numberToBytesBE(secret, 32)));

export interface TestCommittee {
  document: CommitteeDocument;
  hash: string;
  /** The sum of the secret keys, whose signature is the aggregate of all members. */
  aggregateSecret: number;
}

export const createdCommittees: TestCommittee[] = [];

/** Returns the fields of version 2 for `pairs`. A pair keeps the ID that it has in `previous`. */
function createListings(pairs: string[], previous: Committee) {
  const knownPairs = [
    ...previous.pairs.map((pair) => ({ pair, pair_id: previous.findPairId(pair) ?? 0, committee_hash: previous.hash })),
    ...previous.formerPairs.values(),
  ];
  let nextId = knownPairs.length;
  return {
    pair_ids: pairs.map((pair) => previous.findPairId(pair) ?? nextId++),
    tolerances_bps: pairs.map(() => 50),
    former_pairs: knownPairs.filter(({ pair }) => !pairs.includes(pair)).sort((left, right) => left.pair_id - right.pair_id),
  };
}

/** Creates four members with the secret keys from `firstSecret` on. */
export function createCommittee(firstSecret: number, pairs: string[], previousHash: string, version: 1 | 2 = 2): TestCommittee {
  const secrets = [0, 1, 2, 3].map((index) => firstSecret + index);
  const members = secrets.map((secret) => {
    const key = scheme.getPublicKey(numberToBytesBE(secret, 32)).toBytes();
    return {
      name: `member-${secret}`,
      weight: 1,
      public_key: bytesToHex(ed25519.getPublicKey(numberToBytesBE(secret, 32))),
      bls_public_key: bytesToHex(key),
      proof_of_possession: signMessage(key, secret, POSSESSION_TAG),
    };
  });
  const aggregateSecret = secrets.reduce((sum, secret) => sum + secret);
  const fields = { previous_hash: previousHash, expiry_round: 0, members, pairs };
  const previous = createdCommittees.find(({ hash }) => hash === previousHash);
  const keySum = scheme.getPublicKey(numberToBytesBE(aggregateSecret, 32)).toHex();
  const document: CommitteeDocument =
    version === 1 || previous === undefined
      ? { protocol_version: 1, ...fields }
      : { protocol_version: 2, ...fields, ...createListings(pairs, new Committee(previous.document)), bls_key_sum: keySum };
  const committee = { document, hash: new Committee(document).hash, aggregateSecret };
  createdCommittees.push(committee);
  return committee;
}

// The first pair never has a price.
export const firstCommittee = createCommittee(1, ["NIL-USD", "OLD-USD"], ZERO_HASH, 1);
export const secondCommittee = createCommittee(11, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
export const thirdCommittee = createCommittee(21, ["NIL-USD", "BTC-USD"], secondCommittee.hash);

export const genesisText = JSON.stringify({
  format_version: 1,
  network_name: "test",
  genesis_time_ms: 1_800_000_000_000,
  period_ms: 100,
  epoch_rounds: 2,
  max_clock_skew_ms: 50,
  committee: firstCommittee.document,
});
export const genesis = new Genesis(genesisText);

export const setClock = (round: number) => ({ now: () => genesis.getSampleTimeMs(round) });

export interface RoundOverrides {
  next?: TestCommittee;
  /** Default: the round number. Null is no_price. */
  price?: string | null;
  header?: Partial<Header>;
  /** Replaces fields in the results of all pairs but the first. */
  result?: Partial<PairResult>;
}

function certifyHeader(header: Header, vote: Omit<Round["certificate"], "signature" | "signers">, committee: TestCommittee) {
  return {
    ...vote,
    signature: signMessage(encodeVoteMessage(header, vote), committee.aggregateSecret, SIGNATURE_TAG),
    signers: "0f",
  };
}

/** Returns `round` with a certificate that lacks the last member. */
export function removeLastSigner(round: Round, committee: TestCommittee): Round {
  // The four secrets are consecutive.
  const lastSecret = (committee.aggregateSecret + 6) / 4;
  const quorum = { ...committee, aggregateSecret: committee.aggregateSecret - lastSecret };
  return { ...round, certificate: { ...certifyHeader(round, round.certificate, quorum), signers: "07" } };
}

function createResult(parent: Header, pair: string, price: string | null, formatVersion: number): PairResult {
  if (price !== null) {
    const bounds = { estimate: price, lower_bound: price, upper_bound: price, evidence_age_ms: 0 };
    return { pair, status: "priced", price, low: price, high: price, counted_weight: 4, ...(formatVersion === 2 && bounds) };
  }
  if (formatVersion === 1) return { pair, status: "no_price" };
  const previous = findResult(parent, pair);
  const lastPricedRound = previous?.status === "priced" ? parent.round : previous?.last_priced_round;
  return { pair, status: "no_price", reason: "no_sources", ...(lastPricedRound && { last_priced_round: lastPricedRound }) };
}

/** Returns `base` as a node serves it that has only the certificate of restart `incarnation`. */
export const signRestart = (base: Round, incarnation: number, committee: TestCommittee): Round => ({
  ...base,
  certificate: certifyHeader(base, { kind: "restart", view: 0, incarnation }, committee),
  prices: [],
});

/** Signs the child of `parent`, by default in format 2. */
export function signRound(parent: Header, round: number, committee: TestCommittee, overrides: RoundOverrides = {}): Round {
  const {
    next = committee,
    price = String(round),
    header: { format_version = 2, incarnation = parent.incarnation } = {},
  } = overrides;
  const prices = committee.document.pairs.map((pair, index) => ({
    ...createResult(parent, pair, index === 0 ? null : price, format_version),
    ...(index > 0 && overrides.result),
  }));
  const header: Header = {
    ...genesis.header,
    format_version,
    incarnation,
    previous_timestamp_ms: format_version === 2 ? parent.timestamp_ms : 0,
    height: parent.height + 2,
    round,
    previous_round: parent.round,
    previous_hash: hashHeader(parent),
    timestamp_ms: genesis.getSampleTimeMs(round),
    committee_hash: committee.hash,
    next_committee_hash: next.hash,
    sealed: "0f",
    counted: "0f",
    suspected: "00",
    results_root: addResults(prices, new Committee(committee.document), format_version),
    ...overrides.header,
  };
  if (format_version === 2) header.history_root = overrides.header?.history_root ?? computeHistoryRoot(header);
  addHeader(header);
  return {
    ...header,
    hash: hashHeader(header),
    certificate: certifyHeader(header, { kind: "finalize", view: 0 }, committee),
    prices,
  };
}

export const round1 = signRound(genesis.header, 1, firstCommittee);
export const round2 = signRound(round1, 2, firstCommittee, { next: secondCommittee });
export const round3 = signRound(round2, 3, secondCommittee);
export const round6 = signRound(round3, 6, secondCommittee, { next: thirdCommittee });
export const round7 = signRound(round6, 7, thirdCommittee);
export const round8 = signRound(round7, 8, thirdCommittee);
/** Has handovers in rounds 2 and 6, and skips rounds 4 and 5. */
export const validChain = [round1, round2, round3, round6, round7, round8];

/** Signs the rounds after `parent` that `entries` number. */
export function extendChain(parent: Header, committee: TestCommittee, entries: [number, RoundOverrides?][]): Round[] {
  const rounds: Round[] = [];
  for (const [round, overrides] of entries) rounds.push(signRound(rounds.at(-1) ?? parent, round, committee, overrides));
  return rounds;
}

/** Returns the entries of `extendChain` for the rounds from `first` to `last`. */
export const listRounds = (first: number, last: number, overrides: RoundOverrides = {}) =>
  Array.from({ length: last - first + 1 }, (_, index): [number, RoundOverrides] => [first + index, overrides]);

/** Returns `round` with other prices under the original certificate. */
export const forgePrices = (round: Round): Round => ({
  ...round,
  prices: round.prices.map((result) =>
    result.status === "priced" ? createResult(round, result.pair, "999", round.format_version) : result,
  ),
});
