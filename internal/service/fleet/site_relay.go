package fleet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRedirectTimeout lets a peer connect to a distant gateway and receive its first heartbeat.
	maxRedirectTimeout = 2 * time.Second
	// redirectWindow covers the time from a timeout until the engine asks for the remainder of that reply.
	redirectWindow = time.Second
)

// ExecuteSiteRequest implements site.Relay. A request that this node cannot deliver goes through another node. After a timeout, the reply
// must begin soon there, since the page would otherwise wait twice for a site that is down.
func (s *Source) ExecuteSiteRequest(ctx context.Context, client site.Client, request *site.Request, yield func(*site.Frame) error) error {
	hasFailed, shouldProbe := s.path.checkFailure(time.Now())
	if shouldProbe {
		go s.probePath()
	}
	if hasFailed {
		if err := s.relaySiteRequest(ctx, request, yield); !errors.Is(err, errNoPeer) {
			return err
		}
	}
	isAnswered := false
	err := client.Execute(ctx, request, func(frame *site.Frame) error {
		isAnswered = true
		return yield(frame)
	})
	if err == nil {
		s.path.recordSuccess()
	}
	failure, isFailure := errors.AsType[*source.Error](err)
	if !isFailure || ctx.Err() != nil || failure.Code != api.SourceTimeout && (isAnswered || !failure.IsConnectionFailure) {
		return err
	}
	s.path.setProbeTime(time.Now().Add(probeInterval))
	if hasFailed || failure.Code == api.SourceTimeout && !s.startSiteRedirect() {
		return err
	}
	if isAnswered {
		return &source.Error{Code: failure.Code, Detail: failure.Detail, Transient: true} // The engine asks for the remainder.
	}
	if relayErr := s.relaySiteRequest(ctx, request, yield); !errors.Is(relayErr, errNoPeer) {
		return relayErr
	}
	return err
}

// startSiteRedirect reports whether a request that has timed out may go through another node.
func (s *Source) startSiteRedirect() bool {
	now := time.Now()
	if !s.CanRedirect(now) {
		return false
	}
	s.path.mutex.Lock()
	defer s.path.mutex.Unlock()
	s.path.siteTimeoutTime = now
	return true
}

// getSiteOpenTimeout returns the argument of site.WithOpenTimeout for a relayed request.
func (s *Source) getSiteOpenTimeout() time.Duration {
	s.path.mutex.Lock()
	defer s.path.mutex.Unlock()
	if time.Since(s.path.siteTimeoutTime) > redirectWindow {
		return 0
	}
	return min(s.policy.GetTimeout()/2, maxRedirectTimeout)
}

// relaySiteRequest is site.Client.Execute on another node, each of whose chunks is one block of frames. It returns errNoPeer as relay does.
func (s *Source) relaySiteRequest(ctx context.Context, request *site.Request, yield func(*site.Frame) error) error {
	asked := &operation{Kind: operationSiteRequest, SiteRequest: site.AppendRequest(nil, request), SiteOpenTimeout: s.getSiteOpenTimeout()}
	return s.relay(ctx, asked, func(opened *hop) error {
		defer opened.close()
		for frames := (site.FrameReader{Request: request}); ; {
			frames.Body = bytes.NewReader(opened.chunk)
			if err := yieldFrames(&frames, yield); err != nil || opened.hasEnded {
				return err
			}
			err := opened.receiveRemainder(ctx)
			if _, isCut := errors.AsType[*scheduler.RepeatError](err); isCut || errors.Is(err, errPeerOverloaded) {
				return &source.Error{Code: api.SourceUnreachable, Detail: "the gateway's reply through another node was cut", Transient: true}
			} else if err != nil {
				return err
			}
		}
	})
}

func yieldFrames(frames *site.FrameReader, yield func(*site.Frame) error) error {
	for {
		frame, err := frames.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return source.Errorf(api.SourceInvalidResponse, "%v", err)
		}
		if err := yield(frame); err != nil {
			return err
		}
	}
}

// serveSiteRequest answers operationSiteRequest over this node's own path.
func (s *Source) serveSiteRequest(ctx context.Context, exchange *link.Exchange, asked *operation, memory *memoryAccount) error {
	member := site.FindMember(s.inner)
	if member == nil {
		return errors.ErrUnsupported
	}
	request, err := site.DecodeRequest(asked.SiteRequest)
	if err != nil {
		return err
	}
	largestFrameBytes := 0
	err = member.Client.Execute(site.WithOpenTimeout(ctx, asked.SiteOpenTimeout), request, func(frame *site.Frame) error {
		if addedBytes := frame.MeasureBytes() - largestFrameBytes; addedBytes > 0 {
			if err := memory.Reserve(3 * addedBytes); err != nil { // It is held as it has arrived, decoded, and encoded again.
				return err
			}
			largestFrameBytes += addedBytes
		}
		exchange.Send(site.AppendFrame(nil, frame, false), false)
		return nil
	})
	if err == nil {
		sendResult(exchange, nil, &result{})
	}
	return err
}
