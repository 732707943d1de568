import { ed25519 } from "@noble/curves/ed25519.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { POSSESSION_TAG, SIGNATURE_TAG } from "../../src/chain/bls.js";
import { Committee } from "../../src/chain/committee.js";
import { ZERO_HASH } from "../../src/chain/encoding.js";
import { Genesis } from "../../src/chain/genesis.js";
import { encodeVoteMessage, hashHeader } from "../../src/chain/header.js";
import { computeResultsRoot } from "../../src/chain/results.js";
import type { CommitteeDocument, Header, Result, Round } from "../../src/chain/schema.js";

const scheme = bls12_381.shortSignatures;
const signMessage = (message: Uint8Array, secret: number, tag: string) =>
  scheme.Signature.toHex(scheme.sign(scheme.hash(message, tag), numberToBytesBE(secret, 32)));

export interface TestCommittee {
  document: CommitteeDocument;
  hash: string;
  /** The sum of the secret keys, whose signature is the aggregate of all members. */
  aggregateSecret: number;
}

/** Creates four members with the secret keys from `firstSecret` on. */
export function createCommittee(firstSecret: number, pairs: string[], previousHash = ZERO_HASH): TestCommittee {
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
  const document = { protocol_version: 1 as const, previous_hash: previousHash, expiry_round: 0, members, pairs };
  return { document, hash: new Committee(document).hash, aggregateSecret: secrets.reduce((sum, secret) => sum + secret) };
}

// The first pair never has a price. The mock derives Merkle paths for trees of two leaves only.
export const firstCommittee = createCommittee(1, ["NIL-USD", "OLD-USD"]);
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

export interface RoundOverrides {
  next?: TestCommittee;
  /** Default: the round number. Null is no_price. */
  price?: string | null;
  header?: Partial<Header>;
}

/** Signs the child of `parent`. */
export function signRound(parent: Header, round: number, committee: TestCommittee, overrides: RoundOverrides = {}): Round {
  const { next = committee, price = String(round) } = overrides;
  const prices = committee.document.pairs.map((pair, index): Result =>
    index === 0 || price === null
      ? { pair, status: "no_price" }
      : { pair, status: "priced", price, low: price, high: price, counted_weight: 4 },
  );
  const header: Header = {
    ...genesis.header,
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
    results_root: computeResultsRoot(prices),
    ...overrides.header,
  };
  const vote = { kind: "finalize" as const, view: 0 };
  const signature = signMessage(encodeVoteMessage(header, vote), committee.aggregateSecret, SIGNATURE_TAG);
  return { ...header, hash: hashHeader(header), certificate: { ...vote, signature, signers: "0f" }, prices };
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

/** Returns `round` with other prices under the original certificate. */
export const forgePrices = (round: Round): Round => ({
  ...round,
  prices: round.prices.map((result) => (result.status === "priced" ? { ...result, price: "999" } : result)),
});
