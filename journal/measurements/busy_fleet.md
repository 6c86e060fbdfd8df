# Where the time goes in `busy_fleet`

## The question for separate machines

How does `scenarios/limits/busy_fleet.toml` run at full size with real processes, and what do its slowest arms wait for?
One 32-core host could not say. Its arms send 4.5 Gbit/s in about 480,000 packets a second. Beside other work, 62% of their ticks
were late there, so the run measured the host. A virtual machine with a user-space tunnel carries a few hundred Mbit/s at MTU 1,500,
so the smallest cluster with slack has 40 machines for the arms and 50 for the brains, at about 100 Mbit/s each.
