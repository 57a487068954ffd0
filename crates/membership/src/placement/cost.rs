//! The weighted rendezvous hash, in fixed-point arithmetic that is identical on every CPU.
//!
//! A member's cost for a cell is `-ln(1 - x) / weight`, where `x` is a uniform hash of both. The
//! cost is exponentially distributed, so a member has the lowest one in proportion to its weight.

use cellswarm_types::CellId;
use xxhash_rust::xxh3::xxh3_64;

const SEGMENT_COUNT: usize = 256;
/// The bits of `x` that give the offset within one segment.
const OFFSET_BITS: u32 = 32 - SEGMENT_COUNT.ilog2();

/// `-ln(1 - index / SEGMENT_COUNT)` with 32 fraction bits: the midpoint sum of `1 / (1 - x)`.
static LOGARITHMS: [u64; SEGMENT_COUNT + 1] = {
    let mut table = [0; SEGMENT_COUNT + 1];
    let mut index = 0;
    while index < SEGMENT_COUNT {
        table[index + 1] = table[index] + (2 << 32) / (2 * (SEGMENT_COUNT - index) as u64 - 1);
        index += 1;
    }
    table
};

#[derive(Clone, Copy, Debug)]
pub(super) struct CostFunction {
    name_hash: u64,
    /// At most 2^28, and a logarithm is below 2^35, so their product cannot overflow.
    inverse_weight: u64,
}

impl CostFunction {
    pub fn new(name: &str, weight: u32) -> Self {
        let inverse_weight = (1 << 28) / u64::from(weight);
        Self { name_hash: xxh3_64(name.as_bytes()), inverse_weight }
    }

    /// Returns the cost for `cell` if it is below `limit`.
    #[inline]
    pub fn compute_cost_below(&self, cell: CellId, limit: u64) -> Option<u64> {
        let product = (self.name_hash ^ cell.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let uniform = (product ^ (product >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32;
        // `x <= -ln(1 - x)`, so most members are rejected without the logarithm.
        if uniform * self.inverse_weight >= limit {
            return None;
        }
        let (index, offset) = ((uniform >> OFFSET_BITS) as usize, uniform % (1 << OFFSET_BITS));
        let (start, end) = (LOGARITHMS[index], LOGARITHMS[index + 1]);
        let cost = (start + (((end - start) * offset) >> OFFSET_BITS)) * self.inverse_weight;
        (cost < limit).then_some(cost)
    }
}
