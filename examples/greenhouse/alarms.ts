// The active alarms of the site. Other cells report to `alarms/site`. A cell's state is limited, so
// a long list continues in the cells `alarms/2`, `alarms/3` and so on, which are its pages.

import { setAlarm } from "./lib/alarm";

/** The limit on a page's values. With their keys, they stay well within a cell's 256 KiB. */
const MAX_PAGE_BYTES = 120_000;

interface Report {
  source: string;
  kind: string;
  /** `null` clears the alarm. */
  message: string | null;
}

/** Stores `report` on this page or a later one, and removes its previous version from all of them. */
function storeReport(cell: Cell, report: Report) {
  const key = `${report.source}/${report.kind}`;
  let byteCount = (cell.state.get<number>("byteCount") ?? 0) - (cell.state.getLength(key) ?? 0);
  // The alarm that names a later page must be on the first one.
  const hasRoom = byteCount < MAX_PAGE_BYTES || report.source.startsWith("alarms/");
  if (report.message !== null && hasRoom) cell.state.put(key, { ...report, since: new Date() });
  else cell.state.delete(key);
  byteCount += cell.state.getLength(key) ?? 0;
  cell.state.put("byteCount", byteCount);

  const pageNumber = Number(cell.instanceName) || 1;
  const message = hasRoom ? null : report.message;
  if (message !== null) cell.state.put("hasNextPage", true);
  if (cell.state.get("hasNextPage")) {
    cell.send(`alarms/${pageNumber + 1}`, "storeReport", { ...report, message });
  }
  if (pageNumber > 1) setAlarm(cell, "page", byteCount > 0 ? "this cell lists more alarms" : null);
}

export const readOnly = ["list"];

export default {
  storeReport,
  report(cell: Cell, report: Report) {
    storeReport(cell, report);
    cell.emit("alarm", report, { retain: false });
  },
  list: (cell: Cell) => cell.state.scan().flatMap(([, value]) => (value?.source ? [value] : [])),
};
