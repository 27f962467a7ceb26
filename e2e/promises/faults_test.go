package promises

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
)

const (
	killDuration = 500 * time.Millisecond
	// pauseDuration exceeds the 1.25 s after which a paused owner is replaced.
	pauseDuration = 2 * time.Second
	faultGap      = time.Second
	// sourceTimeout is the default of source_timeout.
	sourceTimeout       = 5 * time.Second
	hangDuration        = sourceTimeout + time.Second
	sourceFaultDuration = 400 * time.Millisecond

	// Bursts of changes alternate with equal periods without any, in which pages must be reproducible.
	burstDuration = 2 * time.Second
)

// reloadedValues are the values of max_row_bytes between which a reload alternates. That reopens a source and keeps its positions.
var reloadedValues = [2]string{"901KiB", "902KiB"}

type sourceFault int32

const (
	faultNone sourceFault = iota
	faultServerError
	faultRateLimit
	faultCutBody
	faultMalformedBody
	faultOverlongReply
	faultRepeatedCursor
	faultHang
)

// failureCodes holds the codes that docs/guides/guarantees.md gives each fault.
var failureCodes = map[sourceFault][]api.SourceCode{
	faultServerError:    {api.SourceUnreachable},
	faultRateLimit:      {api.SourceRateLimited},
	faultCutBody:        {api.SourceInvalidResponse, api.SourceUnreachable},
	faultMalformedBody:  {api.SourceInvalidResponse},
	faultOverlongReply:  {api.SourceOverlongPage},
	faultRepeatedCursor: {api.SourceCursorLoop},
	faultHang:           {api.SourceTimeout},
}

// writeReply puts the rows into error bodies too, so that a node that quotes such a body leaks them.
func (f sourceFault) writeReply(ctx context.Context, writer http.ResponseWriter, body string) {
	switch f {
	case faultServerError:
		http.Error(writer, body, http.StatusServiceUnavailable)
	case faultRateLimit:
		http.Error(writer, body, http.StatusTooManyRequests)
	case faultCutBody:
		_, _ = io.WriteString(writer, body[:len(body)/2])
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	case faultMalformedBody:
		_, _ = io.WriteString(writer, body[:len(body)/2])
	case faultHang:
		<-ctx.Done()
	default:
		_, _ = io.WriteString(writer, body)
	}
}

// injectSourceFaults makes one source fail at a time, until ctx is done.
func (d *deployment) injectSourceFaults(ctx context.Context, random *rand.Rand) {
	faulty := slices.DeleteFunc(slices.Clone(d.sources), func(s *source) bool { return !s.isFaulty })
	for ctx.Err() == nil {
		for _, index := range random.Perm(int(faultHang)) {
			drawOne(random, faulty...).injectFault(ctx, sourceFault(index+1))
			_ = sleep.For(ctx, faultGap)
		}
	}
}

func (s *source) injectFault(ctx context.Context, fault sourceFault) {
	duration := sourceFaultDuration
	if fault == faultHang {
		duration = hangDuration
	}
	s.injectFaultFor(ctx, fault, duration)
}

func (s *source) injectFaultFor(ctx context.Context, fault sourceFault, duration time.Duration) {
	if ctx.Err() != nil {
		return
	}
	defer s.recordOutage(time.Now(), failureCodes[fault]...)
	s.applyChange(nil, func(*transaction) { s.activeFault.Store(int32(fault)) })
	_ = sleep.For(ctx, duration)
	s.applyChange(nil, func(*transaction) { s.activeFault.Store(int32(faultNone)) })
}

func (d *deployment) changeSources(ctx context.Context, random *rand.Rand) {
	changeGap := burstDuration / time.Duration(*changesPerBurst)
	for sleep.For(ctx, burstDuration) == nil {
		for index := 0; index < *changesPerBurst && sleep.For(ctx, changeGap) == nil; index++ {
			drawOne(random, d.sources...).applyChange(random, drawOne(random, changes...))
		}
	}
}

// listProcessFaults returns each fault of a node, a gateway or the links between nodes.
func (d *deployment) listProcessFaults(ctx context.Context, random *rand.Rand) []func() error {
	nodes := d.nodes.Engines
	return []func() error{
		func() error { return d.failNodes(ctx, killProcess, drawOne(random, nodes...)) },
		func() error { return d.failNodes(ctx, killProcess, nodes...) },
		func() error { return d.failNodes(ctx, pauseProcess, drawOne(random, nodes...)) },
		func() error { return d.failNodes(ctx, restartProcess, drawOne(random, nodes...)) },
		func() error { return d.failNodes(ctx, d.reloadConfig, drawOne(random, nodes...)) },
		func() error { return d.partitionNodes(ctx, drawOne(random, d.peerProxies...)) },
		func() error { return d.partitionNodes(ctx, d.peerProxies...) },
		func() error {
			return drawOne(random, d.sites...).injectOutage(ctx, drawOne(random, killProcess, pauseProcess, restartProcess))
		},
		func() error { return d.rotateKey(ctx) },
	}
}

// injectFaults injects each of faults once, in random order.
func injectFaults(t *testing.T, random *rand.Rand, faults []func() error) {
	for _, index := range random.Perm(len(faults)) {
		time.Sleep(faultGap)
		start := time.Now()
		require.NoError(t, faults[index]())
		t.Logf("fault %d from %s to %s", index, start.Format(timeLayout), time.Now().Format(timeLayout))
	}
}

// processFault returns when the process serves again.
type processFault = func(context.Context, *cluster.Process) error

func (d *deployment) failNodes(ctx context.Context, fault processFault, nodes ...*cluster.Process) error {
	start := time.Now()
	err := failProcesses(ctx, fault, nodes)
	d.ownerChanges = append(d.ownerChanges, interval{start, time.Now()})
	return err
}

func failProcesses(ctx context.Context, fault processFault, processes []*cluster.Process) error {
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error { return fault(ctx, process) })
	}
	return group.Wait()
}

// injectOutage makes every replica of s fail.
func (s *site) injectOutage(ctx context.Context, fault processFault) error {
	start := time.Now()
	err := failProcesses(ctx, fault, s.replicas)
	for _, affected := range s.sources {
		affected.recordOutage(start, api.SourceUnreachable, api.SourceTimeout, api.SourceInvalidResponse)
	}
	return err
}

func killProcess(ctx context.Context, process *cluster.Process) error {
	return errors.Join(process.Kill(), sleep.For(ctx, killDuration), process.Restart(ctx))
}

func pauseProcess(ctx context.Context, process *cluster.Process) error {
	return errors.Join(process.Pause(), sleep.For(ctx, pauseDuration), process.Resume())
}

func restartProcess(ctx context.Context, process *cluster.Process) error {
	return errors.Join(process.Terminate(), process.Restart(ctx))
}

// reloadConfig changes half of the sources' entries. firstNode reloads at once, and the others about a second later.
func (d *deployment) reloadConfig(ctx context.Context, firstNode *cluster.Process) error {
	path := d.nodes.ConfigPath
	config, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	changed := strings.NewReplacer(reloadedValues[0], reloadedValues[1], reloadedValues[1], reloadedValues[0]).Replace(string(config))
	return d.replaceFile(ctx, path, []byte(changed), firstNode)
}

// rotateKey adds a token key, and then makes it the one that seals.
func (d *deployment) rotateKey(ctx context.Context) error {
	oldKeys, readErr := os.ReadFile(d.nodes.KeyPath)
	newKey, err := exec.CommandContext(ctx, d.binaryPath, "keygen").Output()
	if readErr != nil || err != nil {
		return errors.Join(readErr, err)
	}
	err = d.replaceFile(ctx, d.nodes.KeyPath, slices.Concat(oldKeys, newKey), d.nodes.Engines[0])
	if err != nil {
		return err
	}
	start := time.Now()
	err = d.replaceFile(ctx, d.nodes.KeyPath, slices.Concat(newKey, oldKeys), d.nodes.Engines[0])
	d.keyRotations = append(d.keyRotations, interval{start, time.Now()})
	return err
}

// replaceFile returns when every node has reloaded.
func (d *deployment) replaceFile(ctx context.Context, path string, content []byte, firstNode *cluster.Process) error {
	expectedReloadCount := d.countReloads() + len(d.nodes.Engines)
	err := errors.Join(
		os.WriteFile(path+".new", content, 0o600),
		os.Rename(path+".new", path),
		syscall.Kill(firstNode.GetPID(), syscall.SIGHUP),
	)
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	for err == nil && d.countReloads() < expectedReloadCount {
		err = sleep.For(ctx, retryDelay)
	}
	return err
}

func (d *deployment) countReloads() (count int) {
	for _, node := range d.nodes.Engines {
		log, _ := os.ReadFile(node.LogPath) // A missing log has no reloads.
		count += bytes.Count(log, []byte(`"msg":"reloaded"`))
	}
	return count
}
