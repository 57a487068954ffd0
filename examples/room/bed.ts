// A bed. It keeps its pH history, asks its doser for acid, and pages when the pH is far off or stops coming.

const MAX_PH = 6.5;
const ALARM_PH = 7.5;
const DOSE_MILLILITERS = 5;
/** The acid needs this long to mix in. */
const DOSE_INTERVAL_MS = 10_000;
const SILENCE_TIMEOUT_MS = 120_000;

function sendPage(cell: Cell, summary: string) {
  cell.send("$sink/pager", "post", { source: cell.name, summary });
}

export const privateMethods = ["reportSilence"];

export default {
  record(cell: Cell, ph: number) {
    if (ph < 0 || ph > 14) throw new RangeError(`pH ${ph} is impossible`);
    const { receivedAt } = cell.message;
    const previousPh = cell.state.get<{ ph: number }>("reading")?.ph ?? 0;
    cell.state.put("reading", { ph, receivedAt });
    cell.recordSample("ph", ph);
    cell.emit("reading", { ph });
    cell.setTimer("reportSilence", { delayMs: SILENCE_TIMEOUT_MS, retry: "always" });
    if (ph > ALARM_PH && previousPh <= ALARM_PH) sendPage(cell, `pH ${ph}`);
    if (ph > MAX_PH && receivedAt >= (cell.state.get<number>("nextDoseTime") ?? 0)) {
      cell.state.put("nextDoseTime", receivedAt + DOSE_INTERVAL_MS);
      const request = { milliliters: DOSE_MILLILITERS };
      cell.send(`doser/${cell.instanceName}`, "dose", request, { expiresInMs: DOSE_INTERVAL_MS });
    }
  },
  reportSilence(cell: Cell) {
    sendPage(cell, "the pH sensor has stopped reporting");
  },
};
