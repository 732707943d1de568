import { preloadPublicKeys } from "../chain/bls.js";
import { Committee } from "../chain/committee.js";
import { checkHash, isUncertified, verifyCertificate } from "../chain/header.js";
import type { CertifiedHeader, Header } from "../chain/schema.js";
import type { Source } from "../transport/endpoint.js";
import { fetchCommittee } from "../transport/routes.js";
import type { TrustState } from "../trust/state.js";
import { setBounded } from "../util/bounded-map.js";
import { yieldToEventLoop } from "../util/cancellation.js";
import { UnverifiableError } from "../util/errors.js";

const MAX_CACHED_CERTIFICATE_COUNT = 16_384;

/** An answer has another network ID than the genesis file. */
export class WrongNetworkError extends UnverifiableError {}

/** Loads committees and verifies certificates, each once, so that an attempt continues where a failed one has ended. */
export class CertificateVerifier {
  /** Counts the pairing checks that have passed. */
  verifiedCount = 0;
  readonly #verifiedKeys = new Map<string, true>();

  constructor(private readonly trust: TrustState) {}

  /** `hash` must come from a verified header. */
  async getCommittee(hash: string, source: Source): Promise<Committee> {
    let committee = this.trust.committees.get(hash);
    if (committee === undefined) {
      committee = new Committee(await fetchCommittee(source, hash));
      if (committee.hash !== hash) throw new UnverifiableError(`committee document has hash ${committee.hash}, expected ${hash}`);
      this.trust.committees.set(hash, committee);
    }
    return committee;
  }

  checkNetwork({ round, network_id }: Header): void {
    const { networkId } = this.trust.genesis;
    if (network_id !== networkId)
      throw new WrongNetworkError(`round ${round} has network_id ${network_id}, expected ${networkId}`);
  }

  /** Verifies that the committee that `header` names has made it final. A verified header must name that committee too. */
  async verifyFinal(header: CertifiedHeader, source: Source): Promise<void> {
    if (isUncertified(header)) throw new UnverifiableError(`round ${header.round} has only the certificate of a restart`);
    await this.verifyLink(header, source);
  }

  /** As `verifyFinal`, but also accepts the certificate of a restart, which proves a handover and no price. */
  async verifyLink(header: CertifiedHeader, source: Source): Promise<void> {
    this.checkNetwork(header);
    const key = header.hash + JSON.stringify(header.certificate);
    const committee = await this.getCommittee(header.committee_hash, source);
    if (!this.#verifiedKeys.has(key)) {
      // This keeps the synchronous part to one pairing check, in a task of its own.
      await preloadPublicKeys(committee.selectQuorumKeys(header.certificate.signers), source.signal);
      await yieldToEventLoop(source.signal);
    }
    // A concurrent read may have verified it during the awaits.
    const isNew = !this.#verifiedKeys.has(key);
    if (isNew) verifyCertificate(header, committee);
    checkHash(header);
    this.verifiedCount += Number(isNew);
    setBounded(this.#verifiedKeys, key, true, MAX_CACHED_CERTIFICATE_COUNT);
  }
}
