package catalog

import (
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// callbackSignal supports only Set.
type callbackSignal struct {
	task.Signal
	handleSet func()
}

func (s callbackSignal) Set() { s.handleSet() }

// signalRuntime returns nextSignal from one call of NewSignal.
type signalRuntime struct {
	task.Runtime
	nextSignal chan task.Signal
}

func (r signalRuntime) NewSignal() task.Signal {
	select {
	case signal := <-r.nextSignal:
		return signal
	default:
		return r.Runtime.NewSignal()
	}
}

// SerializeLists admits one list without a token at a time. enqueueList adds one, and if it waits, the goroutine that admits it calls handleAdmission.
func (c *Catalog) SerializeLists() (enqueueList func(handleAdmission func()) (release func())) {
	runtime := signalRuntime{c.config.Runtime, make(chan task.Signal, 1)}
	c.lists = admission.NewQueue(runtime, 2)
	return func(handleAdmission func()) func() {
		runtime.nextSignal <- callbackSignal{handleSet: handleAdmission}
		reservation := c.lists.NewReservation(admission.Owner{}, nil)
		reservation.Enqueue(nil, 1, time.Hour)
		return reservation.Release
	}
}

// GetFirstCachedSnapshot returns the shared message, not a copy.
func (c *Catalog) GetFirstCachedSnapshot() *wire.Snapshot {
	stored, _ := c.snapshots.Load().records.Min()
	return stored.Snapshot
}
