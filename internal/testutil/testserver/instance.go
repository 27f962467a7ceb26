//go:build connectors

package testserver

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	startTimeout  = 3 * time.Minute
	stopTimeout   = 10 * time.Second
	probeInterval = 50 * time.Millisecond
	logFileName   = "server.log"
)

// Instance is the directory, the port and the process of one server.
type Instance struct {
	// Directory is the working directory and the home directory of the server's programs.
	Directory string
	// Port is a loopback port that was free when the instance was created.
	Port int
	// Environment holds further NAME=value pairs for the server's programs.
	Environment []string
	// Account runs the server's programs: the current user, or "nobody" in place of root.
	Account *user.User

	t          testing.TB
	name       string
	credential *syscall.Credential
	exited     chan struct{}
	processID  int
	stop       func()
}

// NewInstance creates an empty directory for the server called name, and removes it when the test ends.
func NewInstance(t testing.TB, name string) *Instance {
	t.Helper()
	// The parent of t.TempDir is closed to other users, and its path is too long for a Unix socket.
	directory, err := os.MkdirTemp("", "fedsearch-"+name+"-") //nolint:usetesting // See above.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	instance := &Instance{Directory: directory, Port: ReservePort(t), t: t, name: name}
	instance.selectAccount()
	instance.grantOwnership(directory)
	return instance
}

func (i *Instance) selectAccount() {
	var err error
	if os.Geteuid() != 0 {
		i.Account, err = user.Current()
		require.NoError(i.t, err)
		return
	}
	i.Account, err = user.Lookup("nobody")
	require.NoError(i.t, err)
	i.credential = &syscall.Credential{Uid: i.parseID(i.Account.Uid), Gid: i.parseID(i.Account.Gid)}
}

func (i *Instance) parseID(text string) uint32 {
	id, err := strconv.ParseUint(text, 10, 32)
	require.NoError(i.t, err)
	return uint32(id)
}

func (i *Instance) grantOwnership(path string) {
	if i.credential != nil {
		require.NoError(i.t, os.Chown(path, int(i.credential.Uid), int(i.credential.Gid)))
	}
}

// Address returns the server's host and port.
func (i *Instance) Address() string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(i.Port)) }

// MakeDirectory creates a directory and its parents below Directory, and returns its absolute path.
func (i *Instance) MakeDirectory(name string) string {
	path := filepath.Join(i.Directory, name)
	require.NoError(i.t, os.MkdirAll(path, 0o750))
	for parent := path; parent != i.Directory; parent = filepath.Dir(parent) {
		i.grantOwnership(parent)
	}
	return path
}

// WriteFile creates a file and its parents below Directory, and returns its absolute path.
func (i *Instance) WriteFile(name, content string) string {
	path := filepath.Join(i.MakeDirectory(filepath.Dir(name)), filepath.Base(name))
	require.NoError(i.t, os.WriteFile(path, []byte(content), 0o600))
	i.grantOwnership(path)
	return path
}

func (i *Instance) buildCommand(ctx context.Context, program string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = i.Directory
	command.Env = append([]string{
		"PATH=" + filepath.Dir(program) + ":/usr/bin:/bin",
		"HOME=" + i.Directory,
		"USER=" + i.Account.Username,
		"LANG=C.UTF-8",
	}, i.Environment...)
	// Pdeathsig ends the server if the test binary is killed before its cleanup runs.
	command.SysProcAttr = &syscall.SysProcAttr{Credential: i.credential, Setpgid: true, Pdeathsig: syscall.SIGTERM}
	return command
}

// RunProgram runs a setup program to its end, and returns its output.
func (i *Instance) RunProgram(program string, arguments ...string) string {
	i.t.Helper()
	output, err := i.buildCommand(i.t.Context(), program, arguments).CombinedOutput()
	require.NoError(i.t, err, "%s failed:\n%s", program, output)
	return string(output)
}

// StartServer starts the server, which must stay in the foreground, and returns once probe returns nil.
// The server's process group is stopped when the test ends.
func (i *Instance) StartServer(probe func() error, program string, arguments ...string) {
	i.t.Helper()
	logFile, err := os.Create(filepath.Join(i.Directory, logFileName))
	require.NoError(i.t, err)
	defer func() { require.NoError(i.t, logFile.Close()) }()
	i.grantOwnership(logFile.Name())

	command := i.buildCommand(context.Background(), program, arguments)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(i.t, command.Start())
	i.exited, i.processID = make(chan struct{}), command.Process.Pid
	go func() {
		_ = command.Wait() // waitUntilReady reports an early exit together with the log.
		close(i.exited)
	}()
	i.stop = sync.OnceFunc(func() { i.stopProcessGroup(command.Process.Pid) })
	i.t.Cleanup(i.stop)
	i.waitUntilReady(probe)
}

// StopServer stops the server, which may then be started again.
func (i *Instance) StopServer() { i.stop() }

// BuildBinary builds fedsearch where the account of a server can run it, and returns its path.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path := filepath.Join(NewInstance(t, "binary").Directory, "fedsearch")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "github.com/fedsearch/fedsearch/cmd/fedsearch").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func (i *Instance) waitUntilReady(probe func() error) {
	i.t.Helper()
	deadline := time.After(startTimeout)
	for err := probe(); err != nil; err = probe() {
		select {
		case <-i.exited:
			i.t.Fatalf("%s exited during start-up:\n%s", i.name, i.ReadLog())
		case <-deadline:
			i.t.Fatalf("%s is not ready after %v: %v\n%s", i.name, startTimeout, err, i.ReadLog())
		case <-time.After(probeInterval):
		}
	}
}

// stopProcessGroup ignores the errors of kill, which mean that the processes have already exited.
func (i *Instance) stopProcessGroup(leaderID int) {
	_ = syscall.Kill(leaderID, syscall.SIGINT)
	select {
	case <-i.exited:
	case <-time.After(stopTimeout):
	}
	_ = syscall.Kill(-leaderID, syscall.SIGKILL)
	<-i.exited
}

// ReadLog returns what the server has written to its standard output and standard error.
func (i *Instance) ReadLog() string {
	content, err := os.ReadFile(filepath.Join(i.Directory, logFileName))
	require.NoError(i.t, err)
	return string(content)
}

// NewHTTPProbe returns a probe for StartServer that succeeds once a GET of path answers 200.
func (i *Instance) NewHTTPProbe(path string) func() error {
	return func() error {
		request, err := http.NewRequestWithContext(i.t.Context(), http.MethodGet, "http://"+i.Address()+path, http.NoBody)
		if err != nil {
			return err
		}
		response, err := (&http.Client{Timeout: stopTimeout}).Do(request)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil || response.StatusCode == http.StatusOK {
			return err
		}
		return fmt.Errorf("GET %s: status %d", path, response.StatusCode)
	}
}

// ReservePort returns a loopback TCP port on which nothing listens. It is below the ephemeral range of Linux, so that no
// outgoing connection takes it while a server starts. The UDP port of that number is held until the test ends, as a
// lock against other calls in this and other test processes.
func ReservePort(t testing.TB) int {
	t.Helper()
	const firstPort, portCount, maxAttempts = 12_000, 20_000, 100
	for range maxAttempts {
		port := firstPort + rand.IntN(portCount)
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		lock, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { require.NoError(t, lock.Close()) })
		if listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address); err == nil {
			require.NoError(t, listener.Close())
			return port
		}
	}
	require.FailNow(t, "no loopback port is free")
	return 0
}

// FindCondaPrefix returns the directory in which scripts/test-connectors installed a conda-forge package.
func FindCondaPrefix(t testing.TB, packageName string) string {
	t.Helper()
	root := cmp.Or(os.Getenv("FEDSEARCH_TEST_SERVERS"), fmt.Sprintf("/var/tmp/fedsearch-test-servers-%d", os.Geteuid()))
	return FindInstalledPath(t, filepath.Join(root, packageName))
}

// FindInstalledPath returns the last path that matches pattern, and fails the test if none does.
func FindInstalledPath(t testing.TB, pattern string) string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "%s is not installed: run scripts/test-connectors", pattern)
	return paths[len(paths)-1]
}
