package profile

import (
	"encoding/binary"
	"errors"
	"time"
)

// Totals sums the work at one source. The three durations do not overlap.
type Totals struct {
	RequestCount int64
	// RoundTripCount is the length of the longest sequence of requests that each started after the previous one had ended.
	RoundTripCount int64
	ByteCount      int64
	QueueTime      time.Duration
	ConnectTime    time.Duration
	// WaitTime is the time during which a request was in flight.
	WaitTime time.Duration
}

func (t *Totals) listFields() [6]*int64 {
	return [...]*int64{&t.RequestCount, &t.RoundTripCount, &t.ByteCount, (*int64)(&t.QueueTime), (*int64)(&t.ConnectTime), (*int64)(&t.WaitTime)}
}

// AppendTotals appends the encoding in which an owner reports totals to its peer.
func AppendTotals(buffer []byte, totals Totals) []byte {
	for _, field := range totals.listFields() {
		buffer = binary.AppendVarint(buffer, *field)
	}
	return buffer
}

// ParseTotals is the inverse of AppendTotals. It also returns the bytes after the encoding.
func ParseTotals(encoded []byte) (totals Totals, rest []byte, err error) {
	for _, field := range totals.listFields() {
		value, length := binary.Varint(encoded)
		if length <= 0 || value < 0 {
			return Totals{}, nil, errors.New("the profile totals are truncated or negative")
		}
		*field = value
		encoded = encoded[length:]
	}
	return totals, encoded, nil
}
