//! The demo's traffic: pH readings for grow beds. Each bed forwards them to its dosing controller,
//! which runs a pump.

use anyhow::Result;
use cellswarm_client::{CellName, ClientConfig, ClientError, Reply};
use cellswarm_load::{CounterMethods, LoadGenerator, MethodCall, SwarmTarget, Workload};
use serde::Deserialize;

pub const BED_COUNT: u64 = 60;
const NAME_PREFIX: &str = "row";

struct GrowBedMethods;

impl CounterMethods for GrowBedMethods {
    const TYPE_NAME: &'static str = "grow-bed";
    const READ_METHOD: &'static str = "get_status";

    fn build_create_call(&self, cell_number: u64) -> MethodCall {
        (
            "configure",
            format!(r#"{{"controller":"dosing-controller/{NAME_PREFIX}-{cell_number}"}}"#),
        )
    }

    fn build_write_call(&self, _cell_number: u64) -> MethodCall {
        ("record_ph", format!("{:.2}", rand::random_range(5.8..6.6)))
    }

    fn parse_counter(reply: &Reply) -> Result<u64, ClientError> {
        #[derive(Deserialize)]
        struct Readings {
            #[serde(alias = "count")]
            reading_count: u64,
        }
        // `configure` has no reply value, and the beds of a new cluster have no readings.
        Ok(reply.parse_json::<Option<Readings>>()?.map_or(0, |readings| readings.reading_count))
    }
}

/// Creates the beds, and returns the generator of their readings.
pub async fn create_beds(config: &ClientConfig) -> Result<LoadGenerator> {
    let workload = Workload {
        read_fraction: 0.1,
        duplicate_fraction: 0.05,
        seed: rand::random(),
        ..Workload::new(0..BED_COUNT)
    };
    let generator = LoadGenerator::start(&workload, || {
        SwarmTarget::new(config.clone(), &workload, NAME_PREFIX, GrowBedMethods)
    })?;
    generator.create_cells().await?;
    Ok(generator)
}

pub fn list_beds() -> Result<Vec<CellName>> {
    let build_name =
        |number| Ok(CellName::new(GrowBedMethods::TYPE_NAME, &format!("{NAME_PREFIX}-{number}"))?);
    (0..BED_COUNT).map(build_name).collect()
}
