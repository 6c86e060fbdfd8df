# The emulated WAN held every frame to one brain

In [`edge_cloud` on 90 machines](../../measurements/edge_cloud_machines.md#commit-b8ca1118-on-90-machines), one site used no cloud brain until its leader was killed.

**First guess:** a race in the product, by which a leader never accepts joined brains. The logs showed otherwise: each joined brain lost its connection to that
leader exactly every 10 s, the time after which a brain closes a connection that has carried no authentic frame. So no frame had passed the simulator's relay on that machine.

The relay timed its WAN queues on the run's timeline. Until the director's first reply, that timeline is the machine's uptime. This brain had started first, and a frame from another
zone arrived in that interval. The queue then counted as busy until the run's time reached that uptime, about 5 minutes. The logs do not record the queue, so this is inferred from them;
`RelayPoolTest` reproduces the delay.

The relay now keeps its queues on the boot clock, and converts the shared times instead.
