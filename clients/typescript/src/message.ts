// Messages and the IDs that make their retries safe.

export type Payload = string | Uint8Array<ArrayBuffer>;

/** A cell applies each pair of `sender` and `sequence` at most once. */
export interface MessageId {
  sender: string;
  sequence: number | bigint;
  /** For a short-lived sender: a version of the cell seen before the first attempt. */
  since?: number;
  /** Declares that no sequence below `sequence - retryWindow` will be retried. */
  retryWindow?: number;
}

/** A call of `method` on `cell`, which has the form `TYPE/NAME`. */
export interface Message {
  cell: string;
  method: string;
  payload: Payload;
  id: MessageId;
  /** True if an earlier send may have taken effect. Set in an `OutcomeUnknownError`. */
  hasUnknownOutcome?: boolean;
}

export function formatIdHeaders({
  sender,
  sequence,
  since,
  retryWindow,
}: MessageId): Record<string, string> {
  return {
    "Cell-Sender": sender,
    "Cell-Sequence": String(sequence),
    ...(since !== undefined && { "Cell-Since": String(since) }),
    ...(retryWindow !== undefined && { "Cell-Retry-Window": String(retryWindow) }),
  };
}
