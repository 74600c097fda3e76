# Packets between nodes at the fleet's rate

## Question for separate machines

Holding frames until the peer answers halves the packets between nodes, and costs latency on loopback, where a packet is cheap.
Does it lower the latency or the CPU time on machines whose packets are expensive? Six servers of two cores are two replica sets at the fleet's density.

Refusals on 60 machines come from followers that lack CPU time. Do turns, which save a tenth of it, lower them, and does the final rule keep the gain of the prototype?
