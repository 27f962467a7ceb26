//go:build linux && netns

package stripe

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const packetBytes = 1500

// impairment describes each direction of the path to each site.
type impairment struct {
	lossPercent float64
	// burstPacketCount, if above 1, is the mean number of consecutive packets that are lost. outage, if positive, is how long all are.
	burstPacketCount float64
	outage           time.Duration
	// megabitsPerSecond, if positive, is the bandwidth, behind a queue of queueDuration.
	megabitsPerSecond float64
}

const queueDuration = 50 * time.Millisecond

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// packetPath is one direction of the path to one site.
type packetPath struct {
	impairment
	delay   time.Duration
	packets chan delayedPacket

	isInBurst                bool
	outageTime, queueEndTime time.Time
}

func (p *packetPath) drawLoss(now time.Time) bool {
	share := p.lossPercent / 100
	if p.outage > 0 {
		for p.outageTime.Add(p.outage).Before(now) {
			p.outageTime = p.outageTime.Add(time.Duration(rand.ExpFloat64() * float64(p.outage) / share))
		}
		return !now.Before(p.outageTime)
	}
	length := max(p.burstPacketCount, 1)
	p.isInBurst = p.isInBurst && rand.Float64() > 1/length || rand.Float64() < share/length
	return p.isInBurst
}

func (p *packetPath) addPacket(data []byte) {
	now := time.Now()
	if p.drawLoss(now) || p.queueEndTime.Sub(now) > queueDuration {
		return
	}
	if p.queueEndTime.Before(now) {
		p.queueEndTime = now
	}
	if p.megabitsPerSecond > 0 {
		p.queueEndTime = p.queueEndTime.Add(time.Duration(float64(8*len(data)) / p.megabitsPerSecond * float64(time.Microsecond)))
	}
	p.packets <- delayedPacket{data: data, dueTime: p.queueEndTime.Add(p.delay)}
}

// relayPackets copies IPv4 packets between two tunnels. The last byte of a site's address, at addressOffset, selects its round trip.
func relayPackets(input, output *os.File, addressOffset int, settings impairment, roundTrips []time.Duration, byteCount *atomic.Int64) {
	var paths []*packetPath
	for _, roundTrip := range roundTrips {
		path := &packetPath{impairment: settings, delay: roundTrip / 2, packets: make(chan delayedPacket, 1<<16), outageTime: time.Now()}
		paths = append(paths, path)
		defer close(path.packets)
		go func() {
			for packet := range path.packets {
				time.Sleep(time.Until(packet.dueTime))
				_, _ = output.Write(packet.data) // The benchmark has ended.
			}
		}()
	}
	for {
		data := make([]byte, packetBytes)
		length, err := input.Read(data)
		if err != nil {
			return
		}
		if index := int(data[addressOffset]) - 1; data[0]>>4 == 4 && index >= 0 && index < len(paths) {
			byteCount.Add(int64(length))
			paths[index].addPacket(data[:length])
		}
	}
}

// openTunnel creates a TUN device in the network namespace of the thread, and routes remoteNetwork to it.
func openTunnel(b *testing.B, addresses []string, remoteNetwork, congestionControl string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(b, err)
	request, err := unix.NewIfreq("wan")
	require.NoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(b, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	script := fmt.Sprintf("link set wan up mtu %d txqueuelen 20000\n", packetBytes)
	for _, address := range addresses {
		script += "address add " + address + "/32 dev wan\n"
	}
	command := exec.CommandContext(b.Context(), "ip", "-batch", "-")
	command.Stdin = strings.NewReader(script + "route add " + remoteNetwork + " dev wan congctl " + congestionControl + "\n")
	output, err := command.CombinedOutput()
	require.NoError(b, err, "%s", output)
	tunnel := os.NewFile(uintptr(descriptor), "wan")
	b.Cleanup(func() { assert.NoError(b, tunnel.Close()) })
	return tunnel
}

// startNetwork returns a listener for each round trip, in a further network namespace, and the bytes that cross in both directions.
func startNetwork(b *testing.B, settings impairment, roundTrips []time.Duration, congestionControl string) (listeners []net.Listener, _ *atomic.Int64) {
	interfaces, err := net.Interfaces()
	require.NoError(b, err)
	for _, existing := range interfaces {
		require.Zero(b, existing.Flags&net.FlagUp, "the process needs an empty network namespace; run scripts/compare-redundancy")
	}
	var addresses []string
	for index := range roundTrips {
		addresses = append(addresses, fmt.Sprintf("192.0.2.%d", index+1))
	}
	nodeTunnel, siteTunnels := openTunnel(b, []string{"198.51.100.1"}, "192.0.2.0/24", congestionControl), make(chan *os.File)
	go func() {
		defer close(siteTunnels)
		runtime.LockOSThread() // The thread ends with the goroutine.
		if !assert.NoError(b, unix.Unshare(unix.CLONE_NEWNET)) {
			return
		}
		tunnel := openTunnel(b, addresses, "198.51.100.0/24", congestionControl)
		for _, address := range addresses {
			listener, err := net.Listen("tcp", address+":443")
			if !assert.NoError(b, err) {
				return
			}
			listeners = append(listeners, listener)
		}
		siteTunnels <- tunnel
	}()
	siteTunnel, byteCount := <-siteTunnels, new(atomic.Int64)
	require.NotNil(b, siteTunnel)
	const sourceOffset, destinationOffset = 15, 19
	go relayPackets(nodeTunnel, siteTunnel, destinationOffset, settings, roundTrips, byteCount)
	go relayPackets(siteTunnel, nodeTunnel, sourceOffset, settings, roundTrips, byteCount)
	return listeners, byteCount
}
