// A cell type whose `start` fails while it is locked.

export const readOnly = ["list"];

export default {
  setLock(cell, isLocked) {
    cell.state.put("isLocked", isLocked);
  },
  start(cell, payload) {
    if (cell.state.get("isLocked")) throw new Error("the valve is locked");
    cell.state.put("starts", [...this.list(cell), payload]);
  },
  list(cell) {
    return cell.state.get("starts") ?? [];
  },
};
