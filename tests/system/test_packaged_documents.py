"""The documents as the package installs them."""

import re
import subprocess
from pathlib import Path

from local_cluster import SOURCE_DIRECTORY


def test_every_relative_link_has_an_installed_target(tmp_path: Path) -> None:
    directory = tmp_path / "fleetbrain"
    subprocess.run(["cmake", f"-Ddocuments_directory={directory}",
                    "-P", SOURCE_DIRECTORY / "cmake/install_documents.cmake"], check=True)
    targets = [(page.parent / target).resolve() for page in directory.rglob("*.md")
               for target in re.findall(r"\]\(([^)#:]+)[#)]", page.read_text())]
    assert directory / "examples/toy_arm/toy_arm.py" in targets
    assert [target for target in targets if not target.exists()] == []
