use std::time::Duration;

use cellswarm_sdk::testing::{ErrorCode, TestCell};
use cellswarm_sdk::{Cell, Result, export_cell};

fn record_ratio(cell: &mut Cell, (dividend, divisor): (f64, f64)) -> Result {
    cell.record_sample("ratio", dividend / divisor);
    Ok(())
}

export_cell! { methods: [record_ratio] }

#[test]
fn records_only_finite_samples() {
    let mut cell = TestCell::new(CELL_TYPE, "bed/a");
    for dividend in [1, 2, 6] {
        cell.call("record_ratio", &(dividend, 1)).unwrap();
        cell.advance_time(Duration::from_secs(5)).unwrap();
    }
    assert_eq!(cell.call("record_ratio", &(1, 0)).unwrap_err().code, ErrorCode::HandlerError);
    let history = cell.get_history("ratio", Duration::from_secs(3600));
    let means = Vec::from_iter(history.iter().map(|(time_ms, bucket)| (*time_ms, bucket.mean)));
    assert_eq!(means, [(0, 1.5), (10_000, 6.0)]);
}
