package agent

import (
	"time"
)

var startTime = time.Unix(1_800_000_000, 0)
