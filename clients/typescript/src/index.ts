export { Client, type ClientOptions, type Reply } from "./client.js";
export {
  AlreadyAppliedError,
  AuthorizationError,
  CellswarmError,
  type ErrorBody,
  HandlerError,
  InvalidReplyError,
  NotFoundError,
  OutcomeUnknownError,
  OverloadedError,
  ReplyExpiredError,
  SequenceError,
  UnavailableError,
} from "./errors.js";
export type { History, HistoryOptions, HistorySample } from "./history.js";
export type { Message, MessageId, Payload } from "./message.js";
export type { QueriedCell, QueryOptions, QueryResult } from "./query.js";
export type {
  CellEvent,
  Gap,
  PatternSubscription,
  Subscription,
  UnavailableCell,
} from "./subscription.js";
