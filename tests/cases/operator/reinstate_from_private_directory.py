"""A command without --config must use /etc/fleetbrain if it cannot search its working directory.

The guide runs `ledger reinstate` as the brain's user, and `sudo -u` keeps a working directory such
as /root. `config check` finds its file in the same way, and changes nothing.

The control can search the working directory.
"""

import subprocess

from case_harness import IS_CONTROL, PROJECT, create_case_directory, finish_case

directory = create_case_directory()
directory.chmod(0o700 if IS_CONTROL else 0)
capabilities = "-dac_override,-dac_read_search"
result = subprocess.run(
    ["setpriv", f"--bounding-set={capabilities}", f"--inh-caps={capabilities}",
     PROJECT.binary_directory / "fleetbrain", "config", "check"],
    cwd=directory, env=PROJECT.create_environment(), capture_output=True, text=True)
output = (result.stdout + result.stderr).strip()
finish_case("/etc/fleetbrain/" in output, output)
