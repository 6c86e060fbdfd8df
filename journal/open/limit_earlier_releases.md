# Limits 1.15 and 3.11: faults of released programs

## 1.15: a leader of an earlier release

It decides by its own code, and a new follower gets the same entries from it whether or not it has answered a client wrongly. New members cannot
refuse to follow it, because the first upgraded one would then cost the site its fault tolerance, and the second its quorum. A 0.1.0 brain has no
message that confirms a claim of another generation; ignoring the claim would leave two ledgers after its real restore.

## 3.11: 0.1.0 aborts on a version 2 backup that its CLI took

The file is written, restored and opened by released programs alone: a 0.2.0 site, and the CLI and brains of 0.1.0. For version 3 and later, brains
send records that this CLI's restore refuses. This release restores the file.
