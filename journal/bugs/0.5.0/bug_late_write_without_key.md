# A late write without an Idempotency-Key undid a later one

- **Symptom:** a priority change waited 2.5 s in a paused brain, or in a proxy. It took effect after its repetition and a later change.
- **Cause:** its bytes equal those of a new request. The server refused only after 3 s, or if the client had closed.
- **Fix:** a keyless change back to one of the task's last 16 keyless priorities gets 409, which asks for a key. Every other keyless action gets 429 after 1 s unread.
- **Rejected:** requiring the key, which breaks every plain client. Refusing any repeated content for some minutes: it needs a clock, would refuse a second
  `disable`, and `replace_interrupts_writes` repeats priorities.
- **Left:** a keyless `disable`, `enroll`, group cancellation, release, drain or member change that the network delays. The first two have `key_generation`.
  The priority rule needs ledger version 5 and a forwarding brain of 0.5.0.
- **Tests:** `late_write_without_key`, `delayed_write_without_key`, `IdempotencyKeyTest.WithoutAKey*`.
