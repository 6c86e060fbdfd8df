# A report's footer in a CSV file became a task

**Cause.** A row of totals was recognized by a list of words. `Everything,18`, `End of report` and `Page 1 of 1` were not on it,
and were submitted with exit status 0. Nine earlier fixes had each extended that list or its exceptions.

**Rule.** A row is refused if its id lacks the shape of the file's other ids: a label among codes, a label of another shape among labels,
or a count or a sum. `--all-rows` ends the refusal. A first pass reads all ids, so a total above its rows is found too.

| Option | Verdict |
|---|---|
| All ids have the same character classes | Refuses `SO-17` beside `4711`, and a quarter of random 8-character ids have no digit |
| A row with fewer cells than the others | Misses `Everything,18` in a file of two columns, and refuses optional cells |
| Sums alone | Misses footers without numbers, and refuses the ids 1, 2, 3 |
| Compare only with the rows above | Misses a total in the first row, and takes shuffled line numbers for counts |
| Label against code, with the codes' alphabet and the numbering of the whole file | Chosen. A review then found footers that look like codes, such as `sub-total` and `Page1/1`, so a row that lacks cells needs the character classes of a full row's id |

**Tests.** `tests/system/test_task_csv.py` has 67 footers and totals, and six families of valid ids. `csv_unknown_total_label_becomes_task` passes.

**Cost.** A file that mixes codes with ids such as `Rush order` needs `--all-rows`. A file of resolutions is not checked, because a footer has no valid resolution and names no task.

## A footer with the shape of the ids

`Page 1` below `Order 7` still became a task. The last row is now refused if it describes no item, the ids above it follow few patterns once their
digits are removed, and its id has a word and a new pattern. A short row whose id is a plain word, such as `total,,`, is refused in any letter case.

| Option | Verdict |
|---|---|
| Refuse any id whose pattern is unique | Refuses random ids, and one `RMA-4` among orders |
| Refuse a last row with a new pattern | Refuses `A1`, `A2`, `B1`, and short hexadecimal ids by chance |
| Also require a word of four letters, and no more patterns than the square root of the rows | Chosen. `order-1`, `order-2`, `rush-3` alone in a file now needs `--all-rows` |

A file of words alone, `apple`, `pear`, `total`, has the same form as `apple`, `pear`, `plum`. Only a list of words, or refusing every such file, could stop it.
