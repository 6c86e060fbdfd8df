# The dashboard said "Nothing changed" of a retry that had taken effect

**Found by** an independent tester (a model), clients.

**Cause.** Chromium repeats a POST whose connection closes before the response, and the page sees only the second response. That
looks the same as the response to a retry that someone else has made first.

**Fix.** The page reads the task before it sends a retry or a settlement. It says "Nothing changed" only if the form was outdated by
then, or if the request is malformed or not permitted. Any other refusal tells the user to check the task.

**Test.** `tests/cases/api/dashboard_resent_retry_denied.py`.

**Cost.** One more read for each action; without a quorum, the message comes after two timeouts.
