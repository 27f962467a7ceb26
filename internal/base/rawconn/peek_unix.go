//go:build unix && !linux

package rawconn

import "syscall"

const canPeek = true

func hasInput(descriptor uintptr) bool {
	var buffer [1]byte
	_, _, err := syscall.Recvfrom(int(descriptor), buffer[:], syscall.MSG_PEEK)
	return err != syscall.EAGAIN
}
