# The fleet's tail at cluster version 5

## Questions for separate machines

One machine cannot answer these: its nodes share one kernel and one disk, and no host takes their cores.

1. On 60 two-core machines, each with the load and the data of one of the [432](where-the-time-goes-fleet.md), and with hot spots of about the fleet's size: does every step of the full run work?
   Before any change, which nodes refuse, what limits their copies, and why do leaderships move?
2. The same after the changes: what have they gained, and what have they broken?
3. Do the most machines that are available serve 800,000 operations a second over 300 million keys without refusals, and through the three faults? Does every history pass `verify`?
4. On 18 such machines with even load: does a node saturate with idle cores because its gets wait for the disk in turn? Do longer rounds, the default time slice or one scheduler slot lower the tail?
   The local disk answers in a tenth of the time, and the same variants differed there by less than the noise.
