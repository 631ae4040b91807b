//! Finding files of another version among a replica's, without opening the replica.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use trefoil_model::Result;
use trefoil_model::format::{HEADER_LEN, check_version};

use super::directory::{Kind, MANIFEST};

/// Fails if the manifest in `dir`, or one of up to `most` other files there, is of another version.
/// Changes nothing, and returns how many others it read. Damage is left for opening to find.
pub fn check_format(dir: &Path, most: usize) -> Result<usize> {
    check_file(&dir.join(MANIFEST))?;
    if most == 0 {
        return Ok(0);
    }
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let numbered = entries.filter(|it| it.file_name().to_str().and_then(Kind::number_in).is_some());
    numbered.take(most).try_fold(0, |count, entry| check_file(&entry.path()).map(|()| count + 1))
}

fn check_file(path: &Path) -> Result<()> {
    let mut header = [0; HEADER_LEN];
    match File::open(path).and_then(|mut file| file.read_exact(&mut header)) {
        Ok(()) => check_version(path.display(), &header),
        Err(_) => Ok(()),
    }
}
