package token

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// catalogPlan is the form of a plan whose names and settings are in the catalog. It is immutable.
type catalogPlan struct {
	catalog *catalog.Catalog
	// base is the revision of the first page.
	base *catalog.Revision
	// sources is parallel to the plan's sources.
	sources []catalogSource
}

// catalogSource is what a token holds about a source beside the catalog.
type catalogSource struct {
	plan.Choice
	// revision, unless it is zero, replaces catalogPlan.base for a source that was planned again.
	revision int
	// pageSizeRevision, unless it is zero, gives the source its cursor format and nothing else.
	pageSizeRevision int
}

// StaleCatalogError refuses to pin sources whose configuration differs from the latest revision of the catalog.
type StaleCatalogError struct{ SourceNames []string }

func (e *StaleCatalogError) Error() string {
	return fmt.Sprintf("a search of this size needs the source catalog, which lacks the present settings of %d sources, "+
		"such as %q: run `%s`, and give its file to every node", len(e.SourceNames), e.SourceNames[0], catalog.Command)
}

// newCatalogPlan returns the form of walkPlan in the latest revision of the directory's catalog.
func newCatalogPlan(walkPlan *plan.Plan, directory *Directory) (*catalogPlan, error) {
	created := &catalogPlan{catalog: directory.catalog, base: directory.catalog.GetLatest()}
	var staleNames []string
	for index := range walkPlan.Sources {
		planned := &walkPlan.Sources[index]
		choice, isFound := directory.findChoice(walkPlan, planned)
		if created.sources = append(created.sources, catalogSource{Choice: choice}); !isFound {
			staleNames = append(staleNames, planned.Name)
		}
	}
	if len(staleNames) > 0 {
		return nil, &StaleCatalogError{SourceNames: staleNames}
	}
	return created, nil
}

// replaceSource returns c with the source at index taken from the latest revision.
func (c *catalogPlan) replaceSource(index int, choice plan.Choice) *catalogPlan {
	replaced := *c
	replaced.sources = slices.Clone(c.sources)
	replaced.sources[index] = catalogSource{Choice: choice, revision: c.catalog.GetLatest().Number}
	return &replaced
}

// adoptPageSizes returns c with the cursor formats of the sources at indexes taken from the latest revision.
func (c *catalogPlan) adoptPageSizes(indexes []int) *catalogPlan {
	replaced := *c
	replaced.sources = slices.Clone(c.sources)
	for _, index := range indexes {
		replaced.sources[index].pageSizeRevision = c.catalog.GetLatest().Number
	}
	return &replaced
}

// encode returns the section of walkPlan. It lists the distinct values of catalogSource, and then one of them, or none,
// for each member of the base revision. The members are in the order of their shapes, so these values repeat.
func (c *catalogPlan) encode(walkPlan *plan.Plan) []byte {
	var values []catalogSource
	// A code is zero for a member that is not in the plan.
	codes, lastRevision := make([]int, len(c.base.GetMembers())), c.base.Number
	for index, each := range c.sources {
		code := slices.Index(values, each) + 1
		if code == 0 {
			values = append(values, each)
			code = len(values)
		}
		memberIndex, _ := c.base.FindMember(walkPlan.Sources[index].Name)
		codes[memberIndex], lastRevision = code, max(lastRevision, each.revision, each.pageSizeRevision)
	}
	buffer := appendInteger(appendPlanHeader(nil, walkPlan), c.base.Number)
	buffer = appendSection(appendInteger(buffer, lastRevision), c.catalog.GetDigest(lastRevision))
	buffer = appendInteger(buffer, len(values))
	for _, each := range values {
		for _, value := range []int{each.MethodIndex, each.FilterFlags, each.MaxFileMemoryBytes, each.revision} {
			buffer = appendInteger(buffer, value)
		}
	}
	for _, memberIndex := range c.base.ListMembersByShape() {
		buffer = appendInteger(buffer, codes[memberIndex])
	}
	if slices.ContainsFunc(values, func(each catalogSource) bool { return each.pageSizeRevision > 0 }) {
		for _, each := range values {
			buffer = appendInteger(buffer, each.pageSizeRevision)
		}
	}
	return compress(buffer)
}

// readCatalogPlan reads what follows the header of walkPlan, and sets its sources.
func (r *textReader) readCatalogPlan(walkPlan *plan.Plan, directory *Directory) (*catalogPlan, error) {
	sourceCatalog := directory.catalog
	baseNumber, lastRevision, digest := r.readInteger(maxSetting), r.readInteger(maxSetting), r.readSection()
	if baseNumber == 0 || baseNumber > lastRevision {
		return nil, errMalformed
	}
	if err := sourceCatalog.CheckDigest(lastRevision, []byte(digest)); errors.Is(err, catalog.ErrTooOld) {
		return nil, &tooNewError{err}
	} else if err != nil {
		return nil, err
	}
	values := make([]catalogSource, r.readLength())
	for index := range values {
		each := &values[index]
		each.MethodIndex, each.FilterFlags = r.readInteger(maxSetting), r.readInteger(maxSetting)
		each.MaxFileMemoryBytes, each.revision = r.readInteger(plan.MaxFileMemoryBytes+1), r.readInteger(lastRevision+1)
	}
	decoded := &catalogPlan{catalog: sourceCatalog, base: sourceCatalog.GetRevision(baseNumber)}
	codes := make([]int, len(decoded.base.GetMembers()))
	for _, memberIndex := range decoded.base.ListMembersByShape() {
		codes[memberIndex] = r.readInteger(len(values) + 1)
	}
	for index := 0; index < len(values) && r.text != ""; index++ {
		values[index].pageSizeRevision = r.readInteger(lastRevision + 1)
	}
	if parsed := walkPlan.Query; directory.extendQuery != nil {
		walkPlan.Query = directory.extendQuery(parsed)
		defer func() { walkPlan.Query = parsed }()
	}
	if r.hasFailed || !decoded.restoreSources(walkPlan, codes, values, directory) {
		return nil, errMalformed
	}
	return decoded, nil
}

// restoreSources sets the sources of walkPlan and of c, and reports whether there are any and all are valid.
func (c *catalogPlan) restoreSources(
	walkPlan *plan.Plan, codes []int, values []catalogSource, directory *Directory,
) bool {
	sourceCount := 0
	for _, code := range codes {
		sourceCount += min(code, 1)
	}
	c.sources, walkPlan.Sources = make([]catalogSource, 0, sourceCount), make([]plan.Source, sourceCount)
	restorer := plan.NewRestorer(walkPlan)
	for memberIndex, member := range c.base.GetMembers() {
		if codes[memberIndex] == 0 {
			continue
		}
		each, planned := values[codes[memberIndex]-1], &walkPlan.Sources[len(c.sources)]
		if each.revision > 0 {
			member.Profile = c.catalog.GetRevision(each.revision).FindProfile(member.Name)
		}
		if member.Profile == nil || !restorer.RestoreSource(planned, member.Profile, each.Choice) {
			return false
		}
		planned.Name, planned.IsCurrent, c.sources = member.Name, directory.isCurrent[member.Profile], append(c.sources, each)
		if each.pageSizeRevision > 0 {
			resized := c.catalog.GetRevision(each.pageSizeRevision).FindProfile(member.Name)
			if planned.IsCurrent = false; resized == nil || !restorer.RestorePageSize(planned, member.Profile, resized) {
				return false
			}
		}
	}
	return sourceCount > 0
}
