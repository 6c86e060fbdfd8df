# An openpi server with a history mixed the arms' observations

**Cause.** A worker sends all of its arms over one connection, and ignored the server's first message. vLLM-Omni
(`vllm_omni/entrypoints/openpi/connection.py` and `docs/serving/openpi_api.md`, commit 39ac20ad) announces `needs_session_id`
there. An observation without a `session_id` continues the connection's current session.

**Reproduction.** `openpi_stand_in.py --sessions omni-switch` follows those rules, and its model sees the mean of a session's last two
frames. An arm whose image asks for 2 rad/s got 4 rad/s after another arm's image, and a first arm got 2.96 in place of 6
after the warm-up's blank image. No real server was run. The stand-in answers with a map that has the key `actions`; a
server that answers with a bare array was already refused.

| Option | Verdict |
|---|---|
| Send a `session_id` for each arm | A changed id resets the model, so each call would lose the history that the model was trained with |
| One connection for each arm | Right only if an arm stays on one worker, and the policy is told of a failover. Neither exists yet |
| Refuse the server, on every connection | Chosen. A server that is replaced under a running brain is refused too |

**Tests.** `OpenpiPolicyTest.RefusesAServerThatKeepsHistory` and `...AfterAReconnection`.

**Remains.** A server that keeps a history without announcing it. GR00T N1.7's default file announces the flag as a deployment setting, and needs `max_sessions` until it is set to false.
Such servers are now served with [a session for each cache](../../decisions/policy/openpi_sessions.md).
