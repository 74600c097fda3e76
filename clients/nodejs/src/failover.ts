/**
 * Chooses the node of each attempt.
 *
 * A refusal may concern only one tenant or shard, so it moves only its own call. The client follows once another node has answered
 * that call, once a connection has failed, or once the call has timed out other than by overload.
 * One tenant's rate limit therefore leads no other call to a silent node.
 */

import { randomInt } from "node:crypto";
import type { Node } from "./connections.js";

/** A node counts as failed for this long after a connection to it has failed, unless it answers. */
const FAILURE_MS = 60_000;

/** The nodes of a client. */
export class NodeRing {
  readonly nodes: Node[];
  readonly failureTimes = new Map<Node, number>();
  /** Each call starts here. */
  current: Node;

  constructor(nodes: Node[]) {
    this.nodes = nodes;
    this.current = nodes[randomInt(nodes.length)] as Node;
  }

  getNext(node: Node): Node {
    return this.nodes[(this.nodes.indexOf(node) + 1) % this.nodes.length] as Node;
  }

  /** Returns the first other node after node that has not failed. */
  findNextHealthy(node: Node): Node | undefined {
    for (let candidate = this.getNext(node); candidate !== node; candidate = this.getNext(candidate)) {
      if (performance.now() - (this.failureTimes.get(candidate) ?? -Infinity) > FAILURE_MS) {
        return candidate;
      }
    }
    return undefined;
  }

  /** Starts later calls at another node, unless another call has arranged that. */
  leaveNode(node: Node): void {
    if (this.current === node) {
      this.current = this.findNextHealthy(node) ?? this.getNext(node);
    }
  }
}

/** The position of one call in the ring. */
export class Failover {
  node: Node;
  readonly #ring: NodeRing;
  /** The ring's current node when this call last looked. */
  #origin: Node;

  constructor(ring: NodeRing) {
    this.#ring = ring;
    this.node = this.#origin = ring.current;
  }

  /** The node has given a result that needs no retry. */
  recordAnswer(): void {
    this.#ring.failureTimes.delete(this.node);
    if (this.#ring.current === this.#origin) {
      this.#ring.current = this.#origin = this.node;
    }
  }

  recordConnectionFailure(): void {
    this.#ring.failureTimes.set(this.node, performance.now());
    this.#ring.leaveNode(this.node);
  }

  /** Starts later calls after the last node that this one has tried, since a call may time out before it reaches one that serves. */
  recordTimeout(isOverloaded: boolean): void {
    if (!isOverloaded && this.#ring.current === this.#origin) {
      this.#ring.current = this.#ring.findNextHealthy(this.node) ?? this.#ring.getNext(this.node);
    }
  }

  /** An overloaded node serves, so it is preferred to a failed one. After another error, any node may be the only one that serves. */
  advanceNode(isOverloaded: boolean): void {
    const current = this.#ring.current;
    if (current !== this.#origin && current !== this.node) {
      this.node = current;
    } else if (isOverloaded) {
      this.node = this.#ring.findNextHealthy(this.node) ?? this.node;
    } else {
      this.node = this.#ring.getNext(this.node);
    }
    this.#origin = current;
  }
}
