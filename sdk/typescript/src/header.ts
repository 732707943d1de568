import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { SIGNATURE_TAG, verifyAggregate } from "./bls.js";
import type { Committee } from "./committee.js";
import { encodeBytes, encodeTag, encodeU16, encodeU32, encodeU64, encodeU8, hashBytes } from "./encoding.js";
import { UnverifiableError } from "./errors.js";
import type { CertifiedHeader, Header } from "./schema.js";

const VOTE_KINDS = { notarize: 1, nullify: 2, finalize: 3 };

export function hashHeader(header: Header): string {
  return bytesToHex(
    hashBytes(
      encodeTag("header"),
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
    ),
  );
}

export function encodeVoteMessage(header: Header, vote: Pick<CertifiedHeader["certificate"], "kind" | "view">): Uint8Array {
  return concatBytes(
    encodeTag("vote"),
    hexToBytes(header.network_id),
    encodeU64(header.height),
    encodeU8(VOTE_KINDS[vote.kind]),
    encodeU32(vote.view),
    hexToBytes(hashHeader(header)),
  );
}

/** Verifies that the certificate makes `header` final under `committee`, the one that `committee_hash` names. */
export function verifyCertificate(header: CertifiedHeader, committee: Committee): void {
  const { kind, view, signers, signature } = header.certificate;
  const hasFastFinality = kind === "notarize" && view === 0 && header.counted === header.sealed;
  if (kind !== "finalize" && !hasFastFinality) {
    throw new UnverifiableError(`round ${header.round} is not final with a ${kind} certificate of view ${view}`);
  }
  if (
    !verifyAggregate(signature, encodeVoteMessage(header, header.certificate), committee.selectQuorumKeys(signers), SIGNATURE_TAG)
  ) {
    throw new UnverifiableError(`certificate of round ${header.round} has an invalid signature`);
  }
}

export function checkExtends(header: Header, parent: Header): void {
  const extendsParent =
    header.height === parent.height + 2 &&
    header.previous_round === parent.round &&
    header.round > parent.round &&
    header.previous_hash === hashHeader(parent) &&
    header.committee_hash === parent.next_committee_hash;
  if (!extendsParent) throw new UnverifiableError(`round ${header.round} does not extend round ${parent.round}`);
}

/** Checks that `header` is the first published round from round `from` on. */
export function checkFirstFrom(header: Header, from: number): void {
  if (header.previous_round >= from || header.round < from) {
    throw new UnverifiableError(
      `round ${header.round} with previous_round ${header.previous_round} is not the first from round ${from}`,
    );
  }
}
