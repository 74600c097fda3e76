package bootmemory

func getDirectoryPrefix() (string, error) { return "/dev/shm/driftproof-", nil }
