package pacing

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var counters = map[string]int64{}
var counterMutex sync.Mutex

// AddCount adds to an experiment's counter.
func AddCount(name string, value int64) {
	counterMutex.Lock()
	counters[name] += value
	counterMutex.Unlock()
}

// GetSetting reads an experiment's switch.
func GetSetting(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return value
	}
	return fallback
}

// RecordTime counts a call and its duration.
func RecordTime(name string, start time.Time) {
	elapsed := time.Since(start)
	AddCount("n_"+name, 1)
	AddCount("t_"+name, int64(elapsed))
	if elapsed > 10*time.Millisecond {
		AddCount("s_"+name, 1)
	}
}

func init() {
	if directory := os.Getenv("X_STATS"); directory != "" {
		go func() {
			for range time.Tick(500 * time.Millisecond) {
				counterMutex.Lock()
				data, _ := json.Marshal(counters)
				counterMutex.Unlock()
				path := fmt.Sprint(directory, "/", os.Getpid())
				_ = os.WriteFile(path, data, 0o644)
				_ = os.Rename(path, path+".json")
			}
		}()
	}
}

var syncToMode = GetSetting("SYNCTO", 0)

func (f yieldingFile) SyncTo(length int64) (bool, error) {
	defer RecordTime("syncto", time.Now())
	switch syncToMode {
	case 1:
		_, err := runBlocking("sync_file_range", unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), 3)
		return false, err
	case 2:
		return false, nil
	}
	return f.File.SyncTo(length)
}
