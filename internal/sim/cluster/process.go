package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/balancer"
)

const (
	readinessTimeout      = 60 * time.Second
	readinessPollInterval = 10 * time.Millisecond
	logTailBytes          = 2000
)

var probeTransport = &http.Transport{DisableKeepAlives: true}

// Process is one child process that serves HTTP. It is safe for concurrent use.
type Process struct {
	Name string
	// Address is the HOST:PORT on which the process listens, before and after a restart.
	Address string
	// LogPath is the file that receives its standard output and standard error.
	LogPath string

	commandLine  []string
	environment  []string
	readinessURL string
	groupID      int

	mutex   sync.Mutex
	current *execution
}

// execution is one run of a Process.
type execution struct {
	process *os.Process
	exited  chan struct{}
	// isPaused is guarded by Process.mutex.
	isPaused bool
}

// GetURL returns the base URL of the process.
func (p *Process) GetURL() string { return "http://" + p.Address }

// GetPID returns the id of the latest run of the process.
func (p *Process) GetPID() int { return p.getExecution().process.Pid }

// Kill sends SIGKILL and waits for the exit. It does nothing if the process has exited.
func (p *Process) Kill() error { return p.stop(syscall.SIGKILL) }

// Terminate sends SIGTERM and waits for the exit.
func (p *Process) Terminate() error { return p.stop(syscall.SIGTERM) }

// Pause sends SIGSTOP and waits until every thread has stopped. The kernel still accepts connections for the process.
func (p *Process) Pause() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.current.process.Signal(syscall.SIGSTOP); err != nil || p.current.isPaused {
		return err
	}
	p.current.isPaused = true
	_, err := syscall.Wait4(p.current.process.Pid, nil, syscall.WUNTRACED, nil)
	return err
}

// Resume sends SIGCONT.
func (p *Process) Resume() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.isPaused = false
	return p.current.process.Signal(syscall.SIGCONT)
}

// Restart kills the process if it is running, starts it on the same address, and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Kill(); err != nil {
		return err
	}
	return p.start(ctx)
}

func (p *Process) getExecution() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *Process) stop(signal syscall.Signal) error {
	current := p.getExecution()
	if current == nil {
		return nil
	}
	if err := current.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("stop %s: %w", p.Name, err)
	}
	<-current.exited
	return nil
}

func (p *Process) start(ctx context.Context) error {
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(context.WithoutCancel(ctx), p.commandLine[0], p.commandLine[1:]...)
	command.Env = append(os.Environ(), p.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: p.groupID}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	current := &execution{process: command.Process, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The log explains an unexpected exit.
		close(current.exited)
	}()
	p.mutex.Lock()
	p.current = current
	p.mutex.Unlock()
	return p.waitUntilReady(ctx, current.exited)
}

func (p *Process) waitUntilReady(ctx context.Context, exited <-chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	go func() {
		select {
		case <-exited:
			cancel()
		case <-ctx.Done():
		}
	}()
	for interval := readinessPollInterval; !balancer.IsReady(ctx, probeTransport, p.readinessURL); interval += readinessPollInterval {
		if sleep.For(ctx, interval) != nil {
			return fmt.Errorf("%s did not become ready: %s", p.Name, p.readLogTail())
		}
	}
	return nil
}

func (p *Process) readLogTail() string {
	text, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(text[max(0, len(text)-logTailBytes):]))
}

// processGroup kills its members when its owner closes it or dies, even by SIGKILL. Its leader is a shell that waits
// for the end of a pipe which only the owner holds. Unlike PR_SET_PDEATHSIG, this works on every Unix.
type processGroup struct {
	leader *exec.Cmd
	pipe   io.Closer
}

func startProcessGroup(ctx context.Context) (*processGroup, error) {
	// An orphaned group with a paused member receives SIGHUP, which the leader must survive.
	const script = `trap '' HUP; read -r line; kill -s KILL 0`
	leader := exec.CommandContext(context.WithoutCancel(ctx), "/bin/sh", "-c", script)
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := leader.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := leader.Start(); err != nil {
		return nil, fmt.Errorf("start the process group leader: %w", err)
	}
	return &processGroup{leader: leader, pipe: pipe}, nil
}

func (g *processGroup) close() {
	_ = g.pipe.Close()
	_ = g.leader.Wait() // The leader kills itself, so Wait always fails.
}
