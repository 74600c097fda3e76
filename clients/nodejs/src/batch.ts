import { type Fields, formatBody } from "./encoding.js";
import { combineAttempts, DriftproofError, isRetryable } from "./errors.js";
import { Failover } from "./failover.js";
import { readDocument } from "./responses.js";
import { type Document, decodeError } from "./results.js";
import type { Backoff, Request, Response, Session } from "./session.js";

/**
 * Repeats only the unfinished writes, each of which has an idempotency key.
 * A node refuses all that follow an unfinished write of their key, so the order is kept.
 */
export async function sendBatch(
  session: Session,
  request: Request,
  writes: Fields[],
  backoff: Backoff,
): Promise<(bigint | DriftproofError)[]> {
  const results: (bigint | DriftproofError)[] = [];
  const firstAttempt = session.makeFirstAttempt();
  const failover = new Failover(session.ring);
  let pending = writes.map((fields, index) => ({ fields, index, mayBeApplied: false }));
  for (;;) {
    let response: Response<Document>;
    try {
      const body = formatBody({ writes: pending.map((write) => write.fields) });
      response = await session.sendAttempts({ ...request, body, isWrite: true, firstAttempt }, backoff, readDocument, failover);
    } catch (error) {
      if (!(error instanceof DriftproofError) || results.length === 0) {
        throw error;
      }
      for (const write of pending) {
        results[write.index] = combineAttempts(error, write.mayBeApplied);
      }
      return results;
    }
    const documents = response.content.results;
    const codes = new Set(documents.map((document: Document) => document.code));
    // A node authorizes each write, so a token can be revoked in the middle of a batch.
    const hasNewToken = codes.has("unauthenticated") && session.reloadToken(response.token);
    let isOverloaded = true;
    pending = pending.filter((write, sentIndex) => {
      if (documents[sentIndex].code === undefined) {
        results[write.index] = BigInt(documents[sentIndex].timestamp);
        return false;
      }
      const failure = decodeError(documents[sentIndex]);
      write.mayBeApplied ||= response.followsUnknownOutcome || failure.code === "outcome_unknown";
      results[write.index] = combineAttempts(failure, write.mayBeApplied);
      isOverloaded &&= failure.code === "overloaded" || !isRetryable(failure);
      return isRetryable(failure) || (hasNewToken && failure.code === "unauthenticated");
    });
    if (pending.length === 0) {
      failover.recordAnswer();
      return results;
    }
    if (!(await backoff.waitForRetry())) {
      failover.recordTimeout(isOverloaded);
      return results;
    }
    if (codes.has("outcome_unknown")) {
      firstAttempt.recordUnknownOutcome();
    }
    if (codes.has("stale_attempt")) {
      if (!firstAttempt.renew(session.timestamp)) {
        return results;
      }
    } else if (!hasNewToken) {
      failover.advanceNode(isOverloaded);
    }
  }
}
