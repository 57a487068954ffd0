//! Gives each member a few *neighbors*, which follow the cells that it hosts. Messages of many cells
//! then share packets. See journal/neighbors.md.
//!
//! Each member has vertices on a hash ring, in proportion to its weight. The closest pairs become
//! neighbors first, so a change of members has local effects, and neighbors share many neighbors.
//!
//! # Invariant
//!
//! The relation is symmetric, and a vertex fits the domain caps together with all of its neighbors.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cellswarm_types::CellId;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::PlacementMember;

/// The share of a vertex that has the unit weight.
const FULL_SHARE: u32 = 1 << 16;

/// Indices of members.
type MemberList = SmallVec<[usize; 9]>;

#[derive(Clone, Debug)]
struct Vertex {
    position: u64,
    member_index: u32,
    /// The vertex can follow `share / FULL_SHARE` of its neighbors' cells.
    share: u32,
    neighbors: SmallVec<[u32; 8]>,
}

#[derive(Clone, Debug)]
pub(super) struct NeighborGraph {
    /// In order of position.
    vertices: Vec<Vertex>,
    vertices_by_member: Vec<SmallVec<[u32; 2]>>,
}

impl NeighborGraph {
    /// `can_add_member(selected, index)` says whether member `index` fits beside `selected`.
    pub fn new(
        members: &[&PlacementMember],
        max_degree: usize,
        can_add_member: impl Fn(&[usize], usize) -> bool,
    ) -> Self {
        let vertices = create_vertices(members);
        let mut vertices_by_member = vec![SmallVec::new(); members.len()];
        for (vertex, index) in vertices.iter().zip(0..) {
            vertices_by_member[vertex.member_index as usize].push(index);
        }
        let mut graph = Self { vertices, vertices_by_member };
        graph.add_edges(max_degree, can_add_member);
        graph
    }

    /// Returns the neighbors of member `host_index` that can follow `cell`, best first.
    pub fn rank_followers(&self, cell: CellId, host_index: usize) -> impl Iterator<Item = usize> {
        let hash_vertex = |&index: &u32| {
            let vertex = &self.vertices[index as usize];
            (xxh3_64_with_seed(&cell.0.to_le_bytes(), vertex.position), vertex)
        };
        let host_vertices = self.vertices_by_member[host_index].iter().map(hash_vertex);
        let (_, host) = host_vertices.min_by_key(|&(hash, _)| hash).expect("a member has a vertex");
        let mut ranking: SmallVec<[_; 8]> = host.neighbors.iter().map(hash_vertex).collect();
        ranking.retain(|&mut (hash, vertex)| hash as u32 % FULL_SHARE < vertex.share);
        ranking.sort_by_key(|&(hash, _)| hash);
        ranking.into_iter().map(|(_, vertex)| vertex.member_index as usize)
    }

    /// Connects each pair of vertices that both have room for the other, in order of distance.
    fn add_edges(&mut self, max_degree: usize, can_add_member: impl Fn(&[usize], usize) -> bool) {
        let positions: Vec<_> = self.vertices.iter().map(|vertex| vertex.position).collect();
        let count = positions.len();
        // The member of each vertex, followed by those of its neighbors.
        let mut groups: Vec<_> = (self.vertices.iter())
            .map(|vertex| MemberList::from_slice(&[vertex.member_index as usize]))
            .collect();
        let can_connect = |left: &[usize], right: &[usize]| {
            left.len().max(right.len()) <= max_degree
                && can_add_member(left, right[0])
                && can_add_member(right, left[0])
        };
        // Groups only grow, so a pair that this search skips can never be connected.
        let find_edge = |groups: &[MemberList], start: usize, min_offset: usize| {
            let group = Some(&groups[start]).filter(|group| group.len() <= max_degree)?;
            let offset = (min_offset..count)
                .find(|offset| can_connect(group, &groups[(start + offset) % count]))?;
            let distance = positions[(start + offset) % count].wrapping_sub(positions[start]);
            Some(Reverse((distance, start, offset)))
        };
        let mut edges: BinaryHeap<_> =
            (0..count).filter_map(|start| find_edge(&groups, start, 1)).collect();
        while let Some(Reverse((_, start, offset))) = edges.pop() {
            let end = (start + offset) % count;
            if can_connect(&groups[start], &groups[end]) {
                for (from, to) in [(start, end), (end, start)] {
                    groups[from].push(self.vertices[to].member_index as usize);
                    self.vertices[from].neighbors.push(to as u32);
                }
            }
            edges.extend(find_edge(&groups, start, offset + 1));
        }
    }
}

/// A member of median weight gets one vertex, unless that gives over five per member on average.
fn create_vertices(members: &[&PlacementMember]) -> Vec<Vertex> {
    let mut weights: Vec<_> = members.iter().map(|member| member.get_valid_weight()).collect();
    weights.sort_unstable();
    let mean_weight = weights.iter().sum::<u32>() / weights.len() as u32;
    let unit_weight = weights[(weights.len() - 1) / 2].max((mean_weight / 4).next_power_of_two());
    let mut vertices = Vec::new();
    for (member, member_index) in members.iter().zip(0..) {
        let weight = member.get_valid_weight();
        let vertex_count = weight.div_ceil(unit_weight);
        vertices.extend((0..vertex_count).map(|seed| Vertex {
            position: xxh3_64_with_seed(member.name.as_bytes(), seed.into()),
            member_index,
            share: FULL_SHARE * weight / (vertex_count * unit_weight),
            neighbors: SmallVec::new(),
        }));
    }
    vertices.sort_by_key(|vertex| vertex.position);
    vertices
}
