//! The Noise handshake, with ephemeral keys from a seeded generator.
//!
//! The first message proves that its author holds the swarm key, but can be replayed. The second
//! message, and each data packet, depends on both ephemeral keys and is therefore fresh.

use cellswarm_types::codec::{decode, encode};
use cellswarm_types::version::ClusterVersion;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::SwarmKey;
use crate::wire::{Hello, MAX_DATAGRAM_BYTES, SetupHeader};

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";

#[derive(Clone, Copy)]
pub enum Role {
    Initiator,
    Responder,
}

pub struct SessionKeys {
    pub send: [u8; 32],
    pub receive: [u8; 32],
    pub swarm_key_fingerprint: u64,
    /// The format of the session's packets, which the initiator has chosen.
    pub version: ClusterVersion,
}

pub struct NoiseHandshake {
    state: Box<HandshakeState>,
    pub version: ClusterVersion,
    swarm_key_fingerprint: u64,
}

impl NoiseHandshake {
    pub fn new(role: Role, version: ClusterVersion, key: &SwarmKey, rng: &mut StdRng) -> Self {
        let parameters = NOISE_PROTOCOL.parse().expect("NOISE_PROTOCOL is a valid name");
        let prologue = encode(&("cellswarm", version));
        let state = Builder::with_resolver(parameters, Box::new(SeededResolver(rng.random())))
            .psk(0, key.as_bytes())
            .and_then(|builder| builder.prologue(&prologue))
            .and_then(|builder| match role {
                Role::Initiator => builder.build_initiator(),
                Role::Responder => builder.build_responder(),
            })
            .expect("SeededResolver provides every primitive of NOISE_PROTOCOL");
        Self { state: Box::new(state), version, swarm_key_fingerprint: key.compute_fingerprint() }
    }

    /// Returns the setup packet that carries this side's Noise message.
    pub fn write_hello(&mut self, header: SetupHeader, hello: &Hello) -> Vec<u8> {
        let mut message = [0; MAX_DATAGRAM_BYTES];
        let length = (self.state.write_message(&encode(hello), &mut message))
            .expect("a payload within MAX_HANDSHAKE_PAYLOAD_BYTES fits a datagram");
        [&header.encode(), &message[..length]].concat()
    }

    /// Returns `None` if `message` is not authentic. Another message can then be read.
    pub fn read_hello(&mut self, message: &[u8]) -> Option<Hello> {
        let mut plaintext = [0; MAX_DATAGRAM_BYTES];
        let length = self.state.read_message(message, &mut plaintext).ok()?;
        decode(&plaintext[..length]).ok()
    }

    /// Call after both messages. Raw keys allow in-place encryption and small sessions.
    pub fn into_keys(mut self) -> SessionKeys {
        let (first, second) = self.state.dangerously_get_raw_split();
        let (send, receive) =
            if self.state.is_initiator() { (first, second) } else { (second, first) };
        SessionKeys {
            send,
            receive,
            swarm_key_fingerprint: self.swarm_key_fingerprint,
            version: self.version,
        }
    }
}

struct SeededResolver([u8; 32]);

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(StdRng::from_seed(self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

struct SeededRandom(StdRng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(output);
        Ok(())
    }
}
