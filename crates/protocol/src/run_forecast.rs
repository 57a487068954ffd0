//! Tells the engine which runs the next ready cells will probably start, so that it can execute them
//! in one batch. Hosts still run their requests one by one. See journal/run-batching.md.

use cellswarm_types::{Invocation, Request, RunCost};

use crate::context::Context;
use crate::inbound_request::get_request_cost;
use crate::replica_table::{MAX_PREFETCHED_CELLS, PrefetchDepth, ReplicaTable};

/// A forecast takes no further cell once it has this many requests.
const TARGET_REQUEST_COUNT: usize = 48;
/// Bounds the payloads of a forecast. A small request costs 1.
const MAX_COST: usize = 256;

pub(crate) struct RunForecast {
    pub invocations: Vec<Invocation>,
    cost: usize,
}

impl RunForecast {
    pub fn try_charge_request(&mut self, request: &Request) -> bool {
        self.cost += get_request_cost(request) as usize;
        self.cost <= MAX_COST
    }
}

/// Returns the number of ready cells that the forecast covers.
pub(crate) fn prepare_ready_cells(context: &mut Context, replicas: &mut ReplicaTable) -> usize {
    let scheduler = &context.node.scheduler;
    let target_count = TARGET_REQUEST_COUNT
        .min(scheduler.count_remaining_runs(context.node.statistics.count_messages()));
    let (mut busy_cells, mut cell_count, mut request_count) = (Vec::new(), 0, 0);
    for cell in scheduler.iter_ready_cells() {
        if request_count >= target_count || cell_count == MAX_PREFETCHED_CELLS && request_count == 0
        {
            break;
        }
        let queued_count = replicas.get(cell).map_or(0, |replica| replica.count_queued_requests());
        busy_cells.extend((queued_count > 0).then_some(cell));
        request_count += queued_count.min(scheduler.get_step_limit(RunCost::Batchable));
        cell_count += 1;
    }
    replicas.prefetch_cells(scheduler.iter_ready_cells().take(cell_count), PrefetchDepth::Poll);
    if request_count > 1 {
        let mut forecast = RunForecast { invocations: Vec::with_capacity(request_count), cost: 0 };
        busy_cells
            .into_iter()
            .for_each(|cell| replicas.forecast_runs(context, cell, &mut forecast));
        for invocation in &mut forecast.invocations {
            invocation.random_seed = context.draw_random();
        }
        context.environment.prepare_runs(forecast.invocations);
    }
    cell_count
}
