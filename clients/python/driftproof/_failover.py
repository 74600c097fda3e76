"""Chooses the node of each attempt.

A refusal may concern only one tenant or shard, so it moves only its own call. The client follows once another node has answered
that call, once a connection has failed, or once the call has timed out other than by overload.
One tenant's rate limit therefore leads no other call to a silent node.
"""

import math
import random
import time

from ._connections import Node

# A node counts as failed for this long after a connection to it has failed, unless it answers.
_FAILURE_SECONDS = 60


class NodeRing:
    """The nodes of a client. It needs no lock, because a race only changes which node an attempt tries."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        # Each call starts here.
        self.current = random.choice(nodes)
        self.failure_times = dict.fromkeys(nodes, -math.inf)

    def get_next(self, node: Node) -> Node:
        return self.nodes[(self.nodes.index(node) + 1) % len(self.nodes)]

    def find_next_healthy(self, node: Node) -> Node | None:
        """Return the first other node after node that has not failed."""
        candidate = node
        while (candidate := self.get_next(candidate)) is not node:
            if time.monotonic() - self.failure_times[candidate] > _FAILURE_SECONDS:
                return candidate
        return None

    def leave_node(self, node: Node) -> None:
        """Start later calls at another node, unless another call has arranged that."""
        if self.current is node:
            self.current = self.find_next_healthy(node) or self.get_next(node)


class Failover:
    """The position of one call in the ring."""

    def __init__(self, ring: NodeRing) -> None:
        self._ring = ring
        # _origin is the ring's current node when this call last looked.
        self.node = self._origin = ring.current

    def record_answer(self) -> None:
        """The node has given a result that needs no retry."""
        self._ring.failure_times[self.node] = -math.inf
        if self._ring.current is self._origin:
            self._ring.current = self._origin = self.node

    def record_connection_failure(self) -> None:
        self._ring.failure_times[self.node] = time.monotonic()
        self._ring.leave_node(self.node)

    def record_timeout(self, is_overloaded: bool) -> None:
        """Start later calls after the last node that this one has tried, since a call may time out before it reaches one that serves."""
        if not is_overloaded and self._ring.current is self._origin:
            self._ring.current = self._ring.find_next_healthy(self.node) or self._ring.get_next(self.node)

    def advance_node(self, is_overloaded: bool) -> None:
        """An overloaded node serves, so it is preferred to a failed one. After another error, any node may be the only one that serves."""
        current = self._ring.current
        if current not in (self._origin, self.node):
            self.node = current
        elif is_overloaded:
            self.node = self._ring.find_next_healthy(self.node) or self.node
        else:
            self.node = self._ring.get_next(self.node)
        self._origin = current
