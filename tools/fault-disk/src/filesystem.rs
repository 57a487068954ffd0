//! Translates FUSE requests into operations on a [`Device`].
//!
//! The kernel caches neither attributes nor data, so a reverted write is gone at once.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use fuser::*;

use crate::device::{Access, Device};

const CACHE_TIMEOUT: &Duration = &Duration::ZERO;
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

/// The reply types share no trait, so this is a macro.
macro_rules! send_reply {
    ($reply:ident, $result:expr, |$value:pat_param| $success:expr) => {
        match $result {
            Ok($value) => $success,
            Err(error) => $reply.error(error),
        }
    };
}

pub struct Passthrough(pub Arc<Device>);

impl Filesystem for Passthrough {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let result = self.0.run_operation(Access::Metadata, |state| {
            state.get_path_attributes(&state.get_child_path(parent, name)?)
        });
        send_reply!(reply, result, |entry| reply.entry(CACHE_TIMEOUT, &entry, Generation(0)));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let result = self.0.run_operation(Access::Metadata, |state| state.get_attributes(inode));
        send_reply!(reply, result, |attributes| reply.attr(CACHE_TIMEOUT, &attributes));
    }

    fn statx(
        &self,
        _: &Request,
        inode: INodeNo,
        _: Option<FileHandle>,
        _: StatxMask,
        reply: ReplyStatx,
    ) {
        let result = self.0.run_operation(Access::Metadata, |state| {
            let mut attributes = StatxAttr::from(state.get_attributes(inode)?);
            attributes.btime = Some(attributes.attr.crtime);
            Ok(attributes)
        });
        send_reply!(reply, result, |attributes| reply.statx(CACHE_TIMEOUT, &attributes));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let result = self.0.run_operation(Access::Modify, |state| {
            if let Some(length) = changes.size {
                state.undo_log.set_length(&state.get_file(inode, handle)?, length)?;
            }
            if let Some(mode) = changes.mode {
                let permissions = Permissions::from_mode(mode.bits().into());
                fs::set_permissions(state.inodes.get_path(inode)?, permissions)?;
            }
            state.get_attributes(inode)
        });
        send_reply!(reply, result, |attributes| reply.attr(CACHE_TIMEOUT, &attributes));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let result = self.0.run_operation(Access::Allocate, |state| {
            let path = state.get_child_path(parent, name)?;
            DirBuilder::new().mode(mode.bits().into()).create(&path)?;
            state.undo_log.record_creation(&path);
            state.get_path_attributes(&path)
        });
        send_reply!(reply, result, |entry| reply.entry(CACHE_TIMEOUT, &entry, Generation(0)));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let result = self.0.run_operation(Access::Allocate, |state| {
            let path = state.get_child_path(parent, name)?;
            File::options().write(true).create_new(true).mode(mode.bits().into()).open(&path)?;
            state.undo_log.record_creation(&path);
            let attributes = state.get_path_attributes(&path)?;
            Ok((attributes, state.open_handle(attributes.ino)?))
        });
        send_reply!(reply, result, |(attributes, handle)| {
            reply.created(CACHE_TIMEOUT, &attributes, Generation(0), handle, OPEN_FLAGS);
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let result = self.0.run_operation(Access::Modify, |state| {
            let path = state.get_child_path(parent, name)?;
            state.undo_log.remove_entry(&path)?;
            state.inodes.remove_path(&path);
            Ok(())
        });
        send_reply!(reply, result, |()| reply.ok());
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let result = self.0.run_operation(Access::Modify, |state| {
            let source = state.get_child_path(parent, name)?;
            let destination = state.get_child_path(new_parent, new_name)?;
            state.undo_log.rename_entry(&source, &destination)?;
            state.inodes.rename_path(&source, &destination);
            Ok(())
        });
        send_reply!(reply, result, |()| reply.ok());
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let result = self.0.run_operation(Access::Metadata, |state| state.open_handle(inode));
        send_reply!(reply, result, |handle| reply.opened(handle, OPEN_FLAGS));
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.lock_state().open_files.remove(&handle);
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let result = self.0.run_operation(Access::Read, |state| {
            state.read_data(&state.get_file(inode, Some(handle))?, offset, length)
        });
        send_reply!(reply, result, |data| reply.data(&data));
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let result = self.0.run_operation(Access::Allocate, |state| {
            state.write_data(&state.get_file(inode, Some(handle))?, offset, data)
        });
        send_reply!(reply, result, |()| reply.written(data.len() as u32));
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let result = self.0.run_operation(Access::Sync, |state| state.sync_file(inode));
        send_reply!(reply, result, |()| reply.ok());
    }

    fn fsyncdir(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let result = self.0.run_operation(Access::Sync, |state| {
            state.sync_file(inode)?;
            state.undo_log.commit_directories()
        });
        send_reply!(reply, result, |()| reply.ok());
    }

    /// The offset of an entry is its inode number, which stays valid while entries are removed.
    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let result = self.0.run_operation(Access::Metadata, |state| {
            let mut entries = Vec::new();
            for entry in fs::read_dir(state.inodes.get_path(inode)?)? {
                let entry = entry?;
                entries.push((state.get_path_attributes(&entry.path())?, entry.file_name()));
            }
            entries.sort_by_key(|(attributes, _)| attributes.ino.0);
            for (attributes, name) in entries.iter().filter(|(entry, _)| entry.ino.0 > offset) {
                if reply.add(attributes.ino, attributes.ino.0, attributes.kind, name) {
                    break;
                }
            }
            io::Result::Ok(())
        });
        send_reply!(reply, result, |()| reply.ok());
    }
}
