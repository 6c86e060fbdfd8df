# The guide's certificate renewal had two gaps

**Found by** an independent tester (a model), operator.

**How it showed.** With a certificate that had only IP addresses, the rolling restart's `curl` loop never ended. After an expiry,
`config reload` could not connect.

**Cause.** The guide allowed such a certificate, although its other commands verify `fleetbrain.internal`, and it had no step for an expired one.

**Fix.** It requires the name, and reloads with `systemctl` after an expiry. No code changed, so there is no new test.

**Cost.** None.
