//! The memory in which strips are read and added. A refresh would spend longer on making it than on its rows,
//! so each thread keeps one.

use std::cell::Cell;

use super::strips::Room;
use crate::memtable::FrameReader;
use crate::segment::StripReader;

#[derive(Default)]
pub struct Workspace {
    pub blocks: StripReader,
    pub frames: FrameReader,
    pub room: Room,
}

thread_local! {
    static SPARE: Cell<Option<Box<Workspace>>> = const { Cell::new(None) };
}

impl Workspace {
    pub fn take() -> Box<Self> {
        SPARE.take().unwrap_or_default()
    }

    /// For one whose reading has ended without an error.
    pub fn give_back(workspace: Option<Box<Self>>) {
        if workspace.is_some() {
            SPARE.set(workspace);
        }
    }
}
