# Limit: ids that 0.3.0 or 0.4.0 has purged

Those releases kept nothing of most purged tasks, so such an id runs once more if it is submitted. Of a task that 0.3.0 has purged, a report without a
feed position equals that of an erased pick. Purges of [ledger version 5](../decisions/ledger/permanent_ids.md) have neither limit.
