// A cell type that emits the events that it is told to, at once or from a timer.

const IS_BROKEN = false;

function emitEvents(cell, events) {
  for (const [name, payload, options] of events) cell.emit(name, payload, options);
  if (IS_BROKEN) throw new Error("this version fails every run");
}

export default {
  emit(cell, { events, timer }) {
    if (events.some(([name]) => name === "pump")) cell.cancelTimer("stop");
    if (timer) cell.setTimer("stop", { ...timer, retry: "always" });
    emitEvents(cell, events);
  },
  stop: emitEvents,
};
