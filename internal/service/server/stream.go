package server

import (
	"errors"
	"net/http"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/fedsearch/fedsearch/api"
)

var errBackendReplaced = errors.New("the configuration was reloaded")

// lineStream writes the NDJSON response of an export or a count. The header goes out with the first lines, so that a
// failure before them is an ordinary problem response. A later failure is the last line.
type lineStream struct {
	*exchange
	lines buffer
	// compressor is nil for an uncompressed response.
	compressor *gzip.Writer
	// checkpoint resumes after the last line that was written.
	checkpoint string
}

// serve decodes the request and calls run, which writes every line but that of an error. After a reload it calls run
// again from the checkpoint, so that the stream follows new keys and grants and does not keep the old connectors open.
func (s *lineStream) serve(members []member, run func(*api.SearchRequest) error) error {
	decoded, err := s.readRequest(members)
	if err != nil {
		return err
	}
	request := &decoded.SearchRequest
	for err = run(request); errors.Is(err, errBackendReplaced); {
		s.backend.usage.RUnlock()
		s.backend = s.server.acquireBackend()
		err = s.authenticate()
		if s.checkpoint != "" {
			request = &api.SearchRequest{PageToken: s.checkpoint, PageSize: request.PageSize, AllowIncomplete: request.AllowIncomplete, DropSources: request.DropSources}
		}
		if err == nil {
			err = run(request)
		}
	}
	if err != nil {
		if s.status == 0 || !s.convertError(err) {
			return err
		}
		if err := s.writeLine(api.ExportLine{Error: s.problem}); err != nil {
			return err
		}
	}
	if s.compressor == nil {
		return nil
	}
	return closeGzipWriter(s.compressor)
}

// checkGrants returns errBackendReplaced if a reload has withdrawn the grant of one of sourceNames. What was read since
// the last checkpoint must then not be written. After any other reload it is kept, so that frequent reloads stall no stream.
func (s *lineStream) checkGrants(sourceNames []string) error {
	current := s.server.backend.Load()
	if current == s.backend {
		return nil
	}
	identity, problem := current.Authenticator.Authenticate(s.request)
	if problem != nil {
		return problem
	}
	if identity.CanRead != nil && slices.ContainsFunc(sourceNames, func(name string) bool { return !identity.CanRead(name) }) {
		return errBackendReplaced
	}
	return nil
}

// passCheckpoint returns an error if the stream must not continue after checkpoint, which has been written. An empty
// one is the end.
func (s *lineStream) passCheckpoint(checkpoint string) error {
	s.checkpoint = checkpoint
	switch {
	case checkpoint == "":
		return nil
	case s.server.getPhase() == PhaseDraining:
		return newRetryableProblem("the node is shutting down; resume from the last page_token")
	case s.server.backend.Load() != s.backend:
		return errBackendReplaced
	default:
		if gate := s.backend.Gate; gate != nil {
			gate.PauseStream(s.request.Context())
		}
		// The credentials may have expired since the previous checkpoint.
		return s.authenticate()
	}
}

func (s *lineStream) writeLine(line any) error {
	if err := encodeLine(&s.lines, line); err != nil {
		return err
	}
	return s.writeLines()
}

// writeLines sends and clears s.lines.
func (s *lineStream) writeLines() error {
	if s.status == 0 {
		s.Header()["Content-Type"] = contentTypeNDJSON
		s.disableProxyBuffering()
		if s.negotiateCompression() {
			s.compressor = getGzipWriter(s.exchange)
		}
		s.WriteHeader(http.StatusOK)
	}
	lines := s.lines.bytes
	s.lines.bytes = lines[:0]
	var err error
	if s.compressor == nil {
		_, err = s.Write(lines)
	} else {
		_, _ = s.compressor.Write(lines) // Flush returns the same error.
		err = s.compressor.Flush()
	}
	if err != nil {
		return err
	}
	return s.flush()
}
