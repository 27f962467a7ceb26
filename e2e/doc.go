// Package e2e tests the fedsearch binary from outside: real processes, real sockets and the public API.
package e2e
