//! Maps inode numbers to backing paths. A number is never reused, so the kernel cannot confuse a
//! new file with a cached one.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use fuser::INodeNo;

pub struct InodeTable {
    paths: HashMap<INodeNo, PathBuf>,
    last_number: u64,
}

impl InodeTable {
    pub fn new(root_path: PathBuf) -> Self {
        Self { paths: HashMap::from([(INodeNo::ROOT, root_path)]), last_number: INodeNo::ROOT.0 }
    }

    pub fn get_path(&self, inode: INodeNo) -> io::Result<&Path> {
        Ok(self.paths.get(&inode).ok_or(io::ErrorKind::NotFound)?)
    }

    pub fn get_or_insert(&mut self, path: &Path) -> INodeNo {
        if let Some((&inode, _)) = self.paths.iter().find(|(_, known_path)| *known_path == path) {
            return inode;
        }
        self.last_number += 1;
        self.paths.insert(INodeNo(self.last_number), path.to_owned());
        INodeNo(self.last_number)
    }

    pub fn remove_path(&mut self, path: &Path) {
        self.paths.retain(|_, known_path| known_path != path);
    }

    pub fn rename_path(&mut self, source: &Path, destination: &Path) {
        self.remove_path(destination);
        for path in self.paths.values_mut() {
            if let Ok(suffix) = path.strip_prefix(source) {
                *path = destination.iter().chain(suffix).collect();
            }
        }
    }
}
