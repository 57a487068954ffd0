// A cell type that records the payloads that it receives, and emits the events that it is told to.

export const readOnly = ["list"];

export default {
  record(cell, payload) {
    cell.state.put("records", [...(cell.state.get("records") ?? []), payload]);
  },
  list(cell) {
    return cell.state.get("records") ?? [];
  },
  emit(cell, events) {
    for (const [name, payload] of events) cell.emit(name, payload);
  },
  fail() {
    throw new Error("the handler refuses every payload");
  },
};
