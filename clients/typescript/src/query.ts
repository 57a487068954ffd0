// The parameters and result of a query across cells.

export interface QueryOptions {
  /** A JSON Pointer into the key's value, such as `/ph`. */
  field?: string;
  /** An operator and a JSON scalar, such as `> 6.5`. */
  where?: string;
}

export interface QueriedCell<T = unknown> {
  cell: string;
  value: T | null;
  version: number;
  /** True if `value` is null because it has over 4 KiB, or is not UTF-8. */
  isOmitted: boolean;
}

export interface QueryResult<T = unknown> {
  /** In order of name. */
  cells: QueriedCell<T>[];
  /** The number of cells that did not answer, and so may or may not match. */
  unavailableCount: number;
  /** False if a matching cell may be missing from `cells`. */
  isComplete: boolean;
}

/** The body of `GET /v1/state`. */
export interface QueryPage<T> {
  cells: { cell: string; value: T | null; version: number; is_omitted?: boolean }[];
  unavailable_count: number;
  is_complete: boolean;
  next: string | null;
}
