//! Remembers what a migration has left in the target, so that a later run can tell that nobody else has changed it.
//!
//! A receipt is an empty file, named by a hash of the cluster, the table and a slice's rows. Without one, a run only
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

    pub fn replace(&self, earlier: &Self) {
        if let (Some(file), Some(earlier)) = (&self.0, &earlier.0) {
            let _ = fs::remove_file(earlier);
            let _ = file.parent().map(fs::create_dir_all);
            let _ = fs::write(file, "");
        }
    }
}
