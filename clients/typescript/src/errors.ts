// The errors of the API, as classes.

import type { Message } from "./message.js";

/** The JSON body of an error response. */
export interface ErrorBody {
  error: string;
  message: string;
  highest_sequence?: number;
  version?: number;
  retry_after_ms?: number;
}

export class CellswarmError extends Error {
  /** The API's error code. */
  readonly code: string;

  constructor(
    readonly details: ErrorBody,
    options?: ErrorOptions,
  ) {
    super(`${details.error}: ${details.message}`, options);
    this.name = new.target.name;
    this.code = details.error;
  }
}

/** The token is invalid, or its scope does not cover the request. */
export class AuthorizationError extends CellswarmError {}
/** The type, method or cell does not exist. */
export class NotFoundError extends CellswarmError {}
/** The handler failed or exceeded a limit. The cell's state is unchanged. */
export class HandlerError extends CellswarmError {}
/** The cell refused the message ID. After `sequence_expired`, an earlier send may have run. */
export class SequenceError extends CellswarmError {}
/** The cell handled the message once. Its reply, or its handler error, is no longer stored. */
export class AlreadyAppliedError extends CellswarmError {}
/** The call took effect, and the cell did not give its deferred reply in time. */
export class ReplyExpiredError extends AlreadyAppliedError {}
/** The message succeeded, but its reply is not JSON. */
export class InvalidReplyError extends CellswarmError {}
/** Every attempt was refused for lack of capacity. */
export class OverloadedError extends CellswarmError {}
/** No node produced an answer before the timeout. */
export class UnavailableError extends CellswarmError {}

/**
 * The message may have taken effect. Pass `pendingMessage` to `Client.sendMessage` to find out.
 * After `Client.deployType`, it is undefined.
 */
export class OutcomeUnknownError<Pending = Message> extends UnavailableError {
  constructor(
    cause: CellswarmError,
    readonly pendingMessage: Pending,
  ) {
    super(cause.details, { cause });
  }
}

const CLASS_BY_CODE: Partial<Record<string, typeof CellswarmError>> = {
  unauthorized: AuthorizationError,
  forbidden: AuthorizationError,
  unknown_type: NotFoundError,
  unknown_method: NotFoundError,
  unknown_cell: NotFoundError,
  not_found: NotFoundError,
  handler_error: HandlerError,
  handler_trapped: HandlerError,
  state_too_large: HandlerError,
  outbox_full: HandlerError,
  sequence_reused: SequenceError,
  sequence_expired: SequenceError,
  too_many_senders: SequenceError,
  already_applied: AlreadyAppliedError,
  reply_expired: ReplyExpiredError,
  overloaded: OverloadedError,
  unavailable: UnavailableError,
};

export function createError(body: ErrorBody): CellswarmError {
  return new (CLASS_BY_CODE[body.error] ?? CellswarmError)(body);
}

export function isTransient(error: unknown): error is OverloadedError | UnavailableError {
  return error instanceof OverloadedError || error instanceof UnavailableError;
}
