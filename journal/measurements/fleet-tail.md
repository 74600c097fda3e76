# The fleet's tail at cluster version 5

## Questions for separate machines

One machine cannot answer these: its nodes share one kernel and one disk, and no host takes their cores.

1. On 60 two-core machines, each with the load and the data of one of the [432](where-the-time-goes-fleet.md), and with hot spots of about the fleet's size: does every step of the full run work?
   Before any change, which nodes refuse, what limits their copies, and why do leaderships move?
2. The same after the changes: what have they gained, and what have they broken?
3. Do the most machines that are available serve 800,000 operations a second over 300 million keys without refusals, and through the three faults? Does every history pass `verify`?
