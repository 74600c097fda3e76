// This file lets sync_linux.go declare functions without a body.
