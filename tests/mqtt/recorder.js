// A cell type that records the payloads that it receives, and emits the events that it is told to.

export const readOnly = ["list"];
export const textPayload = ["recordText"];

export default {
  record(cell, payload) {
    cell.state.put("records", [...(cell.state.get("records") ?? []), payload]);
  },
  recordText(cell, text) {
    this.record(cell, text);
  },
  echo(cell, payload) {
    this.record(cell, payload);
    cell.emit("echo", payload, { retain: false });
  },
  list(cell) {
    return cell.state.get("records") ?? [];
  },
  emit(cell, events) {
    for (const [name, payload, options] of events) cell.emit(name, payload, options);
  },
  closeWithFailingTimer(cell, delayMs) {
    cell.emit("close", "OFF");
    cell.setTimer("check", { delayMs, method: "fail" });
  },
  cancelTimer(cell) {
    cell.cancelTimer("check");
  },
  fail() {
    throw new Error("the handler refuses every payload");
  },
};
