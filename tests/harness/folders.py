"""Looking into folders that a running node may change meanwhile."""

import glob
from pathlib import Path


def listing(folder: Path, pattern: str) -> list[Path]:
    """As `Path.glob`, which raises if a folder is deleted while it walks. This passes over that folder."""
    return [folder / name for name in sorted(glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True))]
