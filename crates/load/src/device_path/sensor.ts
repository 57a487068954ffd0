// The cell of the device path: it keeps statistics of its readings, and commands a relay.

interface Reading {
  /** 0 for a cell's only probe. */
  probe: number;
  temperature: number;
  timeMs: number;
  /** If set, the reading is also stored at this offset of the cell's one large value. */
  offset?: number;
}

/** Readings are uniform from 20 to 30, so one in 100 is above this. */
const MAX_TEMPERATURE = 29.9;

function getCounter(cell: Cell) {
  return { value: cell.state.get("statistics")?.count ?? 0 };
}

export const readOnly = ["get"];

export default {
  get: getCounter,

  /** Adds random state, so that the cell has a given size. */
  fill(cell: Cell, { key_count, value_bytes }: { key_count: number; value_bytes: number }) {
    const words = new Uint32Array(value_bytes / 4);
    let word = (Math.random() * 2 ** 32) | 1;
    for (let keyIndex = 0; keyIndex < key_count; keyIndex++) {
      for (let index = 0; index < words.length; index++) {
        word ^= word << 13;
        word ^= word >>> 17;
        words[index] = word ^= word << 5;
      }
      cell.state.writeRange(`${keyIndex}`, 0, new Uint8Array(words.buffer));
    }
    return getCounter(cell);
  },

  record(cell: Cell, { probe, temperature, timeMs, offset }: Reading) {
    const { count = 0, sum = 0, maximum = 0 } = cell.state.get("statistics") ?? {};
    cell.state.put("statistics", {
      count: count + 1,
      sum: Math.round((sum + temperature) * 100) / 100,
      maximum: Math.max(maximum, temperature),
    });
    if (offset !== undefined)
      cell.state.writeRange("0", offset, new Uint8Array(Float32Array.of(temperature).buffer));
    else if (probe > 0) cell.state.put(`probe-${probe}`, temperature);
    if (temperature > MAX_TEMPERATURE)
      cell.emit("relay", { on: true, count: count + 1, time_ms: timeMs }, { expiresInMs: 10_000 });
    return { value: count + 1 };
  },
};
