//! Encrypts and decrypts the data packets of one handshake.
//!
//! # Invariant
//!
//! The nonce is the 64-bit packet counter, which is used once per key and accepted once. Only its
//! low 16 bits are sent. After 32,768 consecutive lost packets the receiver expands them wrongly,
//! authentication fails, and its `Reset` causes a new handshake.

use cellswarm_types::codec::{decode_next, encode_into};
use cellswarm_types::version::next;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::noise::SessionKeys;
use crate::sequence_window::SequenceWindow;
use crate::wire::{DATA_HEADER_BYTES, DataHeader, SessionIndex, SessionOffer};

pub struct Session {
    pub local_index: SessionIndex,
    pub remote_index: SessionIndex,
    pub remote_incarnation: u64,
    keys: SessionKeys,
    next_counter: u64,
    received_counters: SequenceWindow,
    local_initial_watermark: u64,
    remote_initial_watermark: u64,
}

pub struct Plaintext<'a> {
    pub watermark: u64,
    pub frames: &'a [u8],
    /// How many packets are missing directly before this one. Negative if a later one arrived first.
    pub skipped_count: i16,
}

pub enum DecryptError {
    NotAuthentic,
    Replayed,
}

impl Session {
    pub fn new(keys: SessionKeys, local: &SessionOffer, remote: &SessionOffer) -> Self {
        Self {
            local_index: local.index,
            remote_index: remote.index,
            remote_incarnation: remote.incarnation,
            keys,
            next_counter: 0,
            received_counters: SequenceWindow::default(),
            local_initial_watermark: local.initial_watermark,
            remote_initial_watermark: remote.initial_watermark,
        }
    }

    pub fn get_key_fingerprint(&self) -> u64 {
        self.keys.swarm_key_fingerprint
    }

    /// Replaces `packet` with a header. Append frames, then call `encrypt_packet`.
    pub fn start_packet(&self, watermark: u64, packet: &mut Vec<u8>) {
        let header =
            DataHeader { index: self.remote_index, truncated_counter: self.next_counter as u16 };
        packet.clear();
        encode_into(&(header, watermark.wrapping_sub(self.local_initial_watermark)), packet);
    }

    /// The header needs no associated data: its index selects the key, and its counter the nonce.
    pub fn encrypt_packet(&mut self, packet: &mut Vec<u8>) {
        let nonce = create_nonce(&self.keys, self.next_counter);
        self.next_counter += 1;
        let tag = create_cipher(&self.keys.send)
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut packet[DATA_HEADER_BYTES..])
            .expect("a packet is below the cipher's length limit");
        packet.extend_from_slice(tag.as_ref());
    }

    pub fn decrypt_packet<'a>(
        &mut self,
        header: DataHeader,
        packet: &'a mut [u8],
    ) -> Result<Plaintext<'a>, DecryptError> {
        let expected_counter = self.received_counters.next;
        let difference = header.truncated_counter.wrapping_sub(expected_counter as u16) as i16;
        let counter = expected_counter.wrapping_add_signed(difference.into());
        let mut frames: &[u8] = create_cipher(&self.keys.receive)
            .open_in_place(
                create_nonce(&self.keys, counter),
                Aad::empty(),
                &mut packet[DATA_HEADER_BYTES..],
            )
            .map_err(|_| DecryptError::NotAuthentic)?;
        if !self.received_counters.insert(counter) {
            return Err(DecryptError::Replayed);
        }
        let offset = decode_next(&mut frames).map_err(|_| DecryptError::NotAuthentic)?;
        let watermark = self.remote_initial_watermark.wrapping_add(offset);
        Ok(Plaintext { watermark, frames, skipped_count: difference })
    }
}

/// ChaCha20 has no key schedule, so this is a copy. A stored `LessSafeKey` has the size of AES's.
fn create_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
}

fn create_nonce(keys: &SessionKeys, counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[0] = next::get_nonce_prefix(keys.version);
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
