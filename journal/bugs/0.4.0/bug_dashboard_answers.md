# The dashboard misled operators in outages, races and restores

**Found by** an independent tester (a model), dashboard, in Chromium on a real cluster. The tests are in
`tests/system/test_dashboard_answers.py`; all eight failed on release 0.3.0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| D1 | Without a quorum it advised restarting the last replica, which keeps the site down | Candidates and recovering replicas counted as down | It names only those that do not run, and says not to restart the others |
| D2 | A refused settlement vanished at the next refresh | The message belonged to the form's target | It belongs to the task, and stays until the task is left or the form is sent again |
| D3 | Long integers were rounded | `response.json()` | The parser keeps their text. A browser that cannot do so shows no digits |
| D4 | One task's unknown outcome appeared under another | As D2 | As D2 |
| D5 | Green, although no arm had ever connected | The mode `unknown` was ignored | It is a problem once the leader has heard from every online arm |
| D6 | "Saved." for a retry that did nothing | The response's task was ignored | It must be queued at that attempt. After an unknown outcome, no refusal says "Nothing changed" |
| D7 | Green for as long as the clock had stepped back | Polling used the wall clock | It uses the monotonic clock, and an age is the larger of both |
| D8 | A hold showed only a count | `hold.robots` was unused | Arms are listed by reason, up to 8 for each |

Also fixed, with a test: finding "." never ended, spaces in ids collapsed, and status 431 read as silence. Fixed without a test of their
own: an erased task kept its last state, a quarantine's end advanced in a stale panel, a held site showed a pick rate, and tasks settled
as failed were advised a retry.

**Cost.** A site with an enrolled spare arm that has never booted is amber.

**Left.** The retry of D6 still gets an audit entry.
