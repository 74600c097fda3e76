import { type Fields, formatBody } from "./encoding.js";
import { combineAttempts, DriftproofError, isRetryable } from "./errors.js";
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
  let pending = writes.map((fields, index) => ({ fields, index, mayBeApplied: false }));
  for (;;) {
    let response: Response<Document>;
    try {
      const body = formatBody({ writes: pending.map((write) => write.fields) });
      response = await session.sendAttempts({ ...request, body, isWrite: true, firstAttempt }, backoff, readDocument);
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
    pending = pending.filter((write, sentIndex) => {
      if (documents[sentIndex].code === undefined) {
        results[write.index] = BigInt(documents[sentIndex].timestamp);
        return false;
      }
      const failure = decodeError(documents[sentIndex]);
      write.mayBeApplied ||= response.followsUnknownOutcome || failure.code === "outcome_unknown";
      results[write.index] = combineAttempts(failure, write.mayBeApplied);
      return isRetryable(failure);
    });
    if (pending.length === 0 || !(await backoff.waitForRetry())) {
      return results;
    }
    const codes = new Set(documents.map((document: Document) => document.code));
    if (codes.has("outcome_unknown")) {
      firstAttempt.recordUnknownOutcome();
    }
    if (!codes.has("stale_attempt")) {
      session.leaveNode(response.node);
    } else if (!firstAttempt.renew(session.timestamp)) {
      return results;
    }
  }
}
