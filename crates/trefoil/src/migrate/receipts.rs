//! Remembers what a migration has left in the target, so that a later run can tell that nobody else has changed it.
//!
//! A receipt is an empty file, named by a hash of the cluster, the table and some of its rows. Without one, a run only
//! asks for `--overwrite`, so a failure to keep it is none of the migration's.

use std::path::PathBuf;
use std::{env, fs};

use xxhash_rust::xxh3::xxh3_128;

pub struct Receipt(Option<PathBuf>);

impl Receipt {
    pub fn of(cluster: &str, table: &str, digest: u128) -> Self {
        let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from);
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let hash = xxh3_128(format!("{cluster} {table} {digest}").as_bytes());
        Self(state.map(|it| it.join(format!("trefoil/migrated/{hash:032x}"))))
    }

    pub fn exists(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.exists())
    }

    pub fn remove(&self) {
        let _ = self.0.as_ref().map(fs::remove_file);
    }

    pub fn keep(&self) {
        if let Some(file) = &self.0 {
            let _ = file.parent().map(fs::create_dir_all);
            let _ = fs::write(file, "");
        }
    }
}
