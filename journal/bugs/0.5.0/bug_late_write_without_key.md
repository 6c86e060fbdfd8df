# A late write without an Idempotency-Key undid a later one

- **Symptom:** a priority change waited 2.5 s in a paused brain, or in a proxy. It took effect after its repetition and a later change.
- **Cause:** its bytes equal those of a new request. The server refused only after 3 s, or if the client had closed.
- **Fix:** a keyless write that equals one that has succeeded within an hour gets 409 if it would change anything, and the message asks for a key.
  The ledger stores the request's hash in its table of writes, and a brain keeps those of its drains. A keyless action also gets 429 after 1 s unread.

| Option | Verdict |
|---|---|
| Require the key | The simplest rule, but it breaks every plain client at its first call |
| Remember a task's last 16 keyless priorities | The first fix. It covered one kind of write, and is deleted |
| Treat the content as the key | A second `disable` would get 200 and do nothing |
| Refuse an equal write that is no longer the newest of its target | Misses a group's cancellation, which undoes a submission |
| Refuse an equal write that would change something, for good | A script that disables one robot each month would fail in its second month |
| The same for an hour | Chosen. Linux retransmits a segment for about 15 minutes |

- **Cost:** within an hour, a second keyless `disable`, pause or drain after its opposite needs a key or another `reason`. The dashboard now sends keys.
  The simulated operator's second change to the same members met the rule in 4 of 300 seeds, and now gives a reason.
- **Not covered:** a delay of over an hour, or a step of the leader's clock by that much; a site below ledger version 5. An attempt that was never repeated with
  success stays concurrent with later writes, with a key too. A `release` undoes no write, so it needs no rule.
- **Tests:** `late_write_without_key`, `delayed_write_without_key`, `keyless_copy_undoes_admin_action`, `IdempotencyKeyTest.WithoutAKey*`.
