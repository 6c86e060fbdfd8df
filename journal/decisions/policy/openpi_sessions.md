# openpi: sessions and versions

**Problem.** A server that announces `needs_session_id` was refused, and a pool of openpi servers had no rollouts.
No real server was run. The alternatives were compared by reasoning.

## Sessions

The sources show three behaviours, and `openpi_stand_in.py --sessions` has each:

| Server | History | Reset by |
|---|---|---|
| vLLM-Omni, `entrypoints/openpi/connection.py` at 02952af3 | One for each `session_id`; the least recently used is evicted | A connection's first observation with that id |
| vLLM-Omni as its `docs/serving/openpi_api.md` describes it | The same | Also each change of the connection's id |
| RoboArena's server, as copies of DreamZero's use it | One | Each change of the id, on any connection. It requires the key `endpoint` |

vLLM-Omni answers with a bare array, and reports an exception in a map. The adapter read neither, so it could not have served it.

| Decision | Chosen | Rejected |
|---|---|---|
| Connections | One for each slot of the [cache table](worker_caches.md), and one for warm-ups and calibrations | One for all: the second behaviour would lose every history at each call |
| Ids | A random UUID for each cache, and after an exception or a reconnection | A fixed id for each slot, and `endpoint = reset`: it bounds the server's memory, but a server that ignores the reset would give one robot another's history. Cache ids: they repeat after a restart |
| Freeing | Left to the server | `reset`: it names no session, so it could erase the others |
| The number of sessions | `max_sessions`, which becomes the worker's cache budget | Taking it from the handshake, which does not have it |

The request that the adapter replays to test a server is a robot's. It gets a new id, or the test would enter that robot's history.

**Limit.** With the third behaviour and `max_sessions` above 1, robots reset each other. Nothing is mixed, but the model has no history, and the adapter cannot tell.
The handshake of RoboArena's server has six fields, none of which counts histories, and vLLM-Omni's DreamZero announces the same six. No reply shows a reset.
Two tests were rejected by reasoning. The reply's format names the server, but the history belongs to the policy behind it, which can keep several.
A comparison of replies with and without an interleaved session needs a deterministic model, and these sample noise.
A server that evicts at exactly `max_sessions` can evict a live session before a dead one; that also costs only history.

## Versions

| Option | Verdict |
|---|---|
| The worker starts its server (`command`) | Chosen. It reuses the supervisor and the isolation of Python policies, and an accelerator never holds two models |
| A version lists other servers (`servers`) | Chosen too, for servers on other machines. It needs spare accelerators |
| A version without either | Refused: it would be the old model under a new name |

Before it starts its command, a worker checks that nothing answers at its URL. Otherwise a forgotten server would serve the old model under the new name.

## On real processes

Three brains started stand-ins with the second behaviour and `max_sessions = 2`. Three arms whose images ask for 0, 0.15 and 0.30 m/s ran at those speeds, before and after a SIGKILL of one brain.
The first did not move at all, which another arm's image in its history would have changed.

The review found that two versions could name the same running server, which is now refused, and that a calibration between two requests reset a server with one history.
A worker with one cache slot is no longer calibrated for being idle while a robot uses it.
