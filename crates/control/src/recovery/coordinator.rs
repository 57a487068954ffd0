//! Orders the steps of a recovery: promise, survey, freeze, survey again, install.
//!
//! The coordinator stores nothing. Each request is a run with its own generation, and finds the
//! remaining work in the members' records, so a request after any interruption resumes it.

use std::collections::BTreeSet;
use std::time::Instant;

use cellswarm_api::{LostCell, RecoveryPage, RecoveryRequest, RecoverySource};
use cellswarm_membership::{Availability, Member, Placement, RulePlacement};
use cellswarm_protocol::list_directory_entries;
use cellswarm_types::{
    CellError, CellName, Config, ErrorCode, Priority, ReplicaId, get_generation_start,
};
use futures_util::stream::{self, TryStreamExt};

use super::participant::{
    FreezeCells, InstallCell, QueryGeneration, Run, SurveyShard, compute_member_digest,
    create_superseded_error,
};
use super::survey::Survey;
use crate::catalog::Shard;
use crate::members::{RemoveReplicas, create_unknown_member_error};
use crate::{Deadline, RecoveryService};

const MAX_CONCURRENT_INSTALLATIONS: usize = 16;
/// A page ends after the shard with which it reaches this many cells.
const PAGE_CELL_COUNT: usize = 10_000;

struct Coordinator<'a> {
    service: &'a RecoveryService,
    destroyed: Vec<ReplicaId>,
    survivors: Vec<Member>,
    survivor_ids: BTreeSet<ReplicaId>,
    deadline: Deadline,
}

impl RecoveryService {
    /// Processes shards from `request.start` until half of the time has passed.
    pub async fn recover_cells(
        &self,
        request: &RecoveryRequest,
        arrival_time: Instant,
        deadline: Deadline,
    ) -> Result<RecoveryPage, CellError> {
        // A whole run can pass while a request waits for its audit entry.
        if request.apply && *self.last_promise_time.lock() > Some(arrival_time) {
            return Err(create_superseded_error());
        }
        let directory_count = self.swarm.get_genesis()?.directory_count;
        let mut page = RecoveryPage {
            cells: Vec::new(),
            next: request.start.min(directory_count),
            directory_count,
        };
        match self.process_shards(request, &mut page, deadline).await {
            // A retry would not report the cells that this request has already recovered.
            Err(error)
                if error.code == ErrorCode::Unavailable
                    && request.apply
                    && !page.cells.is_empty() =>
            {
                Ok(RecoveryPage { next: page.next.min(directory_count - 1), ..page })
            }
            result => result.map(|()| page),
        }
    }

    async fn process_shards(
        &self,
        request: &RecoveryRequest,
        page: &mut RecoveryPage,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let coordinator = Coordinator::new(self, &request.destroyed, deadline)?;
        let reserved_time = deadline.get_remaining_time() / 2;
        // Even a run that finds nothing to restore must supersede an earlier one, or be refused.
        let run = if request.apply { Some(coordinator.start_run().await?) } else { None };
        let mut placement = None;
        while page.next < page.directory_count {
            if page.cells.len() >= PAGE_CELL_COUNT || deadline.get_remaining_time() < reserved_time
            {
                break;
            }
            let (mut survey, lost_cells) = coordinator.find_lost_cells(page.next).await?;
            if let Some(run) = run.filter(|_| !lost_cells.is_empty()) {
                let placement = match &placement {
                    Some(placement) => placement,
                    None => placement.insert(coordinator.build_placement()?),
                };
                coordinator.freeze_cells(run, &survey, &lost_cells).await?;
                survey = coordinator.survey_shard(page.next).await?;
                coordinator.install_cells(run, placement, &survey, &lost_cells).await?;
            }
            page.cells
                .extend(lost_cells.iter().map(|name| coordinator.describe_cell(&survey, name)));
            page.next += 1;
        }
        let Some(run) = run else { return Ok(()) };
        if page.next == page.directory_count {
            coordinator.remove_destroyed_members().await?;
            self.rewrite_system_cells(&coordinator.survivors, deadline).await?;
        }
        coordinator.request_promises(run).await
    }

    /// Restores what the catalog and module cells have lost from the copies that every node keeps.
    async fn rewrite_system_cells(
        &self,
        survivors: &[Member],
        deadline: Deadline,
    ) -> Result<(), CellError> {
        self.catalog.adopt_newest_shards(survivors, deadline).await?;
        self.catalog
            .update_shards(&Vec::from_iter(Shard::list_all()), deadline, |_, _| Ok(()))
            .await?;
        for deployment in self.catalog.get_catalog().list_active_deployments() {
            self.modules
                .store_module(self.modules.load_module(deployment).await?, deadline)
                .await?;
        }
        Ok(())
    }
}

impl<'a> Coordinator<'a> {
    fn new(
        service: &'a RecoveryService,
        destroyed_names: &[String],
        deadline: Deadline,
    ) -> Result<Self, CellError> {
        let members = service.swarm.get_members();
        let find_destroyed = |name: &String| match members
            .iter()
            .find(|member| member.profile.name == *name)
        {
            None => Err(create_unknown_member_error(name)),
            Some(member) if member.is_alive() => Err(ErrorCode::Conflict.with_message(format!(
                "{name} is alive, so it cannot be declared destroyed; a node that runs on an empty \
                 or retired disk needs no declaration"
            ))),
            Some(member) => Ok(member.profile.replica),
        };
        let destroyed =
            destroyed_names.iter().map(find_destroyed).collect::<Result<Vec<_>, _>>()?;
        let survivors = service.list_survivors(&destroyed);
        let down_members = survivors.iter().filter(|member| !member.is_alive());
        let down_names: Vec<_> = down_members.map(|member| member.profile.name.as_str()).collect();
        if !down_names.is_empty() {
            return Err(ErrorCode::Conflict.with_message(format!(
                "members that are down may hold the latest copies: {}; start them, or name those \
                 that will never return in --destroyed",
                down_names.join(",")
            )));
        }
        let survivor_ids = survivors.iter().map(|member| member.profile.replica).collect();
        Ok(Self { service, destroyed, survivors, survivor_ids, deadline })
    }

    async fn survey_shard(&self, directory_index: u32) -> Result<Survey, CellError> {
        let survivor_digest = compute_member_digest(&self.survivors);
        let request =
            SurveyShard { directory_index, destroyed: self.destroyed.clone(), survivor_digest };
        let mut survey = Survey::new();
        for (_, copies) in
            self.service.swarm.call_members(&self.survivors, &request, self.deadline).await?
        {
            for (location, stored) in copies {
                survey.entry(location.cell).or_default().add_stored_cell(location, stored);
            }
        }
        let directory_name = CellName::new_directory(directory_index);
        let directory = survey.entry(directory_name.id()).or_default();
        directory.name = Some(directory_name);
        // Only the directory knows the cells of which no record remains.
        if let Some(&(location, _)) = directory.find_latest_copy() {
            let value = self.service.fetch_copy(location, self.deadline).await?;
            for (name, config) in list_directory_entries(&value) {
                let cell = survey.entry(name.id()).or_default();
                cell.name.get_or_insert(name);
                cell.is_in_directory = true;
                cell.add_config(config);
            }
        }
        Ok(survey)
    }

    /// The members answer at different times, so a cell that moves during a survey can look lost. It is
    /// lost only if the next survey finds the same, in the same epoch. Also returns the last survey.
    async fn find_lost_cells(
        &self,
        directory_index: u32,
    ) -> Result<(Survey, Vec<CellName>), CellError> {
        let find_lost_epoch = |survey: &Survey, name: &CellName| {
            let cell = survey.get(&name.id()).filter(|cell| cell.is_lost(&self.survivor_ids))?;
            Some(cell.config.as_ref().map(|config| config.epoch))
        };
        let mut survey = self.survey_shard(directory_index).await?;
        let mut names = Vec::from_iter(survey.values().filter_map(|cell| cell.name.clone()));
        let mut previous_survey = Survey::new();
        loop {
            names.retain(|name| find_lost_epoch(&survey, name).is_some());
            let is_confirmed =
                |name| find_lost_epoch(&survey, name) == find_lost_epoch(&previous_survey, name);
            if names.iter().all(is_confirmed) {
                return Ok((survey, names));
            }
            previous_survey = survey;
            survey = self.survey_shard(directory_index).await?;
        }
    }

    async fn remove_destroyed_members(&self) -> Result<(), CellError> {
        if self.destroyed.is_empty() {
            return Ok(());
        }
        self.service.swarm.list_remaining_members(&self.destroyed)?;
        let request = RemoveReplicas(self.destroyed.clone());
        self.service.swarm.call_members(&self.survivors, &request, self.deadline).await.map(drop)
    }

    fn build_placement(&self) -> Result<(Placement, RulePlacement), CellError> {
        let members = self.service.swarm.list_remaining_members(&self.destroyed)?;
        let mut zone_members = self.service.placement.list_zone_members();
        for other in &mut zone_members {
            if !members.contains(&other.member) {
                other.availability = Availability::Leaving;
            }
        }
        let replica_count = self.service.swarm.get_genesis()?.replica_count;
        Ok((
            Placement::new(&members, replica_count),
            RulePlacement::new(&zone_members, replica_count),
        ))
    }

    async fn start_run(&self) -> Result<Run, CellError> {
        let generations = self
            .service
            .swarm
            .call_members(&self.survivors, &QueryGeneration, self.deadline)
            .await?;
        let highest_generation = generations.into_iter().map(|(_, generation)| generation).max();
        let run = Run { generation: highest_generation.unwrap_or(0) + 1, nonce: rand::random() };
        self.request_promises(run).await.map(|()| run)
    }

    /// Fails with `conflict` if a member has promised a later run, also when it is repeated.
    async fn request_promises(&self, run: Run) -> Result<(), CellError> {
        self.service.swarm.call_members(&self.survivors, &run, self.deadline).await.map(drop)
    }

    async fn freeze_cells(
        &self,
        run: Run,
        survey: &Survey,
        names: &[CellName],
    ) -> Result<(), CellError> {
        let cells: Vec<_> = names.iter().map(CellName::id).collect();
        let mut voters = BTreeSet::from_iter(self.destroyed.iter().copied());
        for config in cells.iter().flat_map(|cell| survey[cell].list_required_configs()) {
            voters.extend(&config.members);
        }
        let lost_replicas = voters.difference(&self.survivor_ids).copied().collect();
        let request = FreezeCells { run, cells, lost_replicas };
        self.service.swarm.call_members(&self.survivors, &request, self.deadline).await.map(drop)
    }

    async fn install_cells(
        &self,
        run: Run,
        (site, zones): &(Placement, RulePlacement),
        survey: &Survey,
        names: &[CellName],
    ) -> Result<(), CellError> {
        let rules = self.service.catalog.get_catalog().placement_rules.clone();
        let build_request = |name: &CellName| {
            let listed_cells = survey.values().take_while(|_| name.is_directory());
            let listed_cells = listed_cells.filter(|cell| !cell.is_in_directory);
            let entries =
                listed_cells.filter_map(|cell| cell.name.clone().zip(cell.config.clone()));
            let (members, rule_revision) =
                (zones.select_replicas(site, &rules, name), rules.get_revision());
            Ok(InstallCell {
                run,
                name: name.clone(),
                // The first epoch of a generation is reserved for the creation of empty cells.
                config: Config {
                    epoch: get_generation_start(run.generation) + 1,
                    members,
                    rule_revision,
                },
                source: survey.get(&name.id()).and_then(|cell| Some(cell.find_latest_copy()?.0)),
                directory_entries: entries.filter(|(listed_name, _)| listed_name != name).collect(),
            })
        };
        let requests: Vec<_> = names.iter().map(build_request).collect();
        let install_cell = |request: InstallCell| async move {
            self.service
                .swarm
                .call_service(request.config.members[0], &request, Priority::Live, self.deadline)
                .await
        };
        stream::iter(requests)
            .try_for_each_concurrent(MAX_CONCURRENT_INSTALLATIONS, install_cell)
            .await
    }

    fn describe_cell(&self, survey: &Survey, name: &CellName) -> LostCell {
        let describe_source = || {
            let (location, header) = survey.get(&name.id())?.find_latest_copy()?;
            let holder =
                self.survivors.iter().find(|member| member.profile.replica == location.holder)?;
            Some(RecoverySource {
                node: holder.profile.name.clone(),
                version: header.accepted.version,
                is_retired: location.is_retired(),
            })
        };
        LostCell { cell: name.to_string(), source: describe_source() }
    }
}
