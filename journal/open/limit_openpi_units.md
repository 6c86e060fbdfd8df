# Limit: no checkpoint has confirmed the openpi examples' units (known bug 2.10)

**Checked.** The Panda's 14 position limits and 7 velocity limits in `examples/openpi/droid.toml` equal those of `franka_description/robots/panda/joint_limits.yaml`
in Franka's `franka_ros` (b2a62ff). Its 7 acceleration limits equal `kMaxJointAcceleration` in public copies of libfranka's rate limiter.

**Open.** The scales of DROID's velocity actions and of ALOHA's gripper are [derived from source code](../decisions/policy/openpi_join.md). They describe how a real robot responds
to an action, so confirming them needs that robot and a checkpoint. Neither was available, and no run was attempted. The files and `docs/policies.md` say so.
A wrong scale changes the speed, but the command stays within the joint limits.
