# Review: CSV footers, restarts with a grip, and capture times

Model-reviewed, by a model that did not write the code.

## CSV

28 footers were submitted below two full rows, to this release and to 0.4.0. The rule by shape judged only the id, and took any text with a digit or a
lower-case hyphen for a code. 25 of the footers, which were chosen after reading that rule, became tasks with exit status 0:

| Kind | Examples | 0.4.0 |
|---|---|---|
| A total with a hyphen, a count or a text cell | `sub-total,,11`, `Total(2),,11`, `total,all bins,11`, and `Total,,` below names | Refused |
| Other labels with a digit or punctuation | `grand_total`, `Page1/1`, `n/a`, a rule of dashes | Accepted |
| A date or a time below numeric ids | `10.01.2027,,` | Accepted |

Reported, with a proposal: also use the row's empty cells and sums, unless its id has the same runs of character classes as another.

Of 15 unusual but valid lists of ids, 8 were refused with the advice to pass `--all-rows`, such as `SO-17` and `RUSH`. Each is ambiguous by its shape.

## Robot

The changes to `restore_grasp`, `FrameTracker` and the Python bindings were read, not run. No find. A constant image from C++ now needs
`RobotTime::max()`, which the changelog has as an upgrade step.
