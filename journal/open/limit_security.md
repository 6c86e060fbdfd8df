# The known limits of security (4.1 to 4.7)

The question for each is whether it leaks, or admits someone, under default settings. These answers come from reading the code.

| Limit | Under default settings | Why the rest stays |
|---|---|---|
| 4.1 Two resumes of one memory snapshot repeat nonces | No: it takes a snapshot of a running process, resumed twice | Both copies have the same keys, counters and clocks, and nothing tells a process that it was resumed. TLS has the same limit. Robot packets derive their nonce from the plaintext, which a stream of frames cannot do without a new protocol |
| 4.2 A Python policy runs as the brain's user | [Fixed](../bugs/0.5.0/bug_policy_reads_cluster_key.md): it is isolated by default | Without `--isolate-policy`, a new secrets directory beside the old one is readable for up to a second. No program can know where an operator has copied the secrets |
| 4.3 One cluster secret; a lying brain | No: it takes a stolen secret or a compromised brain | Raft does not tolerate a member that lies, and any brain must be able to serve any robot. [Rotation](../../docs/operations/access.md#rotate-the-cluster-secret) ends a leak |
| 4.4 Revocations can lag | Fixed where the brain had the evidence: [a restarted brain](../bugs/0.4.0/bug_restarted_brain_serves_revoked_key.md), [a refused reload](../bugs/0.4.0/bug_openpi_address_blocks_reload.md), [a reused site id](../bugs/0.4.0/bug_site_add_reuses_id.md) | A brain that was never given the new `tokens.toml` cannot know of the revocation. The digests show that files differ, but not which is newer; refusing both would stop the API at each rollout |
| 4.5 The audit log has gaps | No: it admits nobody | A repair runs while no leader can commit its entry. Offline commands have no token. A restore's later entries exist nowhere |
| 4.6 Cleartext | One leak is [fixed](../bugs/0.4.0/bug_data_directory_readable.md). Backups have mode 0600, the plain API listens only on loopback, and no key is sent unless `api_key_file` is set | openpi's server has no TLS, so refusing a key over `ws://` would break its documented use. A header must name its robot before the key is known. The dashboard's links keep the token in the fragment, and name only configured brains |
| 4.7 The table of source addresses; answered replays | No: the table is bounded, and only the robot can open an answer | The local address of a datagram is known only when it is read, before its authentication |
