// A cell type that records the lateness of its timer, and sends bursts of messages to `kv` cells.

export const readOnly = ["get"];

export default {
  start(cell, periodMs) {
    cell.state.put("schedule", { startMs: Date.now(), periodMs });
    cell.setTimer("tick", { periodMs });
  },
  stop(cell) {
    cell.cancelTimer("tick");
  },
  tick(cell) {
    const { startMs, periodMs } = cell.state.get("schedule");
    const latenessMs = this.get(cell);
    const dueMs = startMs + (latenessMs.length + 1) * periodMs;
    cell.state.put("latenessMs", [...latenessMs, Date.now() - dueMs]);
  },
  get: (cell) => cell.state.get("latenessMs") ?? [],
  sendBurst(cell, { destination, sendCount }) {
    for (let index = 0; index < sendCount; index++) {
      cell.send(destination, "add", { key: "count", amount: 1 });
    }
  },
};
