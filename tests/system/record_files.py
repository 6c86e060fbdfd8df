"""Reads and edits the records in revoked_keys/ (docs/design/storage.md)."""

import hashlib
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path


def list_records(parent_directory: Path, pattern: str) -> set[str]:
    """Returns the records that match the wildcard `pattern`."""
    while True:
        with suppress(FileNotFoundError):  # A brain has merged the files.
            return {line for path in parent_directory.glob("revoked_keys/*.records")
                    for line in path.read_text().splitlines() if fnmatch(line, pattern)}


def remove_records(parent_directory: Path, pattern: str) -> None:
    """No brain may be writing to `parent_directory`."""
    for path in list(parent_directory.glob("revoked_keys/*.records")):
        content = "".join(f"{line}\n" for line in path.read_text().splitlines()
                          if not fnmatch(line, pattern))
        path.unlink()
        checksum = hashlib.sha256(content.encode()).hexdigest()
        path.with_name(f"{path.name.rpartition('-')[0]}-{checksum}.records").write_text(content)
