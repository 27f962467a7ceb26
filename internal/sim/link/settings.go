// Package link emulates a wide-area network in front of a TCP listener, inside the serving process.
package link

import (
	"errors"
	"fmt"
	"time"
)

// Settings describes a link. The zero value adds no delay.
type Settings struct {
	// Off bypasses the link whatever the other settings are.
	Off       bool          `yaml:"off" json:"off"`
	RoundTrip time.Duration `yaml:"round_trip" json:"round_trip"`
	// Jitter is the upper bound of a uniform random extra delay of each write.
	Jitter time.Duration `yaml:"jitter" json:"jitter"`
	// LossPercent is the probability that a packet is lost, in each direction.
	LossPercent float64 `yaml:"loss_percent" json:"loss_percent"`
	// MegabitsPerSecond caps what all connections together send. Zero means no cap.
	MegabitsPerSecond float64 `yaml:"megabits_per_second" json:"megabits_per_second"`
	// HandshakeRoundTrips is the cost of a new connection: 1 for TCP, 2 with TLS 1.3, 3 with TLS 1.2.
	HandshakeRoundTrips int `yaml:"handshake_round_trips" json:"handshake_round_trips"`
}

// Validate reports the first setting that is out of range.
func (s *Settings) Validate() error {
	const maxLossPercent = 50
	if s.LossPercent < 0 || s.LossPercent > maxLossPercent {
		return fmt.Errorf("loss_percent %v is outside 0 to %d", s.LossPercent, maxLossPercent)
	}
	if s.RoundTrip < 0 || s.Jitter < 0 || s.MegabitsPerSecond < 0 || s.HandshakeRoundTrips < 0 {
		return errors.New("round_trip, jitter, megabits_per_second and handshake_round_trips must not be negative")
	}
	return nil
}
