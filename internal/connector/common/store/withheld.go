package store

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// AddOverlongMember leaves the member name out of the next row, which then matches whatever its value could make it match.
func (b *RowBuilder) AddOverlongMember(name string) {
	b.withheldNames = append(b.withheldNames, name)
	b.AddUnsearchablePart(name, "the row exceeds max_row_bytes")
}

// AddUnsearchedFields makes the next row match whatever values of the fields in names could make it match.
func (b *RowBuilder) AddUnsearchedFields(names []string) {
	b.withheldNames = append(b.withheldNames, names...)
}

// withholdLongMembers builds target again without its longest members, until it fits. It keeps the time, by which rows sort.
func (b *RowBuilder) withholdLongMembers(id string, target *record.Record) error {
	measureMember := func(candidate member) int {
		if candidate.name == source.TimeField {
			return 0
		}
		return len(candidate.value)
	}
	if len(target.JSON) > b.MaxRowBytes && len(b.readings) > 0 {
		b.readings = b.readings.DropPassages()
		if err := b.joinMembers(id, b.members, target); err != nil {
			return err
		}
	}
	for len(target.JSON) > b.MaxRowBytes && len(b.members) > 0 {
		longest := slices.MaxFunc(b.members, func(left, right member) int { return cmp.Compare(measureMember(left), measureMember(right)) })
		if measureMember(longest) == 0 {
			break
		}
		b.members = slices.DeleteFunc(b.members, func(candidate member) bool { return candidate.name == longest.name })
		b.AddOverlongMember(longest.name)
		if err := b.joinMembers(id, b.members, target); err != nil {
			return err
		}
	}
	return nil
}
