package native

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// The codes by which a gateway reports source.ErrRecordNotFound and errors.ErrUnsupported.
const (
	GatewayCodeRecordNotFound api.ErrorCode = "record_not_found"
	GatewayCodeUnsupported    api.ErrorCode = "unsupported"
)

const maxProblemBytes = 4 << 10

// GatewayProblem is the body of a gateway's failure.
type GatewayProblem struct { //nolint:errname // It extends api.Problem.
	api.Problem
	// IsAuthenticationFailure is true if the source rejected the gateway's credentials.
	IsAuthenticationFailure bool `json:"authentication_failure,omitempty"`
}

// readGatewayFailure returns the error that a gateway's problem body stands for. The reply of a proxy in front of the gateway
// has no such body, and keeps failure, the meaning of its status.
func readGatewayFailure(response *http.Response, failure *source.Error) error {
	body, err := httpsource.BufferBody(response, maxProblemBytes, nil)
	problem := decodeGatewayProblem(body)
	if reported := problem.getSourceError(); err == nil && reported != nil {
		return reported
	}
	if problem.Code == api.CodeInvalidRequest || problem.Code == api.CodeRequestTooLarge {
		failure.Detail += ": gateway: " + problem.Detail
	}
	if response.StatusCode == http.StatusNotFound {
		failure.Detail += "; check url, and that the gateway runs the same release as this node"
	}
	return failure
}

func decodeGatewayProblem(data []byte) *GatewayProblem {
	problem := &GatewayProblem{}
	_ = json.Unmarshal(data, problem) // Any other body reports nothing.
	return problem
}

// getSourceError returns the error of the source that problem reports, or nil if it reports none.
func (problem *GatewayProblem) getSourceError() error {
	switch {
	case len(problem.Sources) == 1 && slices.Contains(site.ForwardedCodes, problem.Sources[0].Code):
		return &source.Error{
			Code: problem.Sources[0].Code, Detail: "gateway: " + problem.Sources[0].Detail,
			RetryAfter: time.Duration(problem.RetryAfterSeconds) * time.Second, IsAuthenticationFailure: problem.IsAuthenticationFailure,
		}
	case problem.Code == GatewayCodeRecordNotFound:
		return source.ErrRecordNotFound
	case problem.Code == GatewayCodeUnsupported:
		return errors.ErrUnsupported
	}
	return nil
}

// parseLateProblem returns the failure that a gateway met after it had sent the status of its reply.
func (p *replyParser) parseLateProblem() error {
	literal, err := p.stream.readOverhead()
	if err != nil {
		return err
	}
	if reported := decodeGatewayProblem(literal).getSourceError(); reported != nil {
		return reported
	}
	return newInvalidError("the gateway abandoned its reply")
}
