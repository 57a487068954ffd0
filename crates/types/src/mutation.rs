//! Deliberate faults, which show that the simulator's checks can fail.
//!
//! Production code guards a rule with `is_mutation_active("name")`. Without debug assertions that
//! function is the constant `false`, so a release build contains none of the faults.

#[cfg(debug_assertions)]
thread_local! {
    static ACTIVE_MUTATION: std::cell::Cell<Option<&'static str>> = const { std::cell::Cell::new(None) };
}

/// Activates the fault `name` on the calling thread; `None` restores correct behaviour.
#[cfg(debug_assertions)]
pub fn set_active_mutation(name: Option<&'static str>) {
    ACTIVE_MUTATION.set(name);
}

#[cfg(debug_assertions)]
#[inline]
pub fn is_mutation_active(name: &str) -> bool {
    ACTIVE_MUTATION.get() == Some(name)
}

#[cfg(not(debug_assertions))]
#[inline(always)]
pub const fn is_mutation_active(_name: &str) -> bool {
    false
}
