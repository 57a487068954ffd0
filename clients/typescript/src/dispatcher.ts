// Sends a request through one node after another, until it is answered or its deadline passes.

import {
  CellswarmError,
  createError,
  type ErrorBody,
  isTransient,
  UnavailableError,
} from "./errors.js";
import type { Payload } from "./message.js";

const FIRST_ATTEMPT_TIMEOUT_MS = 900;
const MAX_ATTEMPT_TIMEOUT_MS = 30_000;
/** A node gets this long after its own deadline to deliver its error. */
const RESPONSE_MARGIN_MS = 100;
/** The upload of a longer body can itself outlast the first timeout. */
const MAX_SHORT_BODY_LENGTH = 64 << 10;
const FIRST_RETRY_DELAY_MS = 20;
const MAX_RETRY_DELAY_MS = 500;
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

export interface ApiRequest {
  method: string;
  path: string;
  /** In milliseconds of `performance.now`. */
  deadline: number;
  headers?: Record<string, string>;
  body?: Payload;
  /** Set by the dispatcher once an attempt may have taken effect. */
  hasUnknownOutcome?: boolean;
  /** Set by the dispatcher if the last response was the cell's record of the message ID. */
  hasStoredOutcome?: boolean;
}

/** Consumes a successful response. It runs within the attempt, so its failure is retried. */
type ResponseReader<T> = (response: Response, requestTime: number) => T | Promise<T>;

export function formatCellPath(cell: string, ...suffixes: string[]): string {
  const segments = [...cell.split("/"), ...suffixes];
  if (
    segments.length !== 2 + suffixes.length ||
    segments.some((segment) => /^\.{0,2}$/.test(segment))
  ) {
    throw new TypeError(
      `cell "${cell}" must have the form TYPE/NAME, and no type, name or method may be empty, "." or ".."`,
    );
  }
  return `/v1/cells/${segments.map(encodeURIComponent).join("/")}`;
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Returns NaN if the response has no time. */
export function getNodeTimeMs(response: Response): number {
  return Number(response.headers.get("Cell-Node-Time-Ms") ?? NaN);
}

function parseOrigin(text: string, allowPlainHttp: boolean): string {
  const { protocol, hostname, origin } = new URL(text);
  if (protocol !== "https:" && protocol !== "http:") {
    throw new TypeError(`URL "${text}" must start with https:// or http://`);
  }
  if (protocol === "http:" && !allowPlainHttp && !LOOPBACK_HOST.test(hostname)) {
    throw new TypeError(
      `URL "${text}" would send the token in clear text; use https or set allowPlainHttp`,
    );
  }
  return origin;
}

export class Dispatcher {
  readonly #origins: string[];
  readonly #token: string;
  #originIndex = 0;

  constructor(urls: string[], token: string, allowPlainHttp: boolean) {
    if (urls.length === 0) throw new TypeError("urls must name at least one node");
    this.#origins = urls.map((url) => parseOrigin(url, allowPlainHttp));
    this.#token = token;
  }

  /** Makes the next request start at another node than that of `url`. */
  avoidNode(url: string): void {
    if (this.#origins[this.#originIndex] === new URL(url).origin) {
      this.#originIndex = (this.#originIndex + 1) % this.#origins.length;
    }
  }

  /** Makes one attempt at the node of `url`, and returns NaN if it fails. */
  fetchNodeTimeMs(url: string, timeoutMs: number): Promise<number> {
    const request = { method: "GET", path: "/healthz", deadline: performance.now() + timeoutMs };
    return this.#sendAttempt(new URL(url).origin, request, timeoutMs, async (response) => {
      await response.arrayBuffer();
      return getNodeTimeMs(response);
    }).catch(() => NaN);
  }

  /** Returns the result of `readResponse`, or throws the last error. */
  async sendRequest<T>(request: ApiRequest, readResponse: ResponseReader<T>): Promise<T> {
    let startTime = performance.now();
    let untriedCount = this.#origins.length;
    const hasShortBody = (request.body?.length ?? 0) <= MAX_SHORT_BODY_LENGTH;
    let originIndex = this.#originIndex;
    for (
      let maxDelayMs = FIRST_RETRY_DELAY_MS;
      ;
      maxDelayMs = Math.min(2 * maxDelayMs, MAX_RETRY_DELAY_MS)
    ) {
      // The timeout grows with the elapsed time, so a slow request also completes.
      const now = performance.now();
      const timeoutMs = Math.min(
        Math.max(FIRST_ATTEMPT_TIMEOUT_MS, now - startTime),
        MAX_ATTEMPT_TIMEOUT_MS,
        request.deadline - now,
      );
      try {
        return await this.#sendAttempt(
          this.#origins[originIndex],
          request,
          Math.max(1, Math.round(timeoutMs)),
          readResponse,
        );
      } catch (error) {
        if (!isTransient(error)) throw error;
        request.hasUnknownOutcome ||= error instanceof UnavailableError;
        this.#originIndex = originIndex = (originIndex + 1) % this.#origins.length;
        // A node without an answer says nothing about how long the next one needs.
        const isUnanswered = error.cause !== undefined && performance.now() < request.deadline;
        if (--untriedCount > 0 && isUnanswered && hasShortBody) {
          startTime = performance.now();
          continue;
        }
        const delayMs = (error.details.retry_after_ms ?? 0) + Math.random() * maxDelayMs;
        if (performance.now() + delayMs >= request.deadline) throw error;
        await sleep(delayMs);
      }
    }
  }

  async #sendAttempt<T>(
    origin: string,
    request: ApiRequest,
    timeoutMs: number,
    readResponse: ResponseReader<T>,
  ): Promise<T> {
    const { method, path, body } = request;
    const headers = new Headers({
      ...request.headers,
      Authorization: `Bearer ${this.#token}`,
      "Cell-Timeout-Ms": String(timeoutMs),
    });
    const requestTime = performance.now();
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), timeoutMs + RESPONSE_MARGIN_MS);
    try {
      const response = await fetch(origin + path, {
        method,
        headers,
        body,
        signal: controller.signal,
      });
      request.hasStoredOutcome = response.headers.get("Cell-Duplicate") === "true";
      if (!response.ok) throw createError((await response.json()) as ErrorBody);
      return await readResponse(response, requestTime);
    } catch (cause) {
      if (cause instanceof CellswarmError) throw cause;
      request.hasStoredOutcome = false;
      const message = `no valid answer from ${origin}: ${String((cause as Error).cause ?? cause)}`;
      throw new UnavailableError({ error: "unavailable", message }, { cause });
    } finally {
      clearTimeout(timer);
    }
  }
}
