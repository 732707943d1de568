import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { POSSESSION_TAG, verifyAggregate } from "./bls.js";
import { encodeList, encodeTag, encodeText, encodeU16, encodeU64, hashBytes, hashKeccak } from "./encoding.js";
import { UnverifiableError } from "../util/errors.js";
import type { CommitteeDocument } from "./schema.js";
import { computeRoot } from "./tree.js";

type Member = CommitteeDocument["members"][number];
type FormerPair = NonNullable<CommitteeDocument["former_pairs"]>[number];

const sumWeights = (members: Member[]) => members.reduce((sum, member) => sum + BigInt(member.weight), 0n);

function encodeMember(member: Member): Uint8Array {
  const keys = hexToBytes(member.public_key + member.bls_public_key + member.proof_of_possession);
  return concatBytes(encodeText(member.name), encodeU64(member.weight), keys);
}

function checkUnique(field: string, values: string[]): void {
  const seenValues = new Set<string>();
  for (const value of values) {
    if (seenValues.has(value)) throw new UnverifiableError(`committee has a duplicate ${field} ${value}`);
    seenValues.add(value);
  }
}

/** Returns the listed and former pairs in the order of their IDs. In version 1, the ID of a pair is its index. */
function listPairsById(document: CommitteeDocument): string[] {
  const { protocol_version: version, pairs, pair_ids: ids, tolerances_bps, former_pairs, bls_key_sum } = document;
  if (version === 1 && (ids ?? tolerances_bps ?? former_pairs ?? bls_key_sum) === undefined) return pairs;
  if (version === 1 || ids?.length !== pairs.length || tolerances_bps?.length !== pairs.length || bls_key_sum === undefined)
    throw new UnverifiableError(`pair_ids, tolerances_bps, former_pairs or bls_key_sum does not fit protocol_version ${version}`);
  const entries = [...pairs.map((pair, index) => ({ pair, pair_id: ids[index] ?? 0 })), ...(former_pairs ?? [])];
  entries.sort((left, right) => left.pair_id - right.pair_id);
  if (entries.some(({ pair_id }, index) => pair_id !== index))
    throw new UnverifiableError(`the committee's pair IDs are not 0 to ${entries.length - 1}, each once`);
  return entries.map(({ pair }) => pair);
}

/** Returns the input of a leaf of the committee's key tree. */
export const encodeWeightedKey = (member: Member) => concatBytes(encodeU64(member.weight), hexToBytes(member.bls_public_key));

function hashCommittee(document: CommitteeDocument, pairsById: string[]): Uint8Array {
  const { protocol_version: version, members, pair_ids = [], tolerances_bps = [], former_pairs = [] } = document;
  const tag = encodeTag(version, "committee");
  const commonFields = concatBytes(
    encodeU16(version),
    hexToBytes(document.previous_hash),
    encodeU64(document.expiry_round),
    encodeList(members.map(encodeMember)),
    encodeList(document.pairs.map(encodeText)),
  );
  if (version === 1) return hashBytes(tag, commonFields);

  const keySum = hexToBytes(document.bls_key_sum ?? "");
  const listings = pair_ids.map((id, index) => concatBytes(encodeU16(id), encodeU16(tolerances_bps[index] ?? 0)));
  const delistings = former_pairs.map((former) =>
    concatBytes(encodeText(former.pair), encodeU16(former.pair_id), hexToBytes(former.committee_hash)),
  );
  const keyLeaves = members.map((member) => hashKeccak(encodeWeightedKey(member)));
  const pairLeaves = pairsById.map((pair) => hashKeccak(utf8ToBytes(pair)));
  return hashKeccak(
    tag,
    encodeU16(members.length),
    encodeU64(sumWeights(members)),
    keySum,
    computeRoot(keyLeaves, hashKeccak),
    encodeU16(pairsById.length),
    computeRoot(pairLeaves, hashKeccak),
    hashBytes(tag, commonFields, concatBytes(...listings), encodeList(delistings), keySum),
  );
}

/** A structurally valid committee document, with its hash. */
export class Committee {
  readonly hash: string;
  readonly version: number;
  readonly members: Member[];
  readonly pairs: string[];
  readonly pairIndexes: ReadonlyMap<string, number>;
  readonly formerPairs: ReadonlyMap<string, FormerPair>;
  readonly totalWeight: bigint;
  readonly #pairIds: ReadonlyMap<string, number>;

  constructor(readonly document: CommitteeDocument) {
    const { members, pairs } = document;
    this.members = members;
    this.pairs = pairs;
    this.pairIndexes = new Map(pairs.map((pair, index) => [pair, index]));
    this.totalWeight = sumWeights(members);
    this.version = document.protocol_version;
    this.formerPairs = new Map(document.former_pairs?.map((former) => [former.pair, former]));
    const pairsById = listPairsById(document);
    this.#pairIds = pairsById === pairs ? this.pairIndexes : new Map(pairsById.map((pair, id) => [pair, id]));
    checkUnique("pair", pairsById);
    for (const field of ["name", "public_key", "bls_public_key"] as const) {
      const values = members.map((member) => member[field].toLowerCase());
      checkUnique(field, values);
    }
    if (this.totalWeight > Number.MAX_SAFE_INTEGER)
      throw new UnverifiableError(`total weight ${this.totalWeight} exceeds 2^53 - 1`);
    for (const { name, weight } of members) {
      if (3n * BigInt(weight) >= this.totalWeight) {
        throw new UnverifiableError(`member ${name} has weight ${weight}, a third or more of the total ${this.totalWeight}`);
      }
    }
    this.hash = bytesToHex(hashCommittee(document, pairsById));
  }

  get pairIdCount(): number {
    return this.#pairIds.size;
  }

  /** Returns the permanent ID of a listed or former pair. */
  findPairId(pair: string): number | undefined {
    return this.#pairIds.get(pair);
  }

  /** Verifies each Ed25519 key and proof of possession. Without the proofs, one rogue key could forge an aggregate signature. */
  verifyKeys(): void {
    for (const { name, public_key, bls_public_key, proof_of_possession } of this.members) {
      if (!ed25519.utils.isValidPublicKey(hexToBytes(public_key), false)) {
        throw new UnverifiableError(`member ${name} has public_key ${public_key}, which is not a canonical Ed25519 point`);
      }
      if (ed25519.Point.fromHex(public_key).isSmallOrder()) {
        throw new UnverifiableError(`member ${name} has public_key ${public_key}, which has small order`);
      }
      if (!verifyAggregate(proof_of_possession, hexToBytes(bls_public_key), [bls_public_key], POSSESSION_TAG)) {
        throw new UnverifiableError(`member ${name} has an invalid proof_of_possession`);
      }
    }
  }

  /** Returns the BLS keys of the members in the bitmap `signers`, which must have quorum weight. */
  selectQuorumKeys(signers: string): string[] {
    const bitmap = hexToBytes(signers);
    const memberCount = this.members.length;
    const hasPaddingBit = (bitmap[memberCount >> 3] ?? 0) >> (memberCount % 8) !== 0;
    if (bitmap.length !== Math.ceil(memberCount / 8) || hasPaddingBit) {
      throw new UnverifiableError(`signers ${signers} do not fit a committee of ${memberCount} members`);
    }
    const selectedMembers = this.members.filter((_, index) => ((bitmap[index >> 3] ?? 0) >> (index % 8)) & 1);
    const weight = sumWeights(selectedMembers);
    if (3n * weight <= 2n * this.totalWeight)
      throw new UnverifiableError(`signer weight ${weight} of ${this.totalWeight} is not a quorum`);
    return selectedMembers.map((member) => member.bls_public_key);
  }
}
