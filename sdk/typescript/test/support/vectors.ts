import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type {
  CertifiedHeader,
  CommitteeDocument,
  GenesisDocument,
  Header,
  HistoryProof,
  PairResult,
  Round,
} from "../../src/chain/schema.js";
import { hashHeader } from "../../src/chain/header.js";
import { FORMAT_1_DEFAULTS } from "../../src/chain/schema.js";
import { decodeBounds } from "./bounds.js";

interface VectorRound {
  name: string;
  header: Header;
  certificate: CertifiedHeader["certificate"];
  results: { price: string | null; low: string; high: string; counted_weight: number; estimate?: string; bounds?: string }[];
}

export const readVectors = (name: string): unknown =>
  JSON.parse(readFileSync(new URL(`../../../../chain/testdata/${name}.json`, import.meta.url), "utf8"));

interface Vectors {
  prices: { code: number; output: string }[];
  invalid_prices: string[];
  genesis: GenesisDocument;
  network_id: string;
  genesis_header_hash: string;
  committees: { hash: string; document: CommitteeDocument }[];
  rounds: (VectorRound & {
    hash: string;
    vote_message: string;
    paths: string[][];
    encoding: string;
    transcript_encoding: string;
    transcript: { reveals: { member_index: number; prices: (string | null)[]; closed?: string }[] };
  })[];
  invalid_rounds: (VectorRound & { index: number; error: string })[];
}

export const vectors = readVectors("vectors") as Vectors;

/** Its null values are removed, as in the API. */
export const format2Vectors = JSON.parse(
  JSON.stringify(readVectors("vectors-2"), (_, value: unknown) => value ?? undefined),
) as Vectors & {
  bounds: (Partial<PairResult> & { bounds: string })[];
  history_proofs: HistoryProof[];
  restart_certificate: CertifiedHeader["certificate"];
};

export function getItem<Item>(items: readonly Item[], index: number): Item {
  const item = items.at(index);
  assert.ok(item !== undefined, `no item at index ${index}`);
  return item;
}

/** Converts a vector to the JSON form of the API. */
export function convertVectorRound({ header, certificate, results }: VectorRound, { committees }: Vectors): Round {
  const pairs = committees.find((committee) => committee.hash === header.committee_hash)?.document.pairs ?? [];
  const prices = results.map(({ price, low, high, counted_weight, bounds = "", ...fields }, index): PairResult => ({
    pair: getItem(pairs, index),
    ...(price ? { status: "priced", price, low, high, counted_weight } : { status: "no_price" }),
    ...fields,
    ...(fields.estimate && decodeBounds(fields.estimate, Buffer.from(bounds, "hex"))),
  }));
  const fullHeader = { ...FORMAT_1_DEFAULTS, ...header };
  return { ...fullHeader, hash: hashHeader(fullHeader), certificate, prices };
}
