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

The same again in a new chroot of 115 packages, on 2 cores, at a load average of 8 to 24 and normal priority:

| Commit | State of the chroot | `demo.sh` | `test.sh` |
|---|---|---|---|
| 56d5fd5 | No dependency, no compiler cache | Passed in 863 s | **1 of 616 tests failed**, after 842 s |
| 25d8f7f | The same clone and build, updated | Not run | 616 of 616 passed, in 401 s |

`test_violation_exits_3` edited a history to a horizon of 50 ms, which the new horizon rule below refuses.
That test had not been run with the rule. 65686b4 gives it a valid horizon.

## Second pass: ordinary mistakes

The first pass followed the guides correctly. This one, at 17e3ee6 on a loopback cluster of four brains,
made about 200 mistakes with the CLI, `curl`, the Python client, the robot bindings, a Python policy and
the configuration. Most got an error that named the cause and changed nothing. These did not:

| Mistake | What happened | Fix |
|---|---|---|
| `journal_path` names the credentials, or any other text file | The runtime started, and **replaced the file** with an empty journal | A text file is refused. Refusing all content without an intact record was rejected: a torn journal must not stop a robot |
| A site's `id` is edited, then `config reload` | Every brain accepted it, and the site went offline until the edit was undone | The reload refuses another `id` or `group_id` |
| 1,000 valid tasks with non-ASCII payloads, in Python | 413: escapes tripled the body | The client sends compact UTF-8 |
| A wrong token | `status` printed "4 down" and "no leader answers" | It prints only the 401 |
| `task resolve` of a queued task | "attempt must be an integer from 1", which the user had not given | It names the state |
| A misspelled command | "A subcommand is required" | It names the word |
| A policy raises an exception or exits | The log line ended in "timeout 300000 ms" | Only a timeout names the timeout |
| A policy returns one chunk, or nothing | "has no len()" | It says that a list is expected |
| `horizon_ms = 0.8` | "found 0.80000000000000004" | Shortest form |

These drills worked as printed: the learned policy, the openpi configuration, the commands of
`--keep-running`, a lost disk that was bootstrapped by mistake, two lost disks with a forced recovery,
and the dashboard during an outage. Every metric in the alert rules exists. `variants` wrote 101 forms
of a scenario, a configuration and two task files, and none was misread.

### Scenarios written from the reference alone

One scenario used every documented key and all twelve fault kinds. It passed in both modes, with
2,566 ppm of avoidable fallback in virtual time and 2,736 ppm with real processes. Then 29 scenarios each
set one or two keys to an extreme, in both modes:

| Setting | Virtual time | Real processes | Fix |
|---|---|---|---|
| `rate_hz = 2` with the default horizon; 5 Hz with 300 ms | Ran | Every brain refused its configuration, which required two periods | One rule for both files: more than one period. `config check` warns below two |
| `peer_delay_ms = 500` | No leader after 60 s | No result within 60 s | None: the round trip exceeds the peer timeout |
| Wi-Fi `base_delay_ms = 500` | P5 violated: every chunk is late | Passed, in fallback | None: the round trip exceeds the horizon, which the guarantees exclude |

`rate_hz = 1` with the default horizon aborted `fleetsim` on a `CHECK`. The same rule now names the line.

A slow policy (2 Hz, a horizon of 3 s, batches of 280 ms, 40 kB observations, one crash) was reported
to violate P4 in its real run and in 3 of 60 virtual seeds, by up to 289 ms. So was one of about 100
random scenarios with other rates and horizons. In the three histories that were read, the robot was under
cloud control when the fault ended. It fell back 1.4 to 1.6 s later, after a scene change or on a slowed
brain, and the checker counted from the end of the earlier fault.
[recovery_margin.md](../decisions/link/recovery_margin.md#low-rates-and-long-horizons) has the fixes and the limit that remains.
