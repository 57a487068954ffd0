//! A cellswarm cluster as a [`Target`].

use cellswarm_client::{CellName, Client, ClientConfig, ClientError, ErrorCode, Message, Reply};
use serde::Deserialize;

use crate::{
    Failure, StateLayout, StateSize, Target, Workload, format_instance_name, format_type_name,
};

const SMALL_VALUE_BYTES: usize = 128;

/// A method name and its payload.
pub type MethodCall = (&'static str, String);

/// The methods with which a cell type provides a counter.
pub trait CounterMethods: 'static {
    const TYPE_NAME: &'static str;
    /// A read-only method without a payload.
    const READ_METHOD: &'static str;

    /// The call must be idempotent.
    fn build_create_call(&self, cell_number: u64) -> MethodCall;
    /// The call must increment the counter by 1.
    fn build_write_call(&self, cell_number: u64) -> MethodCall;
    /// Parses the reply of any of the three methods.
    fn parse_counter(reply: &Reply) -> Result<u64, ClientError>;
}

/// The example type `blob`, whose state is incompressible.
#[derive(Clone, Copy)]
pub struct BlobMethods {
    pub size: StateSize,
    pub layout: StateLayout,
}

impl CounterMethods for BlobMethods {
    const TYPE_NAME: &'static str = "blob";
    const READ_METHOD: &'static str = "get";

    fn build_create_call(&self, cell_number: u64) -> MethodCall {
        let state_bytes = self.size.get_byte_count(cell_number);
        let value_bytes =
            if self.layout == StateLayout::Keys { SMALL_VALUE_BYTES } else { state_bytes };
        let (key_count, seed) = (state_bytes / value_bytes, rand::random::<u64>());
        (
            "fill",
            format!(r#"{{"key_count":{key_count},"value_bytes":{value_bytes},"seed":{seed}}}"#),
        )
    }

    fn build_write_call(&self, cell_number: u64) -> MethodCall {
        let offset = rand::random_range(0..self.size.get_byte_count(cell_number));
        match self.layout {
            StateLayout::Keys => ("edit", format!(r#"{{"index":{}}}"#, offset / SMALL_VALUE_BYTES)),
            StateLayout::Value => ("edit", format!(r#"{{"offset":{offset}}}"#)),
            StateLayout::Rewrite => ("rewrite", format!(r#"{{"seed":{}}}"#, rand::random::<u64>())),
        }
    }

    fn parse_counter(reply: &Reply) -> Result<u64, ClientError> {
        #[derive(Deserialize)]
        struct Counter {
            value: u64,
        }
        Ok(reply.parse_json::<Counter>()?.value)
    }
}

/// Addresses the cells `TYPE/PREFIX-NUMBER`.
pub struct SwarmTarget<M> {
    methods: M,
    name_prefix: String,
    type_count: u64,
    node_numbers: Vec<usize>,
    /// One client per sender. They share their connections.
    senders: Vec<Client>,
}

impl<M: CounterMethods> SwarmTarget<M> {
    pub fn new(
        config: ClientConfig,
        workload: &Workload,
        name_prefix: &str,
        methods: M,
    ) -> anyhow::Result<Self> {
        CellName::new(M::TYPE_NAME, &format!("{name_prefix}-{}", u64::MAX))?;
        let cell_cache_capacity = workload.cells.clone().count();
        let client = Client::new(ClientConfig { cell_cache_capacity, ..config })?;
        let senders = (0..workload.hot_sender_count).map(|_| client.with_new_sender()).collect();
        Ok(Self {
            methods,
            name_prefix: name_prefix.to_owned(),
            type_count: workload.type_count,
            node_numbers: workload.node_numbers.clone(),
            senders,
        })
    }

    fn build_cell_name(&self, cell_number: u64) -> CellName {
        let type_name = format_type_name(M::TYPE_NAME, cell_number, self.type_count);
        CellName::new(
            &type_name,
            &format_instance_name(&self.name_prefix, cell_number, &self.node_numbers),
        )
        .expect("the constructor validates the prefix")
    }
}

impl<M: CounterMethods> Target for SwarmTarget<M> {
    type Write = Message;

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        let (method, payload) = self.methods.build_create_call(cell_number);
        let (client, cell) = (&self.senders[0], self.build_cell_name(cell_number));
        let mut message = client.prepare_message_for_new_cell(&cell, method, payload);
        Ok(M::parse_counter(&client.send_message(&mut message).await?)?)
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        let cell = self.build_cell_name(cell_number);
        Ok(M::parse_counter(&self.senders[0].call(&cell, M::READ_METHOD, "").await?)?)
    }

    async fn prepare_write(
        &self,
        cell_number: u64,
        sender_index: usize,
    ) -> Result<Message, Failure> {
        let (method, payload) = self.methods.build_write_call(cell_number);
        let cell = self.build_cell_name(cell_number);
        Ok(self.senders[sender_index % self.senders.len()]
            .prepare_message(&cell, method, payload)
            .await?)
    }

    async fn send_write(&self, write: &mut Message) -> Result<Option<u64>, Failure> {
        match self.senders[0].send_message(write).await {
            Err(error) if error.get_code() == ErrorCode::AlreadyApplied => Ok(None),
            result => Ok(Some(M::parse_counter(&result?)?)),
        }
    }

    fn close_connections(&self) {
        self.senders[0].close_connections();
    }

    fn list_statistics(&self) -> Vec<(&'static str, u64)> {
        let statistics = self.senders[0].get_statistics();
        vec![("hedges", statistics.hedge_count), ("retries", statistics.retry_count)]
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self {
            code: error.get_code().as_str(),
            message: error.to_string(),
            is_transient: error.is_transient(),
            is_outcome_unknown: matches!(error, ClientError::OutcomeUnknown(_)),
        }
    }
}
