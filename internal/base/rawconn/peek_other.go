//go:build !unix

package rawconn

const canPeek = false

func hasInput(uintptr) bool { return false }
