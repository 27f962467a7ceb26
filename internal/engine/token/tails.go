package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// RecordTails returns text, a token of the walk of t, with plan.Source.HasTail set for the sources at indexes, or HadNoTime in the order
// "newest". It returns text itself if that has an earlier format, and ErrTooLarge if some later token might not fit.
func (r *KeyRing) RecordTails(t *Token, text string, indexes []int) (string, error) {
	payload := r.OpenPayload(text)
	if payload == nil {
		return text, nil
	}
	recorded := *t
	var err error
	if recorded.Plan, err = decodePlan(t.encodedPlan, t.Plan.IsFormat1); err != nil {
		return "", err
	}
	for _, index := range indexes {
		if planned := &recorded.Plan.Sources[index]; recorded.Plan.Order == api.OrderNewest {
			planned.HadNoTime = true
		} else {
			planned.HasTail = true
		}
	}
	recorded.EncodePlan()
	recorded.Plan = t.Plan.Reposition(t.Plan.Order)
	_, state := cutSection(payload)
	payload = slices.Concat(appendSection(nil, recorded.encodedPlan), state)
	if fits := len(payload) <= maxPayloadSize && recorded.checkRepositionedSize() == nil; !fits {
		return "", ErrTooLarge
	}
	return r.encrypt(formatVersion, payload)
}
