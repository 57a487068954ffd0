//! Predicts the order in which a host will start its requests.

use std::collections::VecDeque;

use cellswarm_types::RunCost;

use super::Host;
use crate::cell::ForecastIds;
use crate::context::Context;
use crate::delivery::Delivery;
use crate::record::Record;
use crate::run_forecast::RunForecast;

impl Host {
    /// Adds the runs that the next poll will probably start to `forecast`.
    pub fn forecast_runs(
        &mut self,
        context: &mut Context,
        record: &mut Record,
        queue: &VecDeque<Delivery>,
        forecast: &mut RunForecast,
    ) {
        let cost = context.environment.get_run_cost(record.header().name.type_name());
        if cost != RunCost::Batchable || !self.can_start_requests(context, record) {
            return;
        }
        let step_limit = context.node.scheduler.get_step_limit(cost);
        let reorder_buffer = std::mem::take(&mut self.reorder_buffer);
        self.transact(context, record, |transaction| {
            let (mut queued, mut released, mut ids) = (queue.iter(), None, ForecastIds::default());
            for _ in 0..step_limit {
                let Some(delivery) = released.take().or_else(|| queued.next()) else { return };
                let (request, id_count) = (&delivery.forwarded.request, ids.count_ids());
                if !forecast.try_charge_request(request) {
                    return;
                }
                forecast.invocations.extend(transaction.forecast_run(request, &mut ids));
                if ids.count_ids() > id_count {
                    released = request
                        .get_stream_position()
                        .and_then(|position| reorder_buffer.find_successor(position));
                }
            }
        });
        self.reorder_buffer = reorder_buffer;
    }
}
