import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { CertifiedHeader, CommitteeDocument, GenesisDocument, Header, Round } from "../../src/chain/schema.js";

interface VectorRound {
  name: string;
  header: Header;
  certificate: CertifiedHeader["certificate"];
  results: { price: string | null; low: string; high: string; counted_weight: number }[];
}

export const readVectors = (name: string): unknown =>
  JSON.parse(readFileSync(new URL(`../../../../chain/testdata/${name}.json`, import.meta.url), "utf8"));

export const vectors = readVectors("vectors") as {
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
    transcript: { reveals: { member_index: number; prices: (string | null)[] }[] };
  })[];
  invalid_rounds: (VectorRound & { index: number; error: string })[];
};

export function getItem<Item>(items: readonly Item[], index: number): Item {
  const item = items.at(index);
  assert.ok(item !== undefined, `no item at index ${index}`);
  return item;
}

/** Converts a vector to the JSON form of the API. */
export function convertVectorRound({ header, certificate, results }: VectorRound, hash: string): Round {
  const pairs = vectors.committees.find((committee) => committee.hash === header.committee_hash)?.document.pairs ?? [];
  const prices = results.map(({ price, ...fields }, index): Round["prices"][number] => {
    const pair = getItem(pairs, index);
    return price === null ? { pair, status: "no_price" } : { pair, status: "priced", price, ...fields };
  });
  return { ...header, hash, certificate, prices };
}
