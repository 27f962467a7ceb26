//go:build !race

package rawconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxCallBytes bounds one system call, during which the goroutine cannot be preempted.
const maxCallBytes = 256 << 10

// connection leaves deadlines, Close and waiting to the runtime's poller.
type connection struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer direction
}

// direction holds the arguments and the results of the call in progress, so that a call allocates nothing.
type direction struct {
	name string
	trap uintptr
	// poll is Read or Write of the socket's syscall.RawConn, and attempt is the bound method callSystem.
	poll    func(func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool

	mutex     sync.Mutex
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

// Wrap returns a connection that behaves as socket does. Any other type than *net.TCPConn is returned unchanged.
func Wrap(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return socket
	}
	c := &connection{
		TCPConn: tcpSocket,
		raw:     raw,
		reader:  direction{name: "read", trap: syscall.SYS_READ, poll: raw.Read},
		writer:  direction{name: "write", trap: syscall.SYS_WRITE, poll: raw.Write},
	}
	c.reader.attempt, c.writer.attempt = c.reader.callSystem, c.writer.callSystem
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	byteCount, err := c.transfer(&c.reader, buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *connection) Write(data []byte) (writtenCount int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = c.transfer(&c.writer, data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// SyscallConn implements syscall.Conn without an allocation.
func (c *connection) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// transfer waits until one system call has moved a prefix of buffer. Its errors are those of net.TCPConn.
func (c *connection) transfer(d *direction, buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), maxCallBytes)]
	err := d.poll(d.attempt)
	d.buffer = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case d.errno != 0:
		err = os.NewSyscallError(d.name, d.errno)
	default:
		return d.byteCount, nil
	}
	return 0, &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// callSystem returns false if the socket is not ready.
func (d *direction) callSystem(descriptor uintptr) bool {
	for {
		//nolint:gosec // The pointer is converted within the call's arguments, as package unsafe requires.
		result, _, errno := syscall.RawSyscall(d.trap, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)))
		if errno != syscall.EINTR {
			d.byteCount, d.errno = int(result), errno //nolint:gosec // result is at most maxCallBytes unless errno is set.
			return errno != syscall.EAGAIN
		}
	}
}
