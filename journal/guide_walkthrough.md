# Following the guides as a new user

The problem: tests start brains as their own user, on loopback, from the build tree. The guides use
packages, `ssh`, `sudo` and systemd, and had never been run that way.

The setup was five Debian 12 containers (`debootstrap`, `systemd-nspawn --boot`) on a private bridge:
an operator and four brains, each with `sshd` and a user with `sudo`. The code blocks of the deployment
guide from step 2 on, and of the rolling upgrade, were extracted from the pages and run unchanged. The
containers had no route out, so the packages' dependencies were in apt's cache. They could not set
`net.core.rmem_max`, so the sysctl file is still untested.

The deployment guide worked word for word, up to the first saved pick. So did adding a site, adding,
draining and removing a brain, `ledger replace`, backup, forced recovery, tokens, replacing the cluster
secret, a restart by systemd after SIGKILL, the Python client, and Prometheus with the 13 rules. A
rolling restart under 12 arms cost no fallback tick. On the build host, the learned policy example,
the build of the SDK example and the scenario of `docs/scenarios.md` worked too.

| Step | What happened | Fix |
|---|---|---|
| Restore | It failed as the operator, and as `fleetbrain`, who could not read the backup. With `sudo` it reported success, and then no replica could open its files | Root is refused on another user's data directory; the guide copies the file and uses `sudo -u` |
| Renew the certificate | `config reload` reached no brain: the CLI already trusted only the new certificate | The guide passes the old one |
| Upgrade | The package is not in the cluster directory. `scp` failed, and the loop restarted each brain on the stale file in `/tmp` | A path, and `break` on failure |
| Wait for `/readyz` | The certificate does not name an added host, so the loop would never end | `curl` verifies `fleetbrain.internal` |
| Python policy | `pip install` is refused on Debian 12 outside a virtual environment | The Debian package |
| | The policy died when it wrote to `~/.cache`, which the unit makes read-only | `CacheDirectory` and `XDG_CACHE_HOME` |
| API example | `curl` refused the self-signed certificate | `--cacert` |
| Runbook | `config check` on a brain's host cannot read the secrets | `sudo` |
| Other joints than the policy's | The refusal named neither the joint nor the counts | The brain sends its joints in that refusal, and the robot names the first difference |
| Task file | A type error was named by its index in a page of 1,000, after earlier pages had been submitted. A repeated field was dropped silently | The CLI validates the whole file with the API's code, and names the line |

## Files as people save them

126 variants of a configuration, a scenario, a credentials file and two task files changed one thing
each, such as line endings, letter case or quotes. None was misread. Each refusal names the line or the
key. Bare carriage returns, Markdown fences and numbers in quotes are refused, as TOML and JSON
require. A payload in another Unicode normal form conflicts with the submitted one, because content is
compared byte for byte.

## The README's two commands

In a minimal Debian 12 chroot of 89 packages, as a user with `sudo`, on 2 cores of a shared host. The
run had a nice value of -10, and the host's load average was between 4 and 81.

| Commit | State of the chroot | `demo.sh` | `test.sh` |
|---|---|---|---|
| b883d6d | No dependency, no compiler cache | Passed in 857 s | **1 of 579 tests failed**, after 668 s |
| 4bdc183 | A new clone; packages and cache of the first run | Passed in 94 s | 584 of 584 passed, in 431 s |

The failure was `audit.short`, and repeated. The audit's task ids lacked the prefix that `fleetsim`'s
final read lists, so their picks looked lost. cf70a81 had corrected the test.
