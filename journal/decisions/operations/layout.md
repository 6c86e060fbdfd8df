# Layout, names and build time

## The move

One script moved the files, rewrote the includes and renamed the identifiers (commit 4aaa687). The
history hashes of 12 scenarios were compared between its parent and it, and all are equal: `small`,
`paused_brain`, `ledger_faults`, `access_point_reboot`, `camera`, `overload_150`, `overload_300`, `peak_500`,
`peak_800`, `rack_failure`, `demo` and `fleet`. `design_point` was not compared.

The suggested layout had no directory for three things. Interpolation and joint limits are shared by robots,
brains and adapters, and are not plumbing: `motion`. The peer transport uses the cluster's keys:
`server/peer`. Raft, the ledger and the checker share the number ranges of a generation: `ledger/numbering`.

`brain/transport` and `brain/scheduler` still include each other, through the robot table.
`observe_uplink` and `observe_downlink` remain as simulator hooks: the history needs the decrypted messages,
and each costs one empty virtual call a message, off the tick.

Writing the draining logic once changed the simulator's drain timing, so it preceded the move.

## Build time

At the release, `src/` and `proto/` took 1,406 of 2,163 compile seconds. Each file
parsed and instantiated the same headers again. A precompiled header saves the parsing but not the instantiation or the code
generation, so it was not tried. With one translation unit a target, the same directories took 619 s on a
busy host, although they had grown by then. Twelve names in anonymous namespaces had to change.
The cost is that an edit recompiles its whole target, 10 to 60 s; the `incremental` preset avoids that.

`CCACHE_DISABLE=1 taskset -c A,B scripts/demo.sh` at 4dae93a took 307, 310 and 311 s on an otherwise idle AMD EPYC
guest, three copies side by side, of which 280 to 284 s were the build. On a saturated host it took 375 s. The release
took 863 s on another 2-core machine, with its packages' installation.
