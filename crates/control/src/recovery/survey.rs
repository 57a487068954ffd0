//! Combines what the members store of a cell, and decides whether the cell is lost.

use std::collections::{BTreeMap, BTreeSet};

use cellswarm_types::{
    Ballot, CellId, CellName, Config, Epoch, RecordHeader, ReplicaId, StoredCell, ValueId,
    ValueStatus,
};
use serde::{Deserialize, Serialize};

pub(super) type Survey = BTreeMap<CellId, CellSurvey>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CopyLocation {
    pub cell: CellId,
    pub holder: ReplicaId,
    /// `None` for the holder's current replica ID.
    pub retired_store_index: Option<usize>,
}

impl CopyLocation {
    pub fn is_retired(self) -> bool {
        self.retired_store_index.is_some()
    }
}

#[derive(Default)]
pub(super) struct CellSurvey {
    /// `None` if only tombstones remain.
    pub name: Option<CellName>,
    /// The latest config that is known to have been committed.
    pub config: Option<Config>,
    /// True if the latest copy of the directory cell lists it.
    pub is_in_directory: bool,
    copies: Vec<(CopyLocation, RecordHeader)>,
}

fn rank_copy((location, header): &(CopyLocation, RecordHeader)) -> (Epoch, ValueId, bool) {
    (header.config.epoch, header.accepted, !location.is_retired())
}

impl CellSurvey {
    pub fn add_config(&mut self, config: Config) {
        if self.config.as_ref().is_none_or(|known| known.epoch < config.epoch) {
            self.config = Some(config);
        }
    }

    pub fn add_stored_cell(&mut self, location: CopyLocation, stored: StoredCell) {
        match stored {
            StoredCell::Tombstone(config) => self.add_config(config),
            StoredCell::Record(header) => {
                self.name = Some(header.name.clone());
                self.add_config(header.config.clone());
                self.copies.push((location, header));
            }
        }
    }

    /// A copy whose base is damaged has version 0 and no state, so it goes last whatever its epoch.
    pub fn find_latest_copy(&self) -> Option<&(CopyLocation, RecordHeader)> {
        self.copies.iter().max_by_key(|copy| (copy.1.accepted.version > 0, rank_copy(copy)))
    }

    /// Returns the configs that need a majority: the latest, and the next if that one is sealed.
    pub fn list_required_configs(&self) -> impl Iterator<Item = &Config> {
        let latest = self.copies.iter().max_by_key(|copy| rank_copy(copy));
        let next = latest.and_then(|(_, header)| match &header.status {
            ValueStatus::Sealed { next, .. } if Some(&header.config) == self.config.as_ref() => {
                Some(&**next)
            }
            _ => None,
        });
        self.config.iter().chain(next)
    }

    /// True if the protocol cannot make the cell available with only `survivors`.
    pub fn is_lost(&self, survivors: &BTreeSet<ReplicaId>) -> bool {
        let Some(latest) = &self.config else { return true };
        // The directory can repeat the installation of an initial config only.
        let lacks_record = !latest.is_initial() && self.list_live_copies(latest).next().is_none();
        lacks_record
            || self.list_required_configs().any(|config| !self.has_majority(config, survivors))
    }

    fn list_live_copies(&self, config: &Config) -> impl Iterator<Item = &RecordHeader> {
        let copies = self.copies.iter().filter(|(location, _)| !location.is_retired());
        copies.map(|(_, header)| header).filter(move |header| header.config.epoch == config.epoch)
    }

    /// A frozen record means that an interrupted run has begun to end the epoch.
    fn has_majority(&self, config: &Config, survivors: &BTreeSet<ReplicaId>) -> bool {
        config.members.iter().filter(|member| survivors.contains(member)).count()
            >= config.quorum_size()
            && self.list_live_copies(config).all(|header| header.promised != Ballot::FROZEN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_config(epoch: u64, members: [u64; 3]) -> Config {
        Config::new(epoch, members.into_iter().map(ReplicaId).collect())
    }

    fn create_header(config: Config, round: u64, version: u64) -> RecordHeader {
        let ballot = Ballot { round, proposer: ReplicaId(1) };
        let (name, accepted) = (CellName::new_directory(0), ValueId { ballot, version });
        RecordHeader { name, config, promised: ballot, accepted, status: ValueStatus::Idle }
    }

    fn create_survey(
        copies: impl IntoIterator<Item = (Option<usize>, RecordHeader)>,
    ) -> CellSurvey {
        let mut survey = CellSurvey::default();
        for (retired_store_index, header) in copies {
            let location =
                CopyLocation { cell: header.name.id(), holder: ReplicaId(1), retired_store_index };
            survey.add_stored_cell(location, StoredCell::Record(header));
        }
        survey
    }

    #[test]
    fn follows_seals_tombstones_and_freezes() {
        let survivors = [1, 2].map(ReplicaId).into();
        let header = create_header(create_config(1, [1, 2, 3]), 1, 5);
        let mut survey = create_survey([(None, header.clone())]);
        assert!(!survey.is_lost(&survivors));
        assert!(survey.is_lost(&[ReplicaId(1)].into()));

        let next = create_config(2, [1, 3, 4]);
        survey.add_config(next.clone());
        assert!(survey.is_lost(&survivors));

        let status = ValueStatus::Sealed {
            next: next.into(),
            next_status: cellswarm_types::NextEpochStatus::Idle,
        };
        assert!(
            create_survey([(None, RecordHeader { status, ..header.clone() })]).is_lost(&survivors)
        );
        assert!(create_survey([(Some(0), header.clone())]).is_lost(&survivors));
        assert!(
            create_survey([(None, RecordHeader { promised: Ballot::FROZEN, ..header })])
                .is_lost(&survivors)
        );
    }

    #[test]
    fn orders_copies_by_epoch_then_ballot_then_version() {
        let create_copy =
            |epoch, round, version| create_header(create_config(epoch, [1, 2, 3]), round, version);
        let survey = create_survey([
            (None, create_copy(0, 9, 9)),
            (Some(0), create_copy(1, 2, 7)),
            (None, create_copy(1, 1, 8)),
            (None, create_copy(1, 2, 6)),
        ]);
        assert_eq!(survey.find_latest_copy().unwrap().1, create_copy(1, 2, 7));
    }

    #[test]
    fn prefers_an_earlier_epoch_to_a_copy_without_a_valid_value() {
        let intact = create_header(create_config(0, [1, 2, 3]), 1, 9);
        let damaged = RecordHeader {
            promised: Ballot::FROZEN,
            accepted: ValueId::default(),
            ..create_header(create_config(1, [1, 2, 4]), 1, 12)
        };
        let survey = create_survey([(None, intact.clone()), (None, damaged)]);
        assert_eq!(survey.find_latest_copy().unwrap().1, intact);
    }
}
