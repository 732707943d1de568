import type { Endpoint } from "./endpoint.js";
import type { TrustedHeader } from "./schema.js";

const MAX_CHECK_COUNT = 1024;

interface PostponedCheck {
  trusted: TrustedHeader;
  answeredBy: Set<Endpoint>;
}

/**
 * The verified headers that the client has left behind without a successful branch check. Each endpoint answers for each
 * header once, because any of them may be the next to extend the other branch, and the answer of one says nothing about the others.
 */
export class PostponedChecks {
  /** In order of insertion. */
  readonly #checks: PostponedCheck[] = [];

  /** Evicts only a check that has an answer, so that later failures cannot displace the one that exposes a fork. */
  addHeader(trusted: TrustedHeader): void {
    if (this.#checks.some((check) => check.trusted.height === trusted.height)) return;

    if (this.#checks.length === MAX_CHECK_COUNT) {
      const index = this.#checks.findIndex((check) => check.answeredBy.size > 0);
      if (index < 0) return;
      this.#checks.splice(index, 1);
    }
    this.#checks.push({ trusted, answeredBy: new Set() });
  }

  /** Returns the oldest check that `endpoint` has not answered. */
  findUnanswered(endpoint: Endpoint): PostponedCheck | undefined {
    return this.#checks.find((check) => !check.answeredBy.has(endpoint));
  }
}
