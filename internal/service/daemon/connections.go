package daemon

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// memoryPerConnection lets idle connections, at about 16 KiB each, take a quarter of the memory limit.
	memoryPerConnection = 64 << 10
	// memoryPerBusyConnection is what a connection takes with a request that has no lease: stacks, buffers and a small body.
	memoryPerBusyConnection = 56 << 10
	// reservedBytes is the part of the memory limit that the process needs without any client.
	reservedBytes = 24 << 20
	// minIdleAge spares a connection whose client is probably about to send a request.
	minIdleAge = time.Second
)

// connectionTable bounds the connections of clients by closing those that have waited longest for a request, so that
// a new client or a probe always gets in. A connection that has sent nothing, or part of a header, counts as idle.
type connectionTable struct {
	// Above softLimit, connections that have been idle for minIdleAge are closed. Above hardLimit any idle one is,
	// and that may be the new one. The remaining descriptors are for sources and files.
	softLimit, hardLimit int
	// descriptorCount is the part of the process's descriptors that clients may take.
	descriptorCount int

	mutex sync.Mutex
	// elementByConnection holds every open connection, with nil for one that is serving a request.
	elementByConnection map[net.Conn]*list.Element
	// idle holds an idleConnection for each other one, the oldest first.
	idle list.List
}

type idleConnection struct {
	net.Conn
	since time.Time
	// isNew is true until the first request.
	isNew bool
}

// newConnectionTable derives the limits from those of the process. TuneGarbageCollector must have run.
func newConnectionTable() *connectionTable {
	descriptorLimit, memoryLimit := int64(GetDescriptorLimit()), debug.SetMemoryLimit(-1)
	descriptorCount, connectionBytes := descriptorLimit/4*3, max(memoryLimit-reservedBytes, memoryLimit/2)
	return &connectionTable{
		softLimit:           int(min(descriptorLimit/2, connectionBytes/memoryPerConnection)),
		hardLimit:           int(min(descriptorCount, connectionBytes/memoryPerBusyConnection)),
		descriptorCount:     int(descriptorCount),
		elementByConnection: map[net.Conn]*list.Element{},
	}
}

func (t *connectionTable) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.elementByConnection)
}

// updateState implements http.Server.ConnState. The accept loop calls it with StateNew before it accepts again.
func (t *connectionTable) updateState(connection net.Conn, state http.ConnState) {
	closeConnections(t.recordState(connection, state))
}

// listNewConnections returns the connections that have not sent a request yet.
func (t *connectionTable) listNewConnections() (connections []net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for element := t.idle.Front(); element != nil; element = element.Next() {
		if idle := element.Value.(idleConnection); idle.isNew {
			connections = append(connections, idle.Conn)
		}
	}
	return connections
}

func closeConnections(connections []net.Conn) {
	for _, evicted := range connections {
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			evicted = secured.NetConn() // Closing the TLS layer would wait for a client that does not read.
		}
		_ = evicted.Close() // It fails only if the connection is closed already.
	}
}

func (t *connectionTable) recordState(connection net.Conn, state http.ConnState) (evicted []net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element, isKnown := t.elementByConnection[connection]
	if element != nil {
		t.idle.Remove(element)
	}
	switch {
	case !isKnown && state != http.StateNew: // It was evicted.
	case state == http.StateNew, state == http.StateIdle:
		t.elementByConnection[connection] = t.idle.PushBack(idleConnection{connection, time.Now(), state == http.StateNew})
	case state == http.StateActive:
		t.elementByConnection[connection] = nil
	default:
		delete(t.elementByConnection, connection)
	}
	for state == http.StateNew && len(t.elementByConnection) > t.softLimit && t.idle.Len() > 0 {
		oldest := t.idle.Front().Value.(idleConnection)
		if len(t.elementByConnection) <= t.hardLimit && time.Since(oldest.since) < minIdleAge {
			break
		}
		t.idle.Remove(t.idle.Front())
		delete(t.elementByConnection, oldest.Conn)
		evicted = append(evicted, oldest.Conn)
	}
	return evicted
}
