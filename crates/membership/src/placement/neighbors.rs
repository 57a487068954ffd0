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
/// A vertex ends its search after this many candidates in a row that do not fit the caps.
const MAX_REJECTED_CANDIDATES: usize = 48;
/// How far along the ring a vertex looks for an edge to split.
const MAX_SPLIT_OFFSET: usize = 128;
const MAX_FREE_END_COUNT: usize = 48;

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
        let mut builder = GraphBuilder { vertices, max_degree, can_add_member };
        builder.connect_closest_pairs();
        builder.fill_remaining_vertices();
        Self { vertices: builder.vertices, vertices_by_member }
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
}

struct GraphBuilder<F> {
    vertices: Vec<Vertex>,
    max_degree: usize,
    can_add_member: F,
}

impl<F: Fn(&[usize], usize) -> bool> GraphBuilder<F> {
    /// Connects each pair of vertices that both have room for the other, in order of distance.
    fn connect_closest_pairs(&mut self) {
        let count = self.vertices.len();
        let mut edges: BinaryHeap<_> =
            (0..count).filter_map(|start| self.find_edge(start, 1)).collect();
        while let Some(Reverse((_, start, offset))) = edges.pop() {
            let end = (start + offset) % count;
            if self.can_connect(start, end) {
                self.connect_vertices(start, end);
            }
            edges.extend(self.find_edge(start, offset + 1));
        }
    }

    /// Returns the distance, `start` and the offset of the next vertex that `start` can connect to.
    fn find_edge(&self, start: usize, min_offset: usize) -> Option<Reverse<(u64, usize, usize)>> {
        let count = self.vertices.len();
        let offset = (min_offset..count)
            .take_while(|_| self.count_free_edges(start) > 0)
            .filter(|offset| self.count_free_edges((start + offset) % count) > 0)
            .take(MAX_REJECTED_CANDIDATES)
            .find(|offset| self.can_connect(start, (start + offset) % count))?;
        let end_position = self.vertices[(start + offset) % count].position;
        Some(Reverse((end_position.wrapping_sub(self.vertices[start].position), start, offset)))
    }

    /// Gives two vertices that still lack neighbors one end each of a nearby edge.
    fn fill_remaining_vertices(&mut self) {
        let mut free_ends: Vec<_> = (0..self.vertices.len())
            .flat_map(|index| std::iter::repeat_n(index, self.count_free_edges(index)))
            .collect();
        // With so many, the domains are too uneven for any graph to use them.
        if free_ends.len() > MAX_FREE_END_COUNT {
            return;
        }
        while let Some(left) = free_ends.pop() {
            let split = (0..free_ends.len())
                .rev()
                .find_map(|index| Some((index, self.find_edge_to_split(left, free_ends[index])?)));
            let Some((right_index, (start, end))) = split else { continue };
            for (index, old, new) in
                [(start, end, left), (end, start, free_ends.remove(right_index))]
            {
                self.vertices[index].neighbors.retain(|neighbor| *neighbor as usize != old);
                self.connect_vertices(index, new);
            }
        }
    }

    /// Returns the closest edge whose ends can take `left` and `right` instead of each other.
    fn find_edge_to_split(&self, left: usize, right: usize) -> Option<(usize, usize)> {
        (1..MAX_SPLIT_OFFSET)
            .map(|offset| (left + offset) % self.vertices.len())
            .filter(|&start| self.fits_caps(self.list_group(left), start))
            .flat_map(|start| {
                self.vertices[start].neighbors.iter().map(move |&end| (start, end as usize))
            })
            .find(|&(start, end)| {
                self.fits_caps(self.list_group(start).filter(|&index| index != end), left)
                    && self.fits_caps(self.list_group(end).filter(|&index| index != start), right)
                    && self.fits_caps(
                        self.list_group(right).chain((left == right).then_some(start)),
                        end,
                    )
            })
    }

    fn count_free_edges(&self, index: usize) -> usize {
        self.max_degree - self.vertices[index].neighbors.len()
    }

    fn can_connect(&self, left: usize, right: usize) -> bool {
        self.count_free_edges(left).min(self.count_free_edges(right)) > 0
            && self.fits_caps(self.list_group(left), right)
            && self.fits_caps(self.list_group(right), left)
    }

    /// Returns the neighbors of vertex `index`, and that vertex.
    fn list_group(&self, index: usize) -> impl Iterator<Item = usize> {
        self.vertices[index].neighbors.iter().map(|&neighbor| neighbor as usize).chain([index])
    }

    fn fits_caps(&self, group: impl Iterator<Item = usize>, added: usize) -> bool {
        let get_member = |index: usize| self.vertices[index].member_index as usize;
        (self.can_add_member)(&group.map(get_member).collect::<MemberList>(), get_member(added))
    }

    fn connect_vertices(&mut self, left: usize, right: usize) {
        self.vertices[left].neighbors.push(right as u32);
        self.vertices[right].neighbors.push(left as u32);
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
