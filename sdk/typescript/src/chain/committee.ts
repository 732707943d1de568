import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { POSSESSION_TAG, verifyAggregate } from "./bls.js";
import { encodeList, encodeTag, encodeText, encodeU16, encodeU64, hashBytes } from "./encoding.js";
import { UnverifiableError } from "../util/errors.js";
import type { CommitteeDocument } from "./schema.js";

type Member = CommitteeDocument["members"][number];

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

/** A structurally valid committee document, with its hash. */
export class Committee {
  readonly hash: string;
  readonly members: Member[];
  readonly pairs: string[];
  readonly pairIndexes: ReadonlyMap<string, number>;
  readonly totalWeight: bigint;

  constructor(document: CommitteeDocument) {
    const { members, pairs } = document;
    this.members = members;
    this.pairs = pairs;
    this.pairIndexes = new Map(pairs.map((pair, index) => [pair, index]));
    this.totalWeight = sumWeights(members);
    checkUnique("pair", pairs);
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
    this.hash = bytesToHex(
      hashBytes(
        encodeTag("committee"),
        encodeU16(document.protocol_version),
        hexToBytes(document.previous_hash),
        encodeU64(document.expiry_round),
        encodeList(members.map(encodeMember)),
        encodeList(pairs.map(encodeText)),
      ),
    );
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
