# Review of the server, the transports and the command line

The problem: `src/server`, `src/http`, `src/net`, `src/protocol` and `src/cli` had not been reread since
the speed work, and the simulator replaces most of them, so no seed can find their bugs. A model that
had written none of them read all 7,700 lines.

## Bugs

Each test was run on the old code first, and failed.

| Bug | Reproduction | Fix |
|---|---|---|
| CLI11 parses integers with base 0, and takes an empty argument for 0. `robot disable north 010` named robot 8, while `robot enroll north 010` named robot 10. `brain drain "$UNSET"` named brain 0 | `test_integer_arguments_are_decimal` | One pass over all commands makes every integer option decimal |
| A reload read its files and resolved their host names on the ledger thread. `config reload` reaches every brain at once, so a slow name server would stall every replica | `test_the_ledger_works_while_a_reload_is_blocked`, with a FIFO in place of the name server: no answer for 60 s | `ConfigReloader` reads on its own thread. Requests during a reload share the next one |
| `token` and `site add` read, changed and replaced a file without a lock, so a concurrent command could undo a revocation | `test_concurrent_edits_are_all_saved`; the old code failed on a repeated site id | `lock_file` |
| `sudo fleetbrain token create` on a brain's host left `tokens.toml` with owner root and mode 0600, which the brain cannot read | `test_edits_by_root_keep_the_owner_and_mode` | `update_file` keeps owner and mode |
| A command whose stdout was a full disk exited with 0 if its output fitted the buffer | `test_a_failed_write_to_stdout_is_an_error` | `flush_output` checks `fflush` |
| A chunked request reserved 8 MiB whatever its size, so the 17th concurrent one got 429 | `ChargesAChunkedBodyToTheBudgetOnlyOnceItIsLarge` | It reserves once it exceeds 16 KiB |
| For an encrypted `tls.key`, OpenSSL asked for the passphrase on the terminal, on the ledger thread | `RefusesAnEncryptedKeyWithoutAskingForItsPassphrase`; the old code printed the prompt | A password callback, and an error that names the cause |
| `FLEETBRAIN_TOKEN` from a file with CRLF gave "bad line ending" | `test_token_variable_may_end_in_a_line_break` | Trimmed like `--token-file` |
| The CLI sent the IP address in `Host`. [An earlier entry](library_assumptions.md) reported that as fixed, without a test | A test of the header failed | Fixed with the merge of the HTTP clients: `ClientSendsTheHostOfTheUrl` |

Three more were found by reading, and not reproduced:

- A reload could raise `max_batch` above the sizes that a Python policy is warmed up for, in each later
  restart of its process too. It is now refused (`ServerConfigTest`).
- `ReadPacer` kept the `max_batch` of the start, which matters only above 128. No test covers the fix.
- An authentic peer message that did not parse was dropped silently. It is now logged, without a test.

Two simpler fixes were rejected. Keeping the owner in every `replace_file` would let `robot enroll` give
a key to whoever had created the output file first. Locking the directory in place of the file would
block forever where that directory is also a running brain's data directory.

## Nonces after a memory snapshot

Two restores of one snapshot continue `SecureRandom` from the same state. Two different frames under
one nonce reveal their XOR and that nonce's Poly1305 key, and the robot key outlives the restore.

Nanoseconds a call, the best of 9 runs of 50,000, at a load average of 31:

| Option | 32 bytes | 400 | 800 | 1,347 | Verdict |
|---|---|---|---|---|---|
| Sealing alone | 854 | 1,535 | 1,854 | 2,706 | |
| `getrandom` for each nonce | 496 | 480 | 392 | 531 | Needs a kernel and a hypervisor that reseed on a restore, and a second path for the simulator |
| Keyed BLAKE2b of the frame | 663 | 1,484 | 2,266 | 3,304 | Doubles the cost of sealing |
| `std::hash` of the frame, then SipHash | 27 | 98 | 166 | 318 | Collisions of `std::hash` can be constructed |
| SipHash of the frame, XORed into the nonce | 25 | 185 | 349 | 674 | Chosen |

Mixing in the clock was not built: the boot clock also continues from the snapshot, so only jitter
would separate two packets. Reseeding at each refill of the generator would still repeat 20 nonces.

The chosen option adds 1-2% to the 16 us that a chunk of 400 to 800 bytes costs a saturated brain, by
the table; it was not measured end to end. A new channel derives one more key. The wire format and the
generator's stream are unchanged, and so are the history hashes of fuzz seeds 1-300.

Open peer and TLS connections still repeat nonces. Their keys end with the connection, OpenSSL's nonces
are not ours to change, and a hash of each peer frame would slow the ledger. A resumed replica also
skips its recovery, so `docs/protocol.md` forbids the second restore.

## Link-local IPv6

A grant carries a brain's address to a robot, and an interface index means nothing on another host.
Support would need an interface setting on every robot and brain. `resolve_endpoint` now skips such an
address, and fails if the host has no other.

## The parse time of a task file

`test_task_array_is_not_parsed_in_quadratic_time` parses 2 million objects, in 1.5 s. nlohmann's
callback parser, as the old code used it, had not finished that input after 300 s of CPU time, which is
the timeout of a command in the tests.

## Read and left

- No bug was found in the locking of `ChunkService`, the order of destruction in `BrainServer`, the
  lifetimes of connections, or fragmentation. No header declares a function that is never called.
- A wildcard socket records a source address before the packet is authenticated. The table is bounded;
  `docs/protocol.md` had said that such a packet allocates nothing, and is corrected.
- The budget for large bodies is taken before the token is checked, so a client without a token can
  hold it for `request_timeout`. Small requests are not affected.
- A failed `sendmmsg` has no counter. It shows only as packet loss at the robot.
- A graceful stop waits for a reload that is blocked in the resolver, up to the resolver's timeouts.
