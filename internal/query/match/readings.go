package match

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Readings is the member query.ReadingsMember of a row, by field name. The zero value is empty and ready for use.
type Readings map[string]FieldReadings

// FieldReadings holds what a field may read as, besides its value.
type FieldReadings struct {
	// Passages holds parts of a text field. A term that matches any reading of one is a possible match.
	Passages []reading.Text `json:"passages,omitempty"`
	// IsUnknown makes every term on a text field a possible match.
	IsUnknown bool `json:"is_unknown,omitempty"`
	// LacksAddress makes every address condition on a keyword field a possible match.
	LacksAddress bool `json:"lacks_address,omitempty"`
	// Addresses holds the result of ListWrappedAddresses for a keyword field. An address condition that one meets is a possible match.
	Addresses []string `json:"addresses,omitempty"`
	// AbsentPatterns lists expressions that the whole text does not match, although the parts of it in a shortened row may.
	AbsentPatterns []string `json:"absent_patterns,omitempty"`
	// Boundaries divide the values of a text field.
	Boundaries []Boundary `json:"boundaries,omitempty"`
}

// GetReadings returns the member query.ReadingsMember of row, or nil.
func GetReadings(row *record.Record) Readings {
	return decodeReadings(row.GetValue(query.ReadingsMember))
}

func decodeReadings(value []byte) Readings {
	if value == nil {
		return nil
	}
	var readings Readings
	if json.Unmarshal(value, &readings) != nil {
		return nil // A value of another shape is the source's own member.
	}
	return readings
}

// Encode returns the value of the member, or nil if the row needs none.
func (r Readings) Encode() []byte {
	if len(r) == 0 {
		return nil
	}
	value, _ := json.Marshal(r) // Strings and numbers are always valid.
	return value
}

// AddText adds the passages of text, a value of field, in which a predicate of filter has only a possible match.
func (r *Readings) AddText(field string, text reading.Text, filter query.Filter) {
	if len(text.Alternatives) > 0 {
		r.AddTexts(field, []reading.Text{text}, nil, filter)
	}
}

// AddTexts is AddText for several values. findAlternatives, unless nil, returns further alternatives of a part of a value.
func (r *Readings) AddTexts(field string, texts []reading.Text, findAlternatives func(string) []reading.Alternative, filter query.Filter) {
	r.AddGuardedTexts(nil, field, texts, findAlternatives, filter)
}

// AddGuardedTexts is AddTexts under guard.
func (r *Readings) AddGuardedTexts(
	guard *Guard, field string, texts []reading.Text, findAlternatives func(string) []reading.Alternative, filter query.Filter,
) {
	finder := NewPassageFinder(field, filter, true)
	finder.Guard = guard
	for _, text := range texts {
		finder.addPossiblePassages(text, findAlternatives)
	}
	if finder.exceedsLimit {
		r.Add(Readings{field: {IsUnknown: true}})
		return
	}
	for _, passage := range finder.passages {
		// The copy does not keep the whole text alive.
		passage.Value = strings.Clone(passage.Value)
		r.updateField(field, func(readings *FieldReadings) { readings.Passages = append(readings.Passages, passage) })
	}
}

// AddUnknownAddress records that the keyword field lacks the address of one of its parties.
func (r *Readings) AddUnknownAddress(field string) {
	r.updateField(field, func(readings *FieldReadings) { readings.LacksAddress = true })
}

// AddWrappedAddresses records the addresses that the values of the keyword field may stand for.
func (r *Readings) AddWrappedAddresses(field string, values []string) {
	if addresses := ListWrappedAddresses(values); len(addresses) > 0 {
		r.Add(Readings{field: {Addresses: addresses}})
	}
}

// Add adds all of other.
func (r *Readings) Add(other Readings) {
	for field, added := range other {
		r.updateField(field, func(readings *FieldReadings) {
			readings.Passages = append(readings.Passages, added.Passages...)
			readings.IsUnknown = readings.IsUnknown || added.IsUnknown
			readings.LacksAddress = readings.LacksAddress || added.LacksAddress
			readings.Addresses = append(readings.Addresses, added.Addresses...)
			readings.AbsentPatterns = append(readings.AbsentPatterns, added.AbsentPatterns...)
			readings.Boundaries = append(readings.Boundaries, added.Boundaries...)
		})
	}
}

// Reduce returns the readings of r that filter needs. If those exceed maxBytes, it returns their DropPassages. guard may be nil.
func (r Readings) Reduce(guard *Guard, filter query.Filter, maxBytes int) (reduced Readings) {
	for field, readings := range r {
		reduced.AddGuardedTexts(guard, field, readings.Passages, nil, filter)
		readings.Passages = nil
		if (readings.IsUnknown || readings.LacksAddress || len(readings.Addresses) > 0) && slices.Contains(filter.ListFields(), field) {
			reduced.Add(Readings{field: readings})
		}
	}
	if len(reduced.Encode()) > maxBytes {
		return reduced.DropPassages()
	}
	return reduced
}

// DropPassages returns readings of a few bytes that have every possible match of r, for a row that has no space for r.
func (r Readings) DropPassages() Readings {
	dropped := maps.Clone(r)
	for field, readings := range dropped {
		readings.IsUnknown, readings.Passages = !readings.isEmpty(), nil
		readings.LacksAddress, readings.Addresses = readings.LacksAddress || len(readings.Addresses) > 0, nil
		dropped[field] = readings
	}
	return dropped
}

// limitAlternatives returns r, in which a field that has more alternatives than a lattice may have is unknown.
func (r Readings) limitAlternatives() Readings {
	limited := r
	for field, readings := range r {
		alternativeCount := 0
		for _, passage := range readings.Passages {
			alternativeCount += len(passage.Alternatives)
		}
		if alternativeCount > maxWindowAlternativeCount || slices.ContainsFunc(readings.Passages, hasUnlisted) {
			readings.IsUnknown, readings.Passages = true, nil
			limited = maps.Clone(limited)
			limited[field] = readings
		}
	}
	return limited
}

func (r *Readings) updateField(field string, update func(*FieldReadings)) {
	if *r == nil {
		*r = Readings{}
	}
	readings := (*r)[field]
	update(&readings)
	(*r)[field] = readings
}

// readingState caches what an evaluation has learned about the Readings of its row.
type readingState struct {
	readings       Readings
	latticesByForm map[textForm][]*lattice
	// hitsByField is indexed by needle id.
	hitsByField map[*textField][]bool
	// hitsByGlobSet is indexed by textPattern.termID.
	hitsByGlobSet map[*globSet][]bool
}

func newReadingState(readings Readings) *readingState {
	return &readingState{
		readings: readings, latticesByForm: map[textForm][]*lattice{}, hitsByField: map[*textField][]bool{}, hitsByGlobSet: map[*globSet][]bool{},
	}
}

func (s *readingState) getLattices(form textForm, buffers *normalizer) []*lattice {
	lattices, isBuilt := s.latticesByForm[form]
	if !isBuilt {
		for _, passage := range s.readings[form.name].Passages {
			lattices = append(lattices, buildLattice(passage, form, buffers))
		}
		s.latticesByForm[form] = lattices
	}
	return lattices
}

// evaluateReadings returns the value of n for a row whose field does not have one of its needles.
func (n *textNode) evaluateReadings(state *evaluation) truthValue {
	return toPossibility(slices.Contains(n.field.getReadingHits(state)[n.startID:n.endID], true))
}

// getReadingHits returns, by needle id, whether another reading of the field has the needle.
func (f *textField) getReadingHits(state *evaluation) []bool {
	hits, isSearched := state.readings.hitsByField[f]
	if !isSearched {
		hits = slices.Repeat([]bool{state.readings.readings[f.name].IsUnknown}, len(f.needles))
		for _, passage := range state.readings.readings[f.name].Passages {
			if len(passage.Alternatives) == 0 {
				f.markText(&hitSet{hits: hits}, []byte(passage.Value), &state.normalizer)
				continue
			}
			graph := buildLattice(passage, f.textForm, &state.normalizer)
			f.getTrie().findTerms(graph, func(id int, _ latticeSpan) { hits[id] = true })
		}
		state.readings.hitsByField[f] = hits
	}
	return hits
}

func (r FieldReadings) isEmpty() bool { return len(r.Passages) == 0 && !r.IsUnknown }

// evaluateReadings returns the value of n for a row whose field does not have its pattern.
func (n *patternNode) evaluateReadings(state *evaluation) truthValue {
	hasMatch := func(graph *lattice) bool {
		return state.guard.admitWork(len(graph.labels)*latticeByteCost) && len(n.root.listLatticeSpans(graph)) > 0
	}
	return toPossibility(state.readings.readings[n.form.name].IsUnknown || n.root.hasRequiredTerms(n.globs.getReadingHits(state)) &&
		slices.ContainsFunc(state.readings.getLattices(n.form, &state.normalizer), hasMatch))
}

func toPossibility(isPossible bool) truthValue {
	if isPossible {
		return truthUnknown
	}
	return truthFalse
}

// AddAliases gives each alias in targetByAlias the readings that its target has in row.
func AddAliases(row *record.Record, targetByAlias map[string]string) {
	readings := GetReadings(row)
	fieldCount := len(readings)
	for alias, target := range targetByAlias {
		if aliased, hasReadings := readings[target]; hasReadings {
			readings[alias] = aliased
		}
	}
	if len(readings) > fieldCount {
		row.SetMember([]byte(query.ReadingsMember), readings.Encode())
	}
}
