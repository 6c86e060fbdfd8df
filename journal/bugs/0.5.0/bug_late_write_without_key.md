# A late write without an Idempotency-Key undid a later one

- **Symptom:** a priority change waited 2.5 s in a paused brain, or in a proxy. It took effect after its repetition and a later change.
- **Cause:** its bytes equal those of a new request. The server refused only after 3 s, or if the client had closed.
- **Fix:** a keyless change back to one of the task's last 16 keyless priorities gets 409, which asks for a key. Every other keyless action gets 429 after 1 s unread.
- **Rejected:** requiring the key, which breaks every plain client. Refusing any repeated content for some minutes: it needs a clock, would refuse a second
  `disable`, and `replace_interrupts_writes` repeats priorities.
- **Second fix:** a delayed attempt arrives on a connection that has been silent, and its client's FIN follows it. A keyless action after 0.2 s of silence therefore waits
  20 ms and two round trips, and gets 429 if the connection has closed. A client that closes its direction at once sends right after connecting, and is served. The rule has no state.
- **Built and removed** (commit 0fabe7f3): 409 for a keyless write that equals one of the last hour and would change something. It also stopped a proxy's copy. But it refused
  `drain`, `resume`, `drain` and an urgent second `disable` from `curl`, broke two cases, the audit and the simulated operator, and took 150 lines.
- **Left:** a proxy that holds a request, and then sends it on a new connection or leaves its connection open. Its bytes, timing and connection equal those of a new request,
  so a server must serve both or refuse both. The priority rule needs ledger version 5 and a forwarding brain of 0.5.0.
- **Tests:** `late_write_without_key`, `delayed_write_without_key`, `abandoned_write_undoes_later_one`, `IdempotencyKeyTest.WithoutAKey*`.
