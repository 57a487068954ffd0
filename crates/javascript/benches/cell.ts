// The TypeScript equivalents of the `kv` and `blob` methods that engines.rs measures, and two sensors.

interface Report {
  device: { name: string; battery?: number };
  sample: { kind: "ec" | "ph"; value: number };
}

export default {
  add({ state }: Cell, { key, amount }: { key: string; amount: number }) {
    const value = (state.get<number>(key) ?? 0) + amount;
    state.put(key, value);
    return { value };
  },
  record({ state }: Cell, reading: { probe: number; temperature: number; timeMs: number }) {
    const { count = 0, sum = 0, maximum = 0 } = state.get("statistics") ?? {};
    state.put("statistics", {
      count: count + 1,
      sum: Math.round((sum + reading.temperature) * 100) / 100,
      maximum: Math.max(maximum, reading.temperature),
    });
    state.put(`probe-${reading.probe}`, reading.temperature);
    return { value: count + 1 };
  },
  smooth(cell: Cell, { device, sample }: Report) {
    const previous = cell.state.get<{ count: number; values: number[] }>(sample.kind);
    const values = [...(previous?.values ?? []), sample.value].slice(-8);
    const mean = values.reduce((sum, value) => sum + value, 0) / values.length;
    const count = (previous?.count ?? 0) + 1;
    cell.state.put(sample.kind, { count, values, source: device.name, timeMs: Date.now() });
    cell.emit("mean", { kind: sample.kind, mean: Number(mean.toFixed(2)) }, { expiresInMs: 5000 });
    return { value: count };
  },
  put({ state }: Cell, { key, value }: { key: string; value: unknown }) {
    state.put(key, value);
    return { value };
  },
  get: ({ state }: Cell, { key }: { key: string }) => ({ value: state.get<unknown>(key) ?? null }),
  fill({ state }: Cell, request: { value_bytes: number }) {
    state.writeRange("blob", 0, new Uint8Array(request.value_bytes));
  },
  edit(cell: Cell, { offset, length }: { offset: number; length: number }) {
    const data = new Uint8Array(length).map(() => Math.random() * 256);
    cell.state.writeRange("blob", offset, data);
    return this.add(cell, { key: "counter", amount: 1 });
  },
};
