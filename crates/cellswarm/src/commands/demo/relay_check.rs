//! Checks the commands that a relay received against those that its pump committed.

use std::collections::BTreeSet;

use serde::Deserialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct RelayCommand {
    pub on: bool,
    pub dose_id: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelayViolation {
    #[error("the relay received {0:?}, which was never committed")]
    Uncommitted(RelayCommand),
    #[error("dose {0} ran twice")]
    RepeatedDose(u64),
    #[error("the relay received {0:?} after a newer command")]
    OutOfOrder(RelayCommand),
    #[error("the relay did not receive the last committed command")]
    MissingLastCommand,
}

/// Returns the number of doses that the relay ran. A relay that reconnects receives the current
/// command, so it may skip commands and receive its last one again.
pub fn check_relay_record(
    received: &[RelayCommand],
    committed: &[RelayCommand],
) -> Result<usize, RelayViolation> {
    count_distinct_doses(committed)?;
    let mut transitions = received.to_vec();
    transitions.dedup();
    let dose_count = count_distinct_doses(&transitions)?;
    let mut remaining = committed.iter();
    for command in transitions {
        if !committed.contains(&command) {
            return Err(RelayViolation::Uncommitted(command));
        } else if !remaining.any(|candidate| *candidate == command) {
            return Err(RelayViolation::OutOfOrder(command));
        }
    }
    remaining.next().map_or(Ok(dose_count), |_| Err(RelayViolation::MissingLastCommand))
}

fn count_distinct_doses(commands: &[RelayCommand]) -> Result<usize, RelayViolation> {
    let mut dose_ids = BTreeSet::new();
    match commands.iter().find(|command| command.on && !dose_ids.insert(command.dose_id)) {
        Some(command) => Err(RelayViolation::RepeatedDose(command.dose_id)),
        None => Ok(dose_ids.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::RelayViolation::*;
    use super::*;

    /// A positive number starts that dose, and a negative one stops it.
    fn build_command(number: i64) -> RelayCommand {
        RelayCommand { on: number > 0, dose_id: number.unsigned_abs() }
    }

    fn check_numbers(received: &[i64], committed: &[i64]) -> Result<usize, RelayViolation> {
        let [received, committed] = [received, committed]
            .map(|numbers| numbers.iter().copied().map(build_command).collect::<Vec<_>>());
        check_relay_record(&received, &committed)
    }

    const COMMITTED: &[i64] = &[1, -1, 2, -2];

    #[test]
    fn accepts_the_records_of_a_relay_that_reconnects() {
        assert_eq!(check_numbers(&[1, 1, -1, 2, -2, -2], COMMITTED), Ok(2));
        assert_eq!(check_numbers(&[1, -2], COMMITTED), Ok(1));
    }

    #[test]
    fn reports_each_violation() {
        assert_eq!(check_numbers(&[1, -1, 1, -2], COMMITTED), Err(RepeatedDose(1)));
        assert_eq!(check_numbers(&[1, -1], &[1, -1, 1, -1]), Err(RepeatedDose(1)));
        assert_eq!(check_numbers(&[1, 3, -2], COMMITTED), Err(Uncommitted(build_command(3))));
        assert_eq!(check_numbers(&[1, 2, -1, -2], COMMITTED), Err(OutOfOrder(build_command(-1))));
        assert_eq!(check_numbers(&[1, -1, 2], COMMITTED), Err(MissingLastCommand));
    }
}
