# Placement by capacity

## Question for separate machines

Why does the largest tenant alone get refusals on 60 two-core machines, at the slow and at the fast drift of its keys? The [earlier run](overloaded-shards.md) kept no logs, and
nodes on one machine have neither its steal time nor its tunnel. The run records the controller's input each second, its actions, and each machine's CPU and steal time.

The second question is whether balancing by measured speeds ends those refusals on the same kind of machines, as it nearly does in the model.
That run had far less steal time than the first, so the third question is how the two builds compare on the same machines.
