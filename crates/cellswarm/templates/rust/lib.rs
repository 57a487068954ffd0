use cellswarm_sdk::{Cell, EventOptions, NoPayload, Result, ensure, export_cell};
use serde::Deserialize;

#[derive(Deserialize)]
struct AddRequest {
    amount: i32,
}

fn add(cell: &mut Cell, AddRequest { amount }: AddRequest) -> Result<i64> {
    let total = get_total(cell, NoPayload)? + i64::from(amount);
    ensure!(total >= 0, "the total would be {total}, below zero");
    cell.put("total", &total);
    // Subscribers receive the fallback 0 if the cell is deleted.
    cell.emit_with_fallback("changed", &total, &0, EventOptions::default());
    Ok(total)
}

fn get_total(cell: &Cell, _: NoPayload) -> Result<i64> {
    Ok(cell.get("total")?.unwrap_or(0))
}

export_cell! { methods: [add], read_only: [get_total] }

#[cfg(test)]
mod tests {
    use cellswarm_sdk::{json, testing::TestCell};

    #[test]
    fn total_stays_non_negative() {
        let mut cell = TestCell::new(super::CELL_TYPE, "TYPE_NAME/a");
        assert_eq!(cell.call("add", &json!({"amount": 2})), Ok(json!(2)));
        assert!(cell.call("add", &json!({"amount": -3})).is_err());
        assert_eq!(cell.take_events(), [("changed".into(), json!(2))]);
    }
}
