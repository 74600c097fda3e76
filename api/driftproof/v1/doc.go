// Package driftproofv1 is the generated Go code of the public gRPC API. driftproof.proto documents it.
package driftproofv1
