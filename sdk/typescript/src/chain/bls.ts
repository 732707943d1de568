import { bls12_381 } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { setBounded } from "../util/bounded-map.js";
import { type Signal, yieldToEventLoop } from "../util/cancellation.js";
import { UnverifiableError } from "../util/errors.js";

export const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

const scheme = bls12_381.shortSignatures;
type PublicKey = typeof bls12_381.G2.Point.BASE;

// Decoding a key costs milliseconds, and most keys outlive a committee. Only keys of trusted committees get here.
const decodedKeys = new Map<string, PublicKey>();

function decodePublicKey(hex: string): PublicKey {
  let key = decodedKeys.get(hex);
  if (key === undefined) {
    try {
      key = bls12_381.G2.Point.fromHex(hex); // Includes the subgroup check.
    } catch (cause) {
      throw new UnverifiableError(`bls_public_key ${hex} is not a point of G2`, { cause });
    }
    decodedKeys.set(hex, key);
  }
  return key;
}

/** Returns y.c0 and y.c1 of a key. */
export function encodeKeyY(hex: string): Uint8Array {
  const bytes = decodePublicKey(hex).toBytes(false);
  return concatBytes(bytes.subarray(144), bytes.subarray(96, 144));
}

export const decompressSignature = (hex: string): Uint8Array => bls12_381.G1.Point.fromHex(hex).toBytes(false);

/** Decodes the keys for `verifyAggregate`, which would block the event loop for all of them at once. */
export async function preloadPublicKeys(publicKeys: string[], signal: Signal): Promise<void> {
  for (const hex of publicKeys.filter((key) => !decodedKeys.has(key))) {
    decodePublicKey(hex);
    await yieldToEventLoop(signal);
  }
}

const MAX_VERIFIED_CLAIM_COUNT = 256;
// The hashes of the newest valid claims. All clients of a process share one thread, and a pairing blocks it for tens of milliseconds.
const verifiedClaims = new Map<string, true>();

/** Reports whether `signature` is the aggregate signature of all `publicKeys` on `message`. */
export function verifyAggregate(signature: string, message: Uint8Array, publicKeys: string[], domainTag: string): boolean {
  const claim = bytesToHex(sha256(utf8ToBytes(JSON.stringify([signature, bytesToHex(message), publicKeys, domainTag]))));
  if (verifiedClaims.has(claim)) return true;
  const key = scheme.aggregatePublicKeys(publicKeys.map(decodePublicKey));
  if (key.is0() || !scheme.verify(hexToBytes(signature), scheme.hash(message, domainTag), key)) return false;
  setBounded(verifiedClaims, claim, true, MAX_VERIFIED_CLAIM_COUNT);
  return true;
}
