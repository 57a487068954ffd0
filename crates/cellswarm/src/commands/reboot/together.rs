//! `cellswarm reboot --together`: restarts all nodes at once, and starts the upgrade from a release
//! without cluster versions. It asks each node directly, because no swarm runs in between.
//!
//! # Invariant
//!
//! No node is permitted to convert its disk until all wait for that, apart from one power domain.
//! Until then the previous release can return.

use std::cell::Cell;
use std::iter::zip;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellswarm_api::{AddressList, MemberActivity, MemberInfo, paths};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{Reboot, Report, has_restarted};
use crate::commands::upgrade::{read_upgrade_status, start_upgrade};
use crate::maintenance::list_names;
use crate::member_probe::{MemberProbe, NodeState};

/// How long the site stays down for the nodes that it can run without.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(20);
/// An address can have no eligible holder. `doctor` reports that, and the restart has not caused it.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

struct Node {
    member: MemberInfo,
    probe: MemberProbe,
    state: NodeState,
    /// What it reported before its command, if one has run.
    previous: Option<MemberActivity>,
}

impl Node {
    fn has_returned(&self) -> bool {
        match (&self.state, &self.previous) {
            (NodeState::Running(current), Some(previous)) => has_restarted(previous, current),
            (state, _) => *state != NodeState::Unreachable,
        }
    }

    fn is_upgraded(&self) -> bool {
        self.state != NodeState::Unreachable && !self.state.runs_without_cluster_version()
    }
}

fn select_members(nodes: &[Node], is_included: impl Fn(&Node) -> bool) -> Vec<MemberInfo> {
    nodes.iter().filter(|node| is_included(node)).map(|node| node.member.clone()).collect()
}

/// Placement lets each cell keep its majority without one node, or one power domain of three.
fn is_dispensable(absent: &[MemberInfo], nodes: &[Node]) -> bool {
    let [first, others @ ..] = absent else { return true };
    let is_one_domain =
        !first.power.is_empty() && others.iter().all(|other| other.power == first.power);
    others.is_empty() || is_one_domain && 3 * absent.len() <= nodes.len()
}

async fn update_states(nodes: &mut [Node], is_included: impl Fn(&Node) -> bool) {
    let included = nodes.iter_mut().filter(|node| is_included(node));
    join_all(included.map(async |node| node.state = node.probe.read_state().await)).await;
}

impl Reboot {
    pub(super) async fn restart_together(&self) -> Result<Report> {
        let mut nodes = self.probe_nodes().await?;
        let absent = select_members(&nodes, |node| node.state == NodeState::Unreachable);
        ensure!(
            is_dispensable(&absent, &nodes),
            "nothing was restarted, because {} did not answer at the address in `cellswarm members`; \
             start them, or remove them with `cellswarm decommission --dead`",
            list_names(&absent).join(", ")
        );
        let mut report = Report { skipped: list_names(&absent), ..Report::default() };
        report.skipped.iter().for_each(|name| eprintln!("Skipping {name}, which does not answer"));
        for node in &mut nodes {
            let NodeState::Running(activity) = &node.state else { continue };
            if self.has_expectation() && matches!(self.compare_build(activity), Ok(None)) {
                eprintln!("Skipping {}, which runs the expected build", node.member.name);
                report.skipped.push(node.member.name.clone());
            } else {
                node.previous = Some(activity.clone());
            }
        }
        let batch = select_members(&nodes, |node| node.previous.is_some());
        eprintln!("Restarting {} nodes together", batch.len());
        let failed_count = Cell::new(0);
        let commands = join_all(batch.iter().map(async |member| {
            if let Err(error) = self.run_command(member).await {
                eprintln!("The command for {} failed: {error:#}", member.name);
                failed_count.set(failed_count.get() + 1);
            }
        }));
        // A command that hangs for one board must not keep the site down.
        let all_failed = async {
            commands.await;
            if batch.is_empty() || failed_count.get() < batch.len() {
                std::future::pending().await
            }
        };
        tokio::select! {
            result = self.complete_restart(&mut nodes, &absent) => result?,
            () = all_failed => bail!("the command failed for every node"),
        }
        _ = timeout(ADDRESS_TIMEOUT, self.wait_for_address_holders()).await;
        report.batches.push(list_names(&batch));
        Ok(report)
    }

    /// Nodes take the floating addresses shortly after they are ready. Until then no device can connect.
    async fn wait_for_address_holders(&self) {
        let is_held = |list: AddressList| list.addresses.iter().all(|item| !item.nodes.is_empty());
        while !self.swarm.client.get_json(paths::ADDRESSES).await.is_ok_and(is_held) {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn probe_nodes(&self) -> Result<Vec<Node>> {
        let members = match read_upgrade_status(&self.swarm.client).await? {
            Some(status) => status.members.into_iter().map(|release| release.member).collect(),
            None => self.swarm.client.list_members().await?.members,
        };
        let probes = members.iter().map(|member| MemberProbe::new(&self.config, member));
        let probes = probes.collect::<Result<Vec<_>>>()?;
        let create_node =
            |(member, probe)| Node { member, probe, state: NodeState::Unreachable, previous: None };
        let mut nodes: Vec<_> = zip(members, probes).map(create_node).collect();
        update_states(&mut nodes, |_| true).await;
        update_states(&mut nodes, |node| node.state == NodeState::Unreachable).await;
        Ok(nodes)
    }

    async fn complete_restart(&self, nodes: &mut [Node], absent: &[MemberInfo]) -> Result<()> {
        let is_waiting = |node: &Node| node.state == NodeState::Waiting;
        let can_start = |nodes: &[Node]| {
            nodes.iter().any(is_waiting)
                && is_dispensable(&select_members(nodes, |node| !node.is_upgraded()), nodes)
        };
        self.wait_for_nodes(nodes, absent, Node::has_returned, can_start).await;
        let mut missing = absent.to_vec();
        if nodes.iter().any(is_waiting) {
            missing = select_members(nodes, |node| !node.is_upgraded());
            ensure!(
                can_start(nodes),
                "the upgrade has not started and no disk was converted by this command, because {} did \
                 not return with the new release. Install it there and repeat this command, or go on \
                 without them with `cellswarm upgrade start`, or install the previous release again on \
                 {}, which wait",
                list_names(&missing).join(", "),
                list_names(&select_members(nodes, is_waiting)).join(", ")
            );
            eprintln!("Starting the upgrade: the nodes convert their disks");
            let waiting = nodes.iter().filter(|node| is_waiting(node));
            let results = join_all(waiting.map(|node| start_upgrade(&node.probe.client))).await;
            // The others take the permission from a converted node.
            results
                .into_iter()
                .reduce(Result::or)
                .transpose()
                .context("cannot start the upgrade")?;
        }
        let is_running = |node: &Node| node.has_returned() && !is_waiting(node);
        self.wait_for_nodes(nodes, &missing, is_running, |_| false).await;
        let has_failed = |node: &Node| {
            !absent.contains(&node.member) && (missing.contains(&node.member) || !is_running(node))
        };
        let failed_names = list_names(&select_members(nodes, has_failed));
        ensure!(
            failed_names.is_empty(),
            "the other nodes run, but not {}; check their logs, and restart them with the release of \
             the others",
            failed_names.join(", ")
        );
        for Node { member, probe, .. } in nodes.iter().filter(|node| !absent.contains(&node.member))
        {
            let check_node = async || {
                probe.client.wait_until_ready().await?;
                self.compare_build(&probe.read_activity().await?)
            };
            let mismatch = self.swarm.wait_until(check_node).await;
            if let Some(mismatch) =
                mismatch.with_context(|| format!("{} is not ready", member.name))?
            {
                bail!("{} runs {mismatch}", member.name);
            }
        }
        Ok(())
    }

    /// Returns when all but `excluded` satisfy `is_done`, when `is_sufficient` has held for
    /// [`STRAGGLER_TIMEOUT`], or after --wait-timeout.
    async fn wait_for_nodes(
        &self,
        nodes: &mut [Node],
        excluded: &[MemberInfo],
        is_done: impl Fn(&Node) -> bool,
        is_sufficient: impl Fn(&[Node]) -> bool,
    ) {
        let is_pending = |node: &Node| !is_done(node) && !excluded.contains(&node.member);
        let mut deadline = Instant::now() + self.swarm.wait_timeout;
        let mut report_time = Instant::now() + STRAGGLER_TIMEOUT;
        while nodes.iter().any(is_pending) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            update_states(nodes, is_pending).await;
            if is_sufficient(nodes) {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
            if Instant::now() >= report_time {
                eprintln!(
                    "Waiting for {}",
                    list_names(&select_members(nodes, is_pending)).join(", ")
                );
                report_time += STRAGGLER_TIMEOUT;
            }
        }
    }
}
