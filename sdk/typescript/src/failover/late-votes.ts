import type { Committee } from "../chain/committee.js";
import type { CertifiedHeader } from "../chain/schema.js";
import type { Source } from "../transport/endpoint.js";
import { fetchCertificate } from "../transport/routes.js";
import { runWithTimeout, type Signal, sleep } from "../util/cancellation.js";
import type { Reader } from "./reader.js";

const ENDPOINT_COUNT = 3;
const TIMEOUT_MS = 2000;
/** How long the other endpoints are awaited once one has added a signer. */
const GRACE_INTERVAL_MS = 200;

const countSigners = ({ certificate }: CertifiedHeader) =>
  BigInt(`0x0${certificate.signers}`).toString(2).replaceAll("0", "").length;

/** Returns a verified header with the valid certificate that has the most signers, because a contract pays for each non-signer. */
export async function addLateVotes<Header extends CertifiedHeader>(
  reader: Reader,
  header: Header,
  committee: Committee,
  maxWaitMs: number,
  callerSignal: Signal,
): Promise<Header> {
  let best = header;
  const isComplete = () => countSigners(best) === committee.members.length;
  if (isComplete() || header.format_version === 1) return header;

  const improveCertificate = async (source: Source) => {
    const candidate = { ...header, certificate: await fetchCertificate(source, header.round) };
    if (countSigners(candidate) <= countSigners(header)) throw new RangeError("the certificate adds no signer");
    await reader.verifier.certificates.verifyFinal(candidate, source);
    if (countSigners(candidate) > countSigners(best)) best = candidate;
  };
  await runWithTimeout(callerSignal, Math.min(TIMEOUT_MS, maxWaitMs), async (signal) => {
    const endpoints = reader.pool.listEndpoints().slice(0, ENDPOINT_COUNT);
    const attempts = endpoints.map((endpoint) => improveCertificate({ endpoint, signal }));
    await Promise.any(attempts);
    if (!isComplete()) await sleep(GRACE_INTERVAL_MS, signal, Promise.allSettled(attempts));
  }).catch(() => {
    // The held certificate is valid too, so only the caller's abort is an error.
    callerSignal?.throwIfAborted();
  });
  return best;
}
