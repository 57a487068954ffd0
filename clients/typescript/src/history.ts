// The samples that a cell has recorded.

export interface HistoryOptions {
  /** A duration before the present, such as `1h`, or an RFC 3339 time. */
  since?: string;
  until?: string;
  /** A duration such as `15m`. The default is the finest that is stored. */
  interval?: string;
}

/** The summary of the samples of one interval. */
export interface HistorySample {
  /** The start of the interval, in Unix milliseconds. */
  timeMs: number;
  minimum: number;
  mean: number;
  maximum: number;
  count: number;
  /** False if `timeMs` may be wrong. */
  isTimeVerified: boolean;
}

export interface History {
  intervalMs: number;
  /** The oldest first. An interval without a sample is omitted. */
  samples: HistorySample[];
}

/** The body of `GET /v1/cells/{type}/{name}/history/{series}`. */
export interface HistoryBody {
  interval_ms: number;
  samples: (Omit<HistorySample, "timeMs" | "isTimeVerified"> & {
    time_ms: number;
    is_time_verified: boolean;
  })[];
}

export function convertHistory({ interval_ms: intervalMs, samples }: HistoryBody): History {
  return {
    intervalMs,
    samples: samples.map(({ time_ms: timeMs, is_time_verified: isTimeVerified, ...values }) => ({
      timeMs,
      ...values,
      isTimeVerified,
    })),
  };
}
