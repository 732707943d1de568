import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { SIGNATURE_TAG, verifyAggregate } from "./bls.js";
import type { Committee } from "./committee.js";
import {
  encodeBytes,
  encodeTag,
  encodeU16,
  encodeU32,
  encodeU64,
  encodeU8,
  hashBytes,
  hashKeccak,
  ZERO_HASH,
} from "./encoding.js";
import { UnverifiableError } from "../util/errors.js";
import type { CertifiedHeader, Header, TrustedHeader } from "./schema.js";

export const VOTE_KINDS = { notarize: 1, nullify: 2, finalize: 3 };

type Vote = Pick<CertifiedHeader["certificate"], "kind" | "view" | "incarnation">;

/** Returns the input of the header's SHA-256 hash, after the tag. */
function encodeHeader(header: Header): Uint8Array {
  const commonFields = concatBytes(
    encodeU16(header.format_version),
    hexToBytes(header.network_id),
    encodeU64(header.height),
    encodeU64(header.round),
    encodeU64(header.previous_round),
    hexToBytes(header.previous_hash),
    encodeU64(header.timestamp_ms),
    hexToBytes(header.committee_hash),
    hexToBytes(header.next_committee_hash),
    hexToBytes(header.pending_committee_hash),
    encodeU64(header.activation_round),
    hexToBytes(header.seal_hash),
    ...[header.sealed, header.counted, header.suspected].map((bitmap) => encodeBytes(hexToBytes(bitmap))),
    hexToBytes(header.results_root),
  );
  if (header.format_version === 1) return commonFields;
  const history = [encodeU64(header.incarnation), encodeU64(header.previous_timestamp_ms), hexToBytes(header.history_root)];
  return concatBytes(commonFields, ...history);
}

/** Returns the inputs of the outer hash of a header of format 2. */
export function encodeSummary(header: Header): Uint8Array {
  return concatBytes(
    ...[header.round, header.timestamp_ms, header.previous_timestamp_ms].map(encodeU64),
    encodeU8(Number(header.counted === header.sealed) + 2 * Number(isHandover(header))),
    hexToBytes(header.results_root),
    hashBytes(encodeTag(header.format_version, "header"), encodeHeader(header)),
  );
}

export function hashHeader(header: Header): string {
  const tag = encodeTag(header.format_version, "header");
  return bytesToHex(header.format_version === 1 ? hashBytes(tag, encodeHeader(header)) : hashKeccak(tag, encodeSummary(header)));
}

/** The vote of a restart finalizes its base at height 0 of the new incarnation, in format 2 whatever that of the base. */
export function encodeVoteMessage(header: Header, { kind, view, incarnation = 0 }: Vote): Uint8Array {
  const isRestart = kind === "restart";
  const version = isRestart ? 2 : header.format_version;
  const hash = hexToBytes(hashHeader(header));
  return concatBytes(
    encodeTag(version, "vote"),
    hexToBytes(header.network_id),
    ...(version === 1 ? [] : [hexToBytes(header.committee_hash), encodeU64(isRestart ? incarnation : header.incarnation)]),
    encodeU64(isRestart ? 0 : header.height),
    encodeU8(VOTE_KINDS[isRestart ? "finalize" : kind]),
    encodeU32(view),
    isRestart ? hashBytes(encodeTag(version, "restart"), hash) : hash,
  );
}

/** Reports whether `header` is the base of a restart, with that restart's certificate in place of its own. */
export const isUncertified = (header: CertifiedHeader) => header.certificate.kind === "restart";

/** Reports whether the parent of `header` is the base of a restart. */
export const followsRestart = (header: Header) => header.incarnation > header.previous_round;

/** Verifies that the certificate makes `header` final, or the base of a restart, under the `committee` that `committee_hash` names. */
export function verifyCertificate(header: CertifiedHeader, committee: Committee): void {
  const { kind, view, signers, signature, incarnation = 0 } = header.certificate;
  const hasFastFinality = kind === "notarize" && view === 0 && header.counted === header.sealed;
  if (kind !== "finalize" && kind !== "restart" && !hasFastFinality) {
    throw new UnverifiableError(`round ${header.round} is not final with a ${kind} certificate of view ${view}`);
  }
  if (header.incarnation > header.round)
    throw new UnverifiableError(`round ${header.round} has incarnation ${header.incarnation}, expected at most its round`);
  if (kind === "restart" ? incarnation <= header.round : incarnation > 0)
    throw new UnverifiableError(`round ${header.round} has a ${kind} certificate with incarnation ${incarnation}`);
  if (
    !verifyAggregate(signature, encodeVoteMessage(header, header.certificate), committee.selectQuorumKeys(signers), SIGNATURE_TAG)
  ) {
    throw new UnverifiableError(`certificate of round ${header.round} has an invalid signature`);
  }
}

/** Checks that `hash` covers every other field of `header`, apart from the certificate. */
export function checkHash(header: CertifiedHeader): void {
  if (
    header.format_version === 1 &&
    (header.incarnation > 0 || header.previous_timestamp_ms > 0 || header.history_root !== ZERO_HASH)
  )
    throw new UnverifiableError(`round ${header.round} has format_version 1, and a field of format 2`);
  const hash = hashHeader(header);
  if (hash !== header.hash) throw new UnverifiableError(`round ${header.round} has hash ${header.hash}, expected ${hash}`);
}

export const isHandover = (header: Header) => header.next_committee_hash !== header.committee_hash;

function isChildOf(header: Header, parent: TrustedHeader): boolean {
  return (
    header.height === parent.height + 2 &&
    header.previous_round === parent.round &&
    header.round > parent.round &&
    header.previous_hash === parent.hash &&
    header.committee_hash === parent.next_committee_hash &&
    header.format_version >= parent.format_version &&
    header.incarnation <= header.round &&
    (header.incarnation === parent.incarnation || followsRestart(header))
  );
}

export function checkExtends(header: Header, parent: TrustedHeader): void {
  if (!isChildOf(header, parent)) throw new UnverifiableError(`round ${header.round} does not extend round ${parent.round}`);
}

/**
 * Reports whether `earlier` proves that its own committee, which `later` names, had handed over before `later`.
 * In format 1, a pending handover always happens in the first published round from `activation_round - 1` on.
 */
export function provesRetirement(earlier: Header, later: Header): boolean {
  const isPendingDue =
    later.format_version === 1 &&
    earlier.pending_committee_hash !== ZERO_HASH &&
    later.previous_round + 1 >= earlier.activation_round;
  return later.round > earlier.round && later.committee_hash === earlier.committee_hash && (isHandover(earlier) || isPendingDue);
}

/** Returns why no chain can hold both headers. Undefined proves ancestry only if their heights are equal or adjacent. */
export function findContradiction(first: TrustedHeader, second: TrustedHeader): string | undefined {
  const [lower, higher] = first.height <= second.height ? [first, second] : [second, first];
  const heightGap = higher.height - lower.height;
  if (heightGap === 0) return lower.hash === higher.hash ? undefined : `their hashes are ${first.hash} and ${second.hash}`;
  if (heightGap <= 2) return isChildOf(higher, lower) ? undefined : "the higher one does not extend the lower one";
  if (higher.format_version < lower.format_version) return "the higher one has an older format";
  if (higher.round <= higher.previous_round || higher.previous_round <= lower.round)
    return `the higher one follows round ${higher.previous_round}`;
  if (higher.previous_round - lower.round < Math.floor(heightGap / 2) - 1)
    return "there are more heights than rounds between them";
  return provesRetirement(lower, higher) ? `committee ${higher.committee_hash} had handed over` : undefined;
}

/** Checks that `handovers` are consecutive, from the one that committee `committeeHash` signed. It verifies no certificate. */
export function checkHandoverSequence(handovers: Header[], committeeHash: string): void {
  for (const [index, header] of handovers.entries()) {
    const expectedHash = handovers[index - 1]?.next_committee_hash ?? committeeHash;
    if (!isHandover(header) || header.committee_hash !== expectedHash)
      throw new UnverifiableError(`handovers[${index}], round ${header.round}, is not a handover of committee ${expectedHash}`);
  }
}

export const isFirstFrom = (header: Header, from: number) => header.previous_round < from && header.round >= from;

/** Checks that `header` is the first published round from round `from` on. */
export function checkFirstFrom(header: Header, from: number): void {
  if (!isFirstFrom(header, from)) {
    throw new UnverifiableError(
      `round ${header.round} with previous_round ${header.previous_round} is not the first from round ${from}`,
    );
  }
}
