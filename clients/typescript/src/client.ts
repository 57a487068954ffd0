// Calls cells. Each message keeps one ID through all its attempts, so it takes effect once.

import { type ApiRequest, Dispatcher, formatCellPath } from "./dispatcher.js";
import {
  AlreadyAppliedError,
  CellswarmError,
  HandlerError,
  InvalidReplyError,
  isTransient,
  OutcomeUnknownError,
  SequenceError,
} from "./errors.js";
import { convertHistory, type History, type HistoryOptions } from "./history.js";
import { formatIdHeaders, type Message, type Payload } from "./message.js";
import type { QueryOptions, QueryPage, QueryResult } from "./query.js";
import { CellFence, PatternFence, type PatternSubscription, Subscription } from "./subscription.js";

const DEFAULT_TIMEOUT_MS = 5000;
const MAX_CACHED_VERSIONS = 100_000;
const QUERY_PAGE_LENGTH = 10_000;

export interface ClientOptions {
  /** The limit of one request with its retries. The default is 5000. */
  timeoutMs?: number;
  /** Allows http URLs of other hosts than loopback, which send the token in clear text. */
  allowPlainHttp?: boolean;
}

export interface Reply {
  body: Uint8Array;
  version: number;
  host: string;
  isDuplicate: boolean;
}

async function readReply(response: Response): Promise<Reply> {
  return {
    body: new Uint8Array(await response.arrayBuffer()),
    version: Number(response.headers.get("Cell-Version")),
    host: response.headers.get("Cell-Host") ?? "",
    isDuplicate: response.headers.get("Cell-Duplicate") === "true",
  };
}

/** `JSON.stringify` would send null instead. */
function rejectNonFiniteNumber(key: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new TypeError(`the payload has ${value} at key "${key}", which JSON cannot represent`);
  }
  return value;
}

/** True if `error` comes from the cell's record of the message ID, and so holds for every attempt. */
function isConclusive(error: CellswarmError): boolean {
  return (
    error.code === "sequence_reused" ||
    [AlreadyAppliedError, HandlerError].some((type) => error instanceof type)
  );
}

function encodeQuery(pattern: string, parameters: Record<string, string | undefined>): string {
  const [type, ...nameParts] = pattern.split("/");
  return encodeParameters({ type, name: nameParts.join("/"), ...parameters });
}

function encodeParameters(parameters: Record<string, string | undefined>): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined) query.set(name, value);
  }
  return query.toString();
}

/** A connection to a swarm through any of its nodes. Calls may run concurrently. */
export class Client {
  readonly #dispatcher: Dispatcher;
  readonly #timeoutMs: number;
  /** A sender has one message in flight, so a cell keeps one reply for it. */
  readonly #idleSenders: { sender: string; sequence: number }[] = [];
  readonly #versions = new Map<string, number>();

  constructor(urls: string | string[], token: string, options: ClientOptions = {}) {
    const urlList = typeof urls === "string" ? urls.split(",") : urls;
    this.#dispatcher = new Dispatcher(urlList, token, options.allowPlainHttp ?? false);
    this.#timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
  }

  /** Sends `payload` as JSON and returns the parsed reply, or null for an empty one. */
  async call<T = unknown>(cell: string, method: string, payload?: unknown): Promise<T> {
    const { body } = await this.callWithBytes(
      cell,
      method,
      payload === undefined ? "" : JSON.stringify(payload, rejectNonFiniteNumber),
    );
    try {
      return JSON.parse(new TextDecoder().decode(body) || "null") as T;
    } catch (cause) {
      const message = `the message succeeded, but its reply is not JSON: ${String(cause)}`;
      throw new InvalidReplyError({ error: "invalid_reply", message }, { cause });
    }
  }

  async callWithBytes(cell: string, method: string, payload: Payload): Promise<Reply> {
    const deadline = this.#createDeadline();
    const since =
      this.#versions.get(cell) ??
      (await this.getJson<{ version: number }>(formatCellPath(cell, "version"))).version;
    try {
      return await this.#sendNewMessage({ cell, method, payload }, since, deadline);
    } catch (error) {
      if (!(error instanceof SequenceError) || error.code !== "sequence_expired") throw error;
      // `since` was too old, and the message is known not to have taken effect.
      return this.#sendNewMessage({ cell, method, payload }, error.details.version ?? 0, deadline);
    }
  }

  /** Sends a message with the caller's own ID, or resends one whose outcome is unknown. */
  sendMessage(message: Message): Promise<Reply> {
    return this.#deliverMessage(message, this.#createDeadline(), false);
  }

  /**
   * Follows the events after the token `after`, or from now if it is omitted. With `current`, it
   * starts with the current values, and repeats them after a gap.
   */
  async subscribeToEvents(
    cell: string,
    after?: string,
    { current = false } = {},
  ): Promise<Subscription> {
    return Subscription.open(
      this.#dispatcher,
      formatCellPath(cell, "events") + (current ? "?current=true" : ""),
      new CellFence(after),
      this.#timeoutMs,
      current,
    );
  }

  /**
   * Follows all cells that match `pattern`, such as `doser/*`, from now or after a cursor. With
   * `current`, each cell's events follow its current values.
   */
  async subscribeToPattern(
    pattern: string,
    { event, after, current }: { event?: string; after?: string; current?: boolean } = {},
  ): Promise<PatternSubscription> {
    const path = `/v1/events?${encodeQuery(pattern, { event, current: current?.toString() })}`;
    return Subscription.open(this.#dispatcher, path, new PatternFence(after), this.#timeoutMs);
  }

  /** Reads the state `key` of all cells that match `pattern`. The timeout applies to each page. */
  async queryCells<T = unknown>(
    pattern: string,
    key: string,
    { field, where }: QueryOptions = {},
  ): Promise<QueryResult<T>> {
    const result: QueryResult<T> = { cells: [], unavailableCount: 0, isComplete: true };
    let after: string | undefined;
    do {
      const query = encodeQuery(pattern, {
        key,
        field,
        where,
        after,
        limit: String(QUERY_PAGE_LENGTH),
      });
      const page = await this.getJson<QueryPage<T>>(`/v1/state?${query}`);
      for (const { is_omitted: isOmitted = false, ...cell } of page.cells) {
        result.cells.push({ ...cell, isOmitted });
      }
      result.unavailableCount += page.unavailable_count;
      result.isComplete &&= page.is_complete;
      after = page.next ?? undefined;
    } while (after !== undefined);
    result.cells.sort((left, right) => (left.cell < right.cell ? -1 : 1));
    return result;
  }

  /** Returns the names of the series that `cell` has recorded. */
  async listSeries(cell: string): Promise<string[]> {
    return (await this.getJson<{ series: string[] }>(formatCellPath(cell, "history"))).series;
  }

  async readHistory(cell: string, series: string, options: HistoryOptions = {}): Promise<History> {
    const path = formatCellPath(cell, "history", series);
    return convertHistory(await this.getJson(`${path}?${encodeParameters({ ...options })}`));
  }

  /** Deploys a WebAssembly module or JavaScript or TypeScript source. */
  deployType<T = unknown>(typeName: string, module: Payload): Promise<T> {
    return this.#requestJson("PUT", `/v1/types/${encodeURIComponent(typeName)}`, module);
  }

  async inspectCell<T = unknown>(cell: string): Promise<T> {
    return this.getJson(formatCellPath(cell));
  }

  /** Returns the MQTT clients of all pages of `/v1/clients`. */
  async listClients<T = unknown>({
    offline = false,
    search,
  }: { offline?: boolean; search?: string } = {}): Promise<{ clients: T[]; isComplete: boolean }> {
    const parameters = { offline: String(offline), search };
    const [clients, isComplete] = await this.#readPages<T>("/v1/clients", "clients", parameters);
    return { clients, isComplete };
  }

  /** Deletes an MQTT client and its session. A connected one needs `force`. */
  deleteClient<T = unknown>(clientId: string, { force = false } = {}): Promise<T> {
    const path = `/v1/clients/${encodeURIComponent(clientId)}?force=${String(force)}`;
    return this.#requestJson("DELETE", path);
  }

  /** Makes `cell` discard the sequences of `sender`, once. */
  async resetSender<T = unknown>(cell: string, sender: string): Promise<T> {
    const { version } = await this.getJson<{ version: number }>(formatCellPath(cell, "version"));
    return this.#requestJson("DELETE", formatCellPath(cell, "senders", sender), undefined, {
      "Cell-Sender": crypto.randomUUID(),
      "Cell-Sequence": "0",
      "Cell-Since": String(version),
    });
  }

  /** Returns the entries of all pages of `/v1/audit`, the newest first. */
  async listAuditEntries<T = unknown>(
    filters: { since?: string; caller?: string; search?: string; cause?: string } = {},
  ): Promise<{ entries: T[]; isComplete: boolean }> {
    const parameters = { ...filters, limit: "1000" };
    const [entries, isComplete] = await this.#readPages<T>("/v1/audit", "entries", parameters);
    return { entries, isComplete };
  }

  async #readPages<T>(
    path: string,
    field: "clients" | "entries",
    parameters: Record<string, string | undefined>,
  ): Promise<[rows: T[], isComplete: boolean]> {
    type Page = Record<typeof field, T[]> & { is_complete: boolean; next: string | null };
    const query = new URLSearchParams();
    for (const [name, value] of Object.entries(parameters)) {
      if (value !== undefined) query.set(name, value);
    }
    let [rows, isComplete]: [T[], boolean] = [[], true];
    for (;;) {
      const page = await this.getJson<Page>(`${path}?${query.toString()}`);
      [rows, isComplete] = [rows.concat(page[field]), isComplete && page.is_complete];
      if (page.next === null) return [rows, isComplete];
      query.set("after", page.next);
    }
  }

  /** Reads any route of the HTTP API, such as `/v1/members`. */
  async getJson<T = unknown>(path: string): Promise<T> {
    if (!path.startsWith("/")) throw new TypeError(`path "${path}" must start with "/"`);
    return this.#requestJson("GET", path);
  }

  async #requestJson<T>(
    method: string,
    path: string,
    body?: Payload,
    headers?: Record<string, string>,
  ): Promise<T> {
    const request: ApiRequest = { method, path, body, headers, deadline: this.#createDeadline() };
    try {
      return await this.#dispatcher.sendRequest(
        request,
        (response) => response.json() as Promise<T>,
      );
    } catch (error) {
      const isUnknown = method !== "GET" && request.hasUnknownOutcome;
      if (isUnknown && error instanceof CellswarmError)
        throw new OutcomeUnknownError(error, undefined);
      throw error;
    }
  }

  #createDeadline(): number {
    return performance.now() + this.#timeoutMs;
  }

  async #sendNewMessage(
    content: Omit<Message, "id">,
    since: number,
    deadline: number,
  ): Promise<Reply> {
    const { sender, sequence } = this.#idleSenders.pop() ?? {
      sender: crypto.randomUUID(),
      sequence: 0,
    };
    let isSettled = true;
    try {
      return await this.#deliverMessage(
        { ...content, id: { sender, sequence, since, retryWindow: 0 } },
        deadline,
        true,
      );
    } catch (error) {
      isSettled = !(error instanceof OutcomeUnknownError);
      throw error;
    } finally {
      // After an unknown outcome the sender stays unused, so that a resend is possible.
      if (isSettled) this.#idleSenders.push({ sender, sequence: sequence + 1 });
    }
  }

  /** `isNew` means that no process has sent the ID of `message` before. */
  async #deliverMessage(message: Message, deadline: number, isNew: boolean): Promise<Reply> {
    const { cell, method, payload, id } = message;
    const request: ApiRequest = {
      method: "POST",
      path: formatCellPath(cell, method),
      deadline,
      headers: formatIdHeaders(id),
      body: payload,
      hasUnknownOutcome: message.hasUnknownOutcome,
    };
    try {
      const reply = await this.#dispatcher.sendRequest(request, readReply);
      this.#cacheVersion(cell, reply.version);
      // In a failover, a node's own retransmission makes a first attempt return a stored reply.
      return isNew && !request.hasUnknownOutcome ? { ...reply, isDuplicate: false } : reply;
    } catch (error) {
      if (!(error instanceof CellswarmError)) throw error;
      if (error.details.version !== undefined) this.#cacheVersion(cell, error.details.version);
      const mayHaveEffect = request.hasUnknownOutcome || (!isNew && isTransient(error));
      throw mayHaveEffect && !isConclusive(error) && !request.hasStoredOutcome
        ? new OutcomeUnknownError(error, { ...message, hasUnknownOutcome: true })
        : error;
    }
  }

  #cacheVersion(cell: string, version: number): void {
    if (this.#versions.size >= MAX_CACHED_VERSIONS) this.#versions.clear();
    this.#versions.set(cell, version);
  }
}
