package placement

import "time"

// The first cooldown is Policy.MoveCooldown divided by firstCooldownDivisor, and each further one is cooldownGrowth times the last.
const firstCooldownDivisor, cooldownGrowth = 64, 4

// MoveBackoff spaces the moves that balancing gives one shard. A shard can soon leave nodes that turn out
// to be slow, and a cycle of moves slows down to one in each Policy.MoveCooldown.
type MoveBackoff struct {
	cooldown time.Duration
	endsAt   time.Time
}

// ObserveMove takes the start of a move. maxCooldown is Policy.MoveCooldown. A shard that has rested as long starts again from the first cooldown.
func (b *MoveBackoff) ObserveMove(now time.Time, maxCooldown time.Duration) {
	b.cooldown = min(cooldownGrowth*b.cooldown, maxCooldown)
	if now.Sub(b.endsAt) >= maxCooldown {
		b.cooldown = maxCooldown / firstCooldownDivisor
	}
	b.endsAt = now.Add(b.cooldown)
}

// IsActive reports whether the last cooldown is still running.
func (b *MoveBackoff) IsActive(now time.Time) bool { return now.Before(b.endsAt) }
