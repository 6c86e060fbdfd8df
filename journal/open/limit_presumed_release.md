# Limit: without a sensor, narrowing and widening in motion spends the permit (known bug 2.7)

Take a gripper whose driver echoes its command, which the default must allow for. The fingers close by 30%, the arm moves, and they open.

- If an item of 75% of the range was between them, it has been moved and released. Another grasp would move a second item (P3).
- If nothing was, another grasp is harmless.

Commands and measurements are equal in both, so any rule gives both one answer. The default refuses, names `presumed_item_released`, and loses
no item. Jitter above 2% is the same sequence with a smaller amplitude, and such a compression can carry an item; [the gate's record](../decisions/robot/permit_gate.md) derives
the threshold. A measured width does not settle it unless its error is known, because an item that is thinner than that error, or as wide
as the command, looks like free fingers. `grip_sensor` declares that error, and then allows the second closing.

`GripKnownIssueTest.WideningOfEmptyFingersSpendsThePermit` shows it.
