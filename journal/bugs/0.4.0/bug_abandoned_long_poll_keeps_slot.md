# An abandoned long poll kept its slots

**Found by** the author (a model), by reading.

**Symptom.** A poll whose client had closed counted against the limits of its site and token for up to 60 s.

**Cause.** Nothing looked at the connection while a request was in progress.

**Fix.** A long poll is a series of polls of 0.5 s. It now ends after the first at whose end the connection is closed.

**Tests.** `TaskRoutesTest.LongPollEndsAfterItsClientHasClosed`, and `HttpTest.RefusesAWriteThatHasWaitedSinceItsClientClosed` for the state of the connection.

**Cost.** A client that closes its direction after the request gets an empty page after 0.5 s.
