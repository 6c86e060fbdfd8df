# The command line could not read a feed over a slow link

**Found by** an independent tester (a model), clients.

**Symptom.** At 3 Mbit/s, `events` printed nothing of 10,000 events, with any `--timeout`.

**Cause.** A page had 3 MB, and an attempt had 5 s in all.

**Fix.** The HTTP client's timeout restarts while the body is arriving, for every command. A page has 1,000 entries, so that a
brain writes it within its own limit of 10 s.

**Tests.** `HttpTest.ClientWaitsForABodyThatKeepsArriving`, and the case.

**Cost.** A brain that stops in the middle of a body is noticed after up to 10 s. A feed takes ten times as many requests.
