import { encodeOptions, formatBody, listOptions, type OptionName } from "./encoding.js";
import { Failover } from "./failover.js";
import type { ClusterWatchOptions } from "./options.js";
import { decodeEvent, type Event } from "./results.js";
import { Backoff, type Request, type Session } from "./session.js";

/** A healthy stream has an event in each progress interval, which is at most this long. */
const MAX_PROGRESS_MS = 10_000;

const CLUSTER_WATCH_NAMES = ["since", "cursor", "initialScan", "keysOnly", "maxDelayMs", "progressIntervalMs", "holdMs"] as const;

/** Continues across connections. selectorNames is empty for a watch of all tenants. */
export async function* watchEvents(
  session: Session,
  request: Request,
  options: ClusterWatchOptions,
  selectorNames: readonly OptionName[],
): AsyncGenerator<Event, void> {
  const permittedNames = [...CLUSTER_WATCH_NAMES, ...selectorNames];
  listOptions(options, [...permittedNames, "signal"]);
  const { signal, ...query } = options;
  const fields = encodeOptions(query, permittedNames);
  const backoff = new Backoff(session.timeoutMs);
  const failover = new Failover(session.ring);
  // A new stream repeats the events that followed its cursor. These sets keep them from being yielded twice.
  const sinceCursor = new Set<string>();
  const expectedRepeats = new Set<string>();
  for (;;) {
    for (const identity of sinceCursor) {
      expectedRepeats.add(identity);
    }
    const body = formatBody(fields);
    for await (const document of session.streamDocuments({ ...request, body }, backoff, failover, MAX_PROGRESS_MS, signal)) {
      const event = decodeEvent(document);
      session.observeTimestamp(event.timestamp);
      if (document.type === "resolved") {
        delete fields.since;
        delete fields.initial_scan;
        fields.cursor = event.cursor;
        sinceCursor.clear();
        backoff.restart(Number.POSITIVE_INFINITY);
      } else {
        const identity = [document.type, document.tenant_id, document.key, document.timestamp].join(" ");
        sinceCursor.add(identity);
        if (expectedRepeats.delete(identity)) {
          continue;
        }
      }
      yield event;
      if (selectorNames.length > 0 && document.type === "tenant_deleted") {
        return;
      }
    }
  }
}
