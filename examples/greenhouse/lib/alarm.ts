/** Raises the alarm `kind` of this cell on the site's list, or clears it if `message` is null. */
export function setAlarm(cell: Cell, kind: string, message: string | null) {
  if ((cell.state.get(`alarm/${kind}`) ?? null) === message) return;
  cell.state.put(`alarm/${kind}`, message);
  cell.send("alarms/site", "report", { source: cell.name, kind, message });
}
