package fleet

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

var faultSeedCount = flag.Uint64("fault-seeds", 4, "seeds of each kind in TestMaxConcurrencyHoldsThroughRandomFaults")

// loadedFleet keeps all slots of a source in use. That source finishes each request, also a cancelled one.
type loadedFleet struct {
	*virtualFleet
	random  *rand.Rand
	readers sync.WaitGroup

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// sources has the current Source of each node.
	sources                []*Source
	activeCount, peakCount int
	requestCount           int
}

func (f *loadedFleet) serveRequest(process context.Context) error {
	if process.Err() != nil {
		return errRefused
	}
	f.mutex.Lock()
	f.activeCount++
	f.requestCount++
	f.peakCount = max(f.peakCount, f.activeCount)
	latency := time.Duration(80+f.requestCount*37%41) * time.Millisecond
	f.mutex.Unlock()
	time.Sleep(latency)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.activeCount--
	return nil
}

func (f *loadedFleet) publishSource(index int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sources[index] = f.nodes[index].source
}

// startReaders runs until the process of the node ends.
func (f *loadedFleet) startReaders(index int) {
	process := f.getListener(f.addresses[index]).ctx
	f.nodes[index].setHook(func(context.Context, int) error { return f.serveRequest(process) })
	f.publishSource(index)
	for range 3 {
		f.readers.Go(func() {
			for ; process.Err() == nil; time.Sleep(time.Millisecond) {
				f.mutex.Lock()
				client := f.sources[index]
				f.mutex.Unlock()
				_, _ = readRows(process, client, scheduler.Call{}, source.PageRequest{Limit: 1}) // Only the limit is checked.
			}
		})
	}
}

func (f *loadedFleet) sleepUpTo(duration time.Duration) {
	time.Sleep(time.Duration(f.random.Int64N(int64(duration))))
}

func (f *loadedFleet) rotateKey() {
	next := token.GenerateKey()
	for _, keys := range [][]string{{f.key, next}, {next, f.key}, {next}} {
		for _, index := range f.random.Perm(len(f.nodes)) {
			f.nodes[index].setKeys(keys...)
			f.sleepUpTo(400 * time.Millisecond)
		}
	}
	f.key = next
}

func (f *loadedFleet) restartNodes(isGraceful bool) {
	indexes := f.random.Perm(len(f.nodes))[:1+f.random.IntN(len(f.nodes)-1)]
	for _, index := range indexes {
		if isGraceful {
			f.nodes[index].StartDrain()
			f.sleepUpTo(time.Second)
		}
		f.killNode(index)
		f.sleepUpTo(300 * time.Millisecond)
	}
	for _, index := range indexes {
		f.sleepUpTo(time.Second)
		f.startNode(index)
		f.startReaders(index)
	}
}

func (f *loadedFleet) reloadNodes() {
	f.extraKeys = fmt.Sprintf("max_empty_replies: %d, %s", 1+f.random.IntN(1000), fourSlots)
	for _, index := range f.random.Perm(len(f.nodes)) {
		f.nodes[index].setSource(f.extraKeys)
		f.publishSource(index)
		f.sleepUpTo(time.Second)
	}
}

func TestMaxConcurrencyHoldsThroughRandomFaults(t *testing.T) {
	faults := []func(*loadedFleet){
		(*loadedFleet).rotateKey, (*loadedFleet).reloadNodes, func(f *loadedFleet) { f.restartNodes(false) }, func(f *loadedFleet) { f.restartNodes(true) },
	}
	for index, kind := range []string{"rotation", "reload", "kill", "drain", "mix"} {
		for seed := range *faultSeedCount {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const nodeCount = 4
					f := &loadedFleet{virtualFleet: startVirtualFleet(t, nodeCount, fourSlots, 5*time.Second), random: rand.New(rand.NewPCG(seed, 1))}
					f.sources = make([]*Source, nodeCount)
					for index := range nodeCount {
						f.startReaders(index)
					}
					for range 3 {
						time.Sleep(time.Second)
						f.sleepUpTo(time.Second)
						if index < len(faults) {
							faults[index](f)
						} else {
							faults[f.random.IntN(len(faults))](f)
						}
					}
					time.Sleep(2 * time.Second)
					f.mutex.Lock()
					assert.Equal(t, 4, f.peakCount, "the most requests in flight")
					f.mutex.Unlock()
					for index := range nodeCount {
						f.killNode(index)
					}
					f.readers.Wait()
				})
			})
		}
	}
}
