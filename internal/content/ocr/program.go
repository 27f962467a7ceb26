package ocr

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// limitScript runs a program without the right to write a file or a core dump, and with bounds on its address space in
// KiB and its CPU time in seconds. Unlike a timeout, those do not depend on the load.
const limitScript = `trap '' XFSZ; ulimit -f 0; ulimit -c 0; ulimit -v 2097152; ulimit -S -t 300; exec "$@"`

// inheritedVariables holds what a program needs of the environment, which also has the secrets of the sources.
var inheritedVariables = []string{"PATH", "LD_LIBRARY_PATH", "TESSDATA_PREFIX", "FONTCONFIG_PATH"}

// inputSignals holds the signals that an input causes on every run.
var inputSignals = []syscall.Signal{
	syscall.SIGABRT, syscall.SIGBUS, syscall.SIGFPE, syscall.SIGILL, syscall.SIGPIPE, syscall.SIGSEGV, syscall.SIGXCPU,
}

var errNotOnPath = errors.New("is not on PATH")

// program is an executable file as it was when it was found.
type program struct {
	path, version string
	// infoByPath describes that file and the models that it loads.
	infoByPath map[string]os.FileInfo
}

func findProgram(ctx context.Context, name, versionFlag string) (*program, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return nil, fmt.Errorf("%s %w", name, errNotOnPath)
	}
	p := &program{path: path, infoByPath: map[string]os.FileInfo{}}
	if p.infoByPath[path], err = os.Stat(path); err != nil {
		return nil, err
	}
	description, err := p.readDescription(ctx, versionFlag)
	if err != nil {
		return nil, err
	}
	p.version, _, _ = strings.Cut(description, "\n")
	return p, nil
}

func (p *program) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", limitScript, "sh", p.path}, arguments...)...)
	// One thread gives the same text in less CPU time.
	command.Env, command.WaitDelay = []string{"OMP_THREAD_LIMIT=1"}, time.Second
	for _, name := range inheritedVariables {
		if value, isSet := os.LookupEnv(name); isSet {
			command.Env = append(command.Env, name+"="+value)
		}
	}
	return command
}

func (p *program) readDescription(ctx context.Context, flag string) (string, error) {
	output, err := p.buildCommand(ctx, flag).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %.200s", p.path, flag, err, output)
	}
	return string(output), nil
}

// run returns up to maxBytes of the program's output. isComplete is false if input has made the program fail. Its
// standard error is discarded, since that may quote input.
func (p *program) run(
	ctx context.Context, input []byte, maxBytes int, arguments ...string,
) (output []byte, isComplete bool, _ error) {
	if err := p.checkFiles(); err != nil {
		return nil, false, err
	}
	command, buffer := p.buildCommand(ctx, arguments...), &boundedBuffer{maxBytes: maxBytes}
	command.Stdin, command.Stdout = bytes.NewReader(input), buffer
	err := command.Run()
	if ctx.Err() != nil {
		return nil, false, ctx.Err()
	}
	if err != nil && !isCausedByInput(command.ProcessState) {
		return nil, false, source.Errorf(api.SourceUnreachable, "%s did not run to its end: %v", filepath.Base(p.path), err)
	}
	if err := p.checkFiles(); err != nil {
		return nil, false, err
	}
	return buffer.data, err == nil, nil
}

// checkFiles fails if a file of infoByPath has changed. Tesseract succeeds without a model as long as another one loads.
func (p *program) checkFiles() error {
	for path, expected := range p.infoByPath {
		info, err := os.Stat(path)
		if err != nil || !info.ModTime().Equal(expected.ModTime()) || info.Size() != expected.Size() || info.Mode() != expected.Mode() {
			return source.Errorf(api.SourceUnreachable, "%s was replaced or removed; restart the gateway", filepath.Base(path))
		}
	}
	return nil
}

func isCausedByInput(state *os.ProcessState) bool {
	// The shell exits with this code, or the next, if it cannot start the program.
	const notExecutableCode = 126
	if state == nil {
		return false
	}
	status, _ := state.Sys().(syscall.WaitStatus)
	if status.Signaled() {
		return slices.Contains(inputSignals, status.Signal())
	}
	return state.ExitCode() < notExecutableCode
}

type boundedBuffer struct {
	data     []byte
	maxBytes int
}

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > b.maxBytes {
		return 0, io.ErrShortWrite
	}
	b.data = append(b.data, data...)
	return len(data), nil
}
