import { DriftproofError, isRetryable } from "./errors.js";

/** The calls of one tenant. */
class TenantCalls {
  runningCount = 0;
  /** It is set if the last call ended with a retryable error. */
  isFailing = false;
  completedAt = 0;
  // Two stacks form the queue, because Array.shift takes linear time in a large array.
  #newWaiters: (() => void)[] = [];
  #oldWaiters: (() => void)[] = [];

  get hasWaiters(): boolean {
    return this.#newWaiters.length + this.#oldWaiters.length > 0;
  }

  waitForStart(): Promise<void> {
    return new Promise((resolve) => this.#newWaiters.push(resolve));
  }

  startOldestWaiter(): void {
    if (this.#oldWaiters.length === 0) {
      [this.#oldWaiters, this.#newWaiters] = [this.#newWaiters.reverse(), this.#oldWaiters];
    }
    this.#oldWaiters.pop()?.();
  }
}

/**
 * Limits how many calls run at once. A tenant starts a call only while it runs fewer than remain free, so stalled tenants leave slots to the others.
 * Its calls start in the order of their arrival. They wait for as long as calls complete, so that a burst succeeds, and yet fails within about a timeout in an outage.
 */
export class CallQueue {
  readonly #tenantCapacity: number;
  readonly #timeoutMs: number;
  readonly #tenants = new Map<unknown, TenantCalls>();
  /** The tenants with waiters, in the order of their turns. */
  readonly #waiting = new Set<TenantCalls>();
  #freeCount: number;
  #completedAt = 0;

  constructor(capacity: number, tenantCapacity: number, timeoutMs: number) {
    this.#freeCount = capacity;
    this.#tenantCapacity = tenantCapacity;
    this.#timeoutMs = timeoutMs;
  }

  async runCall<Result>(tenantId: unknown, call: () => Promise<Result>): Promise<Result> {
    const tenant = this.#tenants.get(tenantId) ?? new TenantCalls();
    this.#tenants.set(tenantId, tenant);
    let isCompleted = true;
    try {
      if (tenant.hasWaiters || !this.#tryTakeSlot(tenant)) {
        await this.#waitForSlot(tenant);
      }
      return await call();
    } catch (error) {
      isCompleted = !(error instanceof DriftproofError && isRetryable(error));
      throw error;
    } finally {
      tenant.isFailing = !isCompleted;
      if (isCompleted) {
        this.#completedAt = tenant.completedAt = performance.now();
      }
      this.#releaseSlot(tenant);
      if (tenant.runningCount === 0 && !tenant.hasWaiters) {
        this.#tenants.delete(tenantId);
      }
    }
  }

  #tryTakeSlot(tenant: TenantCalls): boolean {
    if (tenant.runningCount >= Math.min(this.#tenantCapacity, this.#freeCount)) {
      return false;
    }
    tenant.runningCount++;
    this.#freeCount--;
    return true;
  }

  async #waitForSlot(tenant: TenantCalls): Promise<void> {
    const enqueuedAt = performance.now();
    this.#waiting.add(tenant);
    await tenant.waitForStart();
    if (performance.now() - Math.max(enqueuedAt, tenant.isFailing ? tenant.completedAt : this.#completedAt) >= this.#timeoutMs) {
      const cause = `only ${this.#tenantCapacity} calls of a tenant run at once, and those before it have all failed for ${this.#timeoutMs} ms`;
      throw new DriftproofError("overloaded", `the call was not sent, because ${cause}`);
    }
  }

  #releaseSlot(released: TenantCalls): void {
    released.runningCount--;
    this.#freeCount++;
    // The iteration also visits the tenants that it moves to the end.
    for (const tenant of this.#waiting) {
      if (this.#freeCount === 0) {
        break;
      }
      if (this.#tryTakeSlot(tenant)) {
        tenant.startOldestWaiter();
        this.#waiting.delete(tenant);
        if (tenant.hasWaiters) {
          this.#waiting.add(tenant);
        }
      }
    }
  }
}
