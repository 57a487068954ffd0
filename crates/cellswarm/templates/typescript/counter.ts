function getTotal(cell: Cell): number {
  return cell.state.get<number>("total") ?? 0;
}

export const readOnly = ["getTotal"];

export default {
  add(cell: Cell, { amount }: { amount: number }) {
    if (!Number.isInteger(amount)) throw new Error(`amount must be an integer, got ${amount}`);
    const total = getTotal(cell) + amount;
    cell.state.put("total", total);
    // Subscribers receive the fallback if the cell is deleted.
    cell.emit("changed", total, { fallback: 0 });
    return total;
  },
  getTotal,
};
