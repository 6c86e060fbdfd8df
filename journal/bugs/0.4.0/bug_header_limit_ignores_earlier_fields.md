# A header of 18 kB was accepted

**Found by** an independent tester (a model), as a lead.

**Symptom.** It got 200 instead of 431.

**Cause.** Beast's `header_limit` applies to the input of one call, and the session consumes complete fields after each call.

**Fix.** The session counts the consumed bytes of the header.

**Test.** `HttpTest.HeaderLimitAppliesToTheSumOfAllFields`.

**Cost.** None.
