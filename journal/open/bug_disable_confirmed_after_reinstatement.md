# A disable that is confirmed after a reinstatement is lost

**Reproduce:** `fleetsim run journal/open/bug_disable_confirmed_after_reinstatement.toml --virtual --trace --output out`. It violates P6, on 1 of 200 seeds.

The operator disables a robot, and the ledger commits that. The reply is delayed between brains for about a second. Meanwhile a reinstatement
of 0.6 s discards that history, and the new generation loads the revocation records. The reply then arrives, and only now is the revocation
recorded. Nothing applies it, so the robot boots with its revoked key and runs chunks.

The whole procedure must fit within one request's timeout, which a person at a terminal is unlikely to achieve. A leader that applied records
which appear after its generation has started would close the gap.
