//! Predicts the order in which a host will start its requests.

use std::collections::{BTreeMap, VecDeque};

use cellswarm_types::RunCost;

use super::Host;
use crate::cell::ForecastIds;
use crate::context::Context;
use crate::inbound_request::InboundRequest;
use crate::record::ReplicaRecord;
use crate::run_forecast::RunForecast;

impl Host {
    /// Adds the runs that the next poll will probably start to `forecast`.
    pub fn forecast_runs(
        &mut self,
        context: &mut Context,
        record: &mut ReplicaRecord,
        queue: &VecDeque<InboundRequest>,
        forecast: &mut RunForecast,
    ) {
        let cost = context.environment.get_run_cost(&record.header().name);
        if cost != RunCost::Batchable
            || !self.can_start_requests(context, record)
            || self.get_batch_end(context, record, queue).is_some()
        {
            return;
        }
        let step_limit = self.get_step_limit(context);
        let reorder_buffer = std::mem::take(&mut self.reorder_buffer);
        self.transact(context, record, |transaction| {
            let (mut queued, mut released, mut ids) = (queue.iter(), None, ForecastIds::default());
            // The queued requests that will be held or are duplicates, by stream and predecessor.
            let mut skipped = BTreeMap::new();
            for _ in 0..step_limit {
                let Some(inbound) = released.take().or_else(|| queued.next()) else { return };
                let request = &inbound.forwarded.request;
                if !forecast.try_charge_request(request) {
                    return;
                }
                let invocation = transaction.forecast_run(request, &mut ids);
                if let Some(position) = request.get_stream_position() {
                    if invocation.is_none() {
                        skipped.insert((position.stream, position.predecessor), inbound);
                    } else {
                        released = skipped.remove(&(position.stream, Some(position.sequence)));
                    }
                    released = reorder_buffer.find_successor(position).or(released);
                }
                forecast.invocations.extend(invocation);
            }
        });
        self.reorder_buffer = reorder_buffer;
    }
}
