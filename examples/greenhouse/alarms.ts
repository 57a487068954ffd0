// The active alarms of the site. Other cells report to the one cell `alarms/site`.

interface Report {
  source: string;
  kind: string;
  /** `null` clears the alarm. */
  message: string | null;
}

export const readOnly = ["list"];

export default {
  report(cell: Cell, report: Report) {
    const key = `${report.source}/${report.kind}`;
    if (report.message === null) cell.state.delete(key);
    else cell.state.put(key, { ...report, since: new Date() });
    cell.emit("alarm", report, { retain: false });
  },
  list: (cell: Cell) => cell.state.scan().map(([, alarm]) => alarm),
};
