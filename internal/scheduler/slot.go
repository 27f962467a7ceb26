package scheduler

import "context"

// AcquireSlot implements source.Monitor. It takes the attempt's own slot or an extra one, whichever is free first.
func (r *request) AcquireSlot(ctx context.Context) (release func(), err error) {
	if r.ownSlot == nil {
		return func() {}, nil
	}
	releaseOwnSlot := func() { <-r.ownSlot }
	select {
	case r.ownSlot <- struct{}{}:
		return releaseOwnSlot, nil
	default:
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	extraSlot := make(chan func())
	go r.offerExtraSlot(ctx, extraSlot)
	select {
	case r.ownSlot <- struct{}{}:
		return releaseOwnSlot, nil
	case release := <-extraSlot:
		return release, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// offerExtraSlot sends the function that releases an extra slot, unless the slot is refused or ctx ends first.
func (r *request) offerExtraSlot(ctx context.Context, extraSlot chan<- func()) {
	p, call := r.read.policy, r.read.call
	call.IsExtraSlot = true
	releaseSlot, err := p.Acquire(ctx, call)
	if err != nil {
		return
	}
	releasePermit := func() {}
	if p.AcquirePermit != nil {
		releasePermit, err = p.AcquirePermit(ctx, call)
	}
	if err != nil {
		releaseSlot()
		return
	}
	release := func() {
		releasePermit()
		releaseSlot()
	}
	select {
	case extraSlot <- release:
	case <-ctx.Done():
		release()
	}
}
