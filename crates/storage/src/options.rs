//! The parameters of [`crate::Store::open`].

/// What to do with the identity that the data directory holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OpenMode {
    /// Refuses a copied directory with [`crate::StorageError::Copied`].
    #[default]
    Normal,
    /// Keeps the replica ID of a copied directory.
    DeclareCopyCurrent,
    /// Retires the replica ID if the directory is a copy.
    RetireCopy,
    /// Retires the replica ID unconditionally, for example after a peer proved a rollback.
    Retire,
    /// For a store that reported corruption. Keeps the replica ID only if it repairs the log.
    RepairOrRetire,
}

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The source of replica IDs and boot IDs. It must be a fresh random number at each open.
    pub seed: u64,
    pub mode: OpenMode,
    /// If false, unreadable bytes fail the open, so that the caller can retry it.
    pub treats_unreadable_as_corrupt: bool,
    /// If false, a directory of an earlier format fails the open, and stays as it is. After a
    /// conversion, earlier releases refuse the directory.
    pub permits_conversion: bool,
    /// The result of [`crate::read_hardware_id`].
    pub hardware_id: Option<String>,
    /// The unit that a power loss can tear. It applies when a replica ID is created.
    pub page_bytes: u64,
    /// The length of a log file at which a checkpoint starts.
    pub log_bytes: u64,
    /// The unit of bulk I/O: log preallocation, and one step of a job or of the scrub.
    pub step_bytes: u64,
    /// The length of values that one partition should have.
    pub partition_bytes: u64,
    /// A partition is folded before it spans more checkpoints, which bounds the reads of a load.
    pub max_checkpoint_count: usize,
    /// Small partitions merge, each by its own fold. A partition with bases in more files of folds is
    /// folded again, which bounds the number of files.
    pub max_fold_file_count: usize,
    /// The number of files with header blocks above which they are merged.
    pub max_header_file_count: usize,
}

impl StoreOptions {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            mode: OpenMode::Normal,
            treats_unreadable_as_corrupt: false,
            permits_conversion: false,
            hardware_id: None,
            page_bytes: 4096,
            log_bytes: 4 << 20,
            step_bytes: 256 << 10,
            partition_bytes: 1280 << 10,
            max_checkpoint_count: 160,
            max_fold_file_count: 8,
            max_header_file_count: 8,
        }
    }

    /// True if an open takes `error` as the permanent loss of the data that it concerns.
    pub fn is_data_loss(&self, error: &crate::StorageError) -> bool {
        error.is_corruption() || self.treats_unreadable_as_corrupt && error.is_unreadable()
    }

    /// Returns the memory of a log file's records at which a checkpoint starts.
    pub(crate) fn get_memtable_bytes(&self) -> u64 {
        self.log_bytes / 8 * 5
    }

    /// Returns the length of chunks that a fold holds in memory.
    pub(crate) fn get_fold_bytes(&self) -> u64 {
        self.log_bytes / 8 * 3
    }

    pub(crate) fn get_chunk_cache_bytes(&self) -> u64 {
        self.log_bytes
    }

    pub(crate) fn get_header_block_bytes(&self) -> usize {
        self.step_bytes as usize / 4
    }

    /// Returns sizes at which a few dozen commits reach checkpoints and folds.
    pub fn new_small(seed: u64) -> Self {
        Self {
            page_bytes: 128,
            log_bytes: 2048,
            step_bytes: 512,
            partition_bytes: 1024,
            max_checkpoint_count: 6,
            max_fold_file_count: 1,
            max_header_file_count: 2,
            ..Self::new(seed)
        }
    }
}
