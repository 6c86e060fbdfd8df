# Limit: one gripper can exchange its item unseen (known bug 1.12)

Two grippers are [fixed](../bugs/0.4.0/bug_second_gripper_moves_second_item.md). In each remaining form, the runtime's inputs are the same as in a pick that must succeed,
so no rule of the runtime can separate them.

| Two items | The same inputs with one item |
|---|---|
| No sensor, and an echoed or constant width: the item is lost, and the fingers close further onto another | The policy tightens its grip while it carries the item. Refusing that lets a slipping item fall |
| The item is replaced between two samples, or within the sensor's latency + 100 ms | The fingers stay on their item: the samples are equal, or differ as a soft item's do |
| A grip is shorter than twice the latency + 100 ms | An empty closing that is reopened before the sensor responds. The default rules do count it, at [a cost](limit_presumed_release.md) |
| Suction is switched on again without `use_permit` | The tool is no input or output of the runtime |

Even a rule that forbids all further closing does not help: an item can be pushed out of resting fingers by another.
A declared sensor with a short latency narrows the first three forms.

`GripKnownIssueTest.EchoedWidthHidesTheExchangeOfAnItem` shows the first form.
