package rest

import (
	"context"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// addEncodedReadings adds the possible matches of filter in the escapes, rewritten links and record syntax of the text fields so far,
// and in the wrapped addresses of its parties. Those of the attachments are added as each is read.
func (d *rowDraft) addEncodedReadings(guard *match.Guard, filter query.Filter) {
	for _, name := range filter.ListFields() {
		field, _ := d.owner.capabilities.Schema.Find(name)
		if field.Type == query.Keyword && field.IsParticipant() {
			d.readings.AddWrappedAddresses(name, d.listValues(name))
		}
		if field.Type != query.Text || name == email.FieldAttachmentText {
			continue
		}
		texts := slices.Clone(d.readings[name].Passages)
		for _, value := range d.listValues(name) {
			texts = append(texts, reading.Text{Value: value})
		}
		d.readings.AddGuardedTexts(guard, name, texts, encoded.FindAlternatives, filter)
	}
}

// getGuardError returns the error of guard, which belongs to ctx, as that of a request.
func getGuardError(ctx context.Context, guard *match.Guard) error {
	if guard.Err() != nil && ctx.Err() != nil {
		return httpsource.NewTimeoutError()
	}
	return guard.Err()
}

// listValues returns the text of each value of the field called name.
func (d *rowDraft) listValues(name string) (values []string) {
	add := func(json string) {
		for _, element := range gjson.Parse(json).Array() {
			values = append(values, element.String())
		}
	}
	for _, member := range d.members {
		if member.name == name {
			add(member.json)
		}
	}
	for _, array := range d.arrays {
		for index := 0; array.name == name && index < len(array.elements); index++ {
			add(array.elements[index])
		}
	}
	return values
}
