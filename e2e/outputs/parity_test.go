package outputs

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/paritycorpus"
)

var (
	queryCount  = flag.Int("queries", 8, "the number of random queries of the parity test")
	timePattern = regexp.MustCompile(`"[\d:T-]{19}Z"`)
)

// rowFields has the fields from which the figures of a count and of a manifest follow.
type rowFields struct {
	Time              time.Time
	UnsearchableParts []string `json:"unsearchable_parts"`
	UnsearchedFields  []string `json:"unsearched_fields"`
}

func parseFields(t *testing.T, row api.Row) (fields rowFields) {
	require.NoError(t, json.Unmarshal(row.Fields, &fields))
	return fields
}

// formatRows returns the reference and the marks of each row, and with hasFields its fields.
func formatRows(t *testing.T, rows []api.Row, hasFields bool) (texts []string) {
	for _, row := range rows {
		var valueByField map[string]any
		if hasFields {
			require.NoError(t, json.Unmarshal(row.Fields, &valueByField))
		}
		texts = append(texts, fmt.Sprintf("%s may_repeat=%t %v", formatReference(row), row.MayRepeat, valueByField))
	}
	return texts
}

func containsRow(rows []api.Row, row api.Row) bool {
	return slices.ContainsFunc(rows, func(other api.Row) bool { return formatReference(other) == formatReference(row) })
}

// parityCheck compares each output of one search with its pages.
type parityCheck struct {
	*testing.T
	federation *federation
	request    api.SearchRequest
	pages      output
	// healthyRows are the rows of the search while no content is withheld.
	healthyRows []api.Row
	// unreadRows comes from the count, since a page has none.
	unreadRows api.UnreadRows
	// termCSV is the term report of the command.
	termCSV string
}

// listMatches returns the references of the rows of the search that also match term.
func (c *parityCheck) listMatches(term string) (references []string) {
	removeDefinitions := func(text string) string { return strings.Split(text, " WITH ")[0] }
	text := paritycorpus.DefinePeople(fmt.Sprintf("(%s) AND (%s)", removeDefinitions(c.request.Query), removeDefinitions(term)))
	matches := readIteratedPages(newJob(c.T, c.federation, api.SearchRequest{Query: text}))
	if matches.Failure != "" {
		require.Contains(c, matches.Failure, "no selected source can match")
	}
	for _, row := range matches.Rows {
		if containsRow(c.pages.Rows, row) {
			references = append(references, formatReference(row))
		}
	}
	return references
}

func (c *parityCheck) checkOutput(name string, actual output) {
	require.Empty(c, actual.Failure, name)
	switch {
	case actual.Counts != nil && actual.Counts.CountsByTerm != nil:
		c.checkTermReport(name, actual)
	case actual.Counts != nil:
		c.checkCounts(name, actual.Counts, c.pages.Rows)
		assert.Equal(c, c.unreadRows, actual.Counts.UnreadRows, name)
		// On a page, the rows themselves say what was withheld.
		notices := slices.DeleteFunc(actual.Counts.Notices, func(notice api.SourceFailure) bool { return notice.Code == api.SourceWithheld })
		assert.ElementsMatch(c, c.pages.Pages[0].Notices, notices, name)
		assert.ElementsMatch(c, c.pages.Pages[0].SkippedSources, actual.Counts.SkippedSources, name)
	default:
		hasFields := len(actual.Rows) > 0 && actual.Rows[0].Fields != nil
		assert.Equal(c, formatRows(c.T, c.pages.Rows, hasFields), formatRows(c.T, actual.Rows, hasFields), name)
	}
	for _, page := range actual.Pages {
		assert.ElementsMatch(c, c.pages.Pages[0].SkippedSources, page.SkippedSources, name)
	}
	if actual.Manifest != nil {
		c.checkManifest(name, actual)
	}
	if actual.FamilyByReference != nil {
		for _, word := range []string{"kickback", "transfer", "bern", "note3"} {
			for _, reference := range c.listMatches(word) {
				family := actual.FamilyByReference[reference]
				text := strings.ToLower(strings.ReplaceAll(family.text, "\u00ad", ""))
				isExcepted := strings.ReplaceAll(family.exceptions, "note.txt: no native", "") != ""
				assert.True(c, strings.Contains(text, word) || isExcepted, "the production lacks %q in %s", word, reference)
			}
		}
	}
}

func removeZeroCounts(counts map[string]int64) map[string]int64 {
	nonzero := maps.Collect(maps.All(counts))
	maps.DeleteFunc(nonzero, func(_ string, count int64) bool { return count == 0 })
	return nonzero
}

func (c *parityCheck) checkCounts(name string, actual *api.Counts, rows []api.Row) {
	bySource, byMonth, withheldBySource, falseHitsBySource := map[string]int64{}, map[string]int64{}, map[string]int64{}, map[string]int64{}
	for _, row := range rows {
		fields := parseFields(c.T, row)
		bySource[row.Source]++
		if !fields.Time.IsZero() {
			byMonth[fields.Time.UTC().Format("2006-01")]++
		}
		if len(fields.UnsearchedFields) > 0 {
			withheldBySource[row.Source]++
		}
		if !containsRow(c.healthyRows, row) {
			falseHitsBySource[row.Source]++
		}
	}
	assert.EqualValues(c, len(rows), actual.Count, name)
	assert.Equal(c, bySource, removeZeroCounts(actual.CountsBySource), name)
	assert.Equal(c, byMonth, removeZeroCounts(actual.CountsByMonth), name)
	for _, sourceName := range []string{"a", "b", "c"} {
		assert.GreaterOrEqual(c, actual.WithheldCountsBySource[sourceName], falseHitsBySource[sourceName], name)
		if actual.CountsByTerm == nil { // A count reads less content than the pages show, and the terms can read more.
			assert.LessOrEqual(c, actual.WithheldCountsBySource[sourceName], withheldBySource[sourceName], name)
		}
	}
	assert.Equal(c, len(actual.WithheldCountsBySource) == 0, actual.Complete, name)
}

func (c *parityCheck) checkTermReport(name string, actual output) {
	var matchesByTerm [][]string
	termCountByReference := map[string]int{}
	for _, term := range c.request.Terms {
		matches := c.listMatches(term)
		for _, reference := range matches {
			termCountByReference[reference]++
		}
		matchesByTerm = append(matchesByTerm, matches)
	}
	for index, matches := range matchesByTerm {
		unique := slices.DeleteFunc(slices.Clone(matches), func(reference string) bool { return termCountByReference[reference] > 1 })
		cell := actual.Counts.CountsByTerm[index]
		assert.Equal(c, []int{len(matches), len(unique)}, []int{int(cell.Count), int(cell.UniqueCount)}, "%s, term %s", name, cell.Term)
	}
	c.checkCounts(name, actual.Counts, slices.DeleteFunc(slices.Clone(c.pages.Rows), func(row api.Row) bool {
		return termCountByReference[formatReference(row)] == 0
	}))
	if actual.TermCSV != "" {
		assert.Equal(c, timePattern.ReplaceAllString(c.termCSV, ""), timePattern.ReplaceAllString(actual.TermCSV, ""), name)
	}
}

func (c *parityCheck) checkManifest(name string, actual output) {
	manifest, bySource := actual.Manifest, map[string]int64{}
	var unsearchableCount, partCount, withheldCount, possibleMatchCount int64
	for _, row := range c.pages.Rows {
		fields := parseFields(c.T, row)
		bySource[row.Source]++
		unsearchableCount += int64(min(len(fields.UnsearchableParts), 1))
		partCount += int64(len(fields.UnsearchableParts))
		withheldCount += int64(min(len(fields.UnsearchedFields), 1))
		if slices.ContainsFunc(fields.UnsearchableParts, func(part string) bool { return strings.HasSuffix(part, query.PossibleMatchSuffix) }) {
			possibleMatchCount++
		}
	}
	assert.Equal(c, []int64{int64(len(c.pages.Rows)), unsearchableCount, partCount, withheldCount, possibleMatchCount}, []int64{
		manifest.RowCount, manifest.UnsearchableRowCount, manifest.UnsearchablePartCount, manifest.UnsearchedRowCount, manifest.PossibleMatchRowCount,
	}, name)
	assert.Equal(c, bySource, removeZeroCounts(manifest.RowCounts), name)
	expectedUnread := c.unreadRows
	if pass := manifest.GetLastCatchUp(); pass != nil && len(pass.UncheckedSources) > 0 {
		assert.NotZero(c, withheldCount, name)
		expectedUnread.UnknownSources = pass.UncheckedSources
	}
	assert.Equal(c, formatUnreadRows(expectedUnread), formatUnreadRows(*manifest.UnreadRows), name)
	assert.ElementsMatch(c, c.pages.Pages[0].Notices, manifest.Notices, name)
	var skippedNames, omittedNames []string
	for _, skipped := range c.pages.Pages[0].SkippedSources {
		skippedNames = append(skippedNames, skipped.Source)
	}
	for _, omitted := range manifest.SourcesLeftOut {
		if omitted.Reason != api.StatusExcluded && omitted.Reason != api.StatusNotSelected {
			omittedNames = append(omittedNames, omitted.Source)
		}
	}
	assert.ElementsMatch(c, skippedNames, omittedNames, name)
	if isComplete := len(skippedNames) == 0 && withheldCount == 0; manifest.Production == nil && manifest.Originals == nil || !isComplete {
		assert.Equal(c, isComplete, manifest.Complete, "%s: %q", name, manifest.IncompleteReasons)
	}
}

func formatUnreadRows(unread api.UnreadRows) string {
	return fmt.Sprint(unread.CountsByReason, unread.UnknownSources)
}

func checkParity(t *testing.T, f *federation, request api.SearchRequest, withheldResource string) {
	check := &parityCheck{T: t, federation: f, request: request, healthyRows: readIteratedPages(newJob(t, f, request)).Rows}
	f.sourceFaults.setFault(fault{resource: withheldResource, kind: faultForbidden})
	check.pages = outputKinds[0].read(newJob(t, f, request))
	if check.pages.Failure != "" {
		require.Contains(t, check.pages.Failure, "no selected source can match")
		for _, kind := range outputKinds[1:] {
			assert.Contains(t, kind.read(newJob(t, f, request)).Failure, "no selected source can match", kind.name)
		}
		return
	}
	counter := newJob(t, f, request)
	counted := counter.runCount()
	require.Empty(t, counted.Failure+readTermReport(counter).Failure)
	termCSV, _ := counter.runCommand("count", "--terms", "terms.txt", "--by", "source", "--csv")
	check.unreadRows, check.termCSV = counted.Counts.UnreadRows, string(termCSV)
	for _, kind := range outputKinds[1:] {
		current := newJob(t, f, request)
		current.AllowIncomplete = kind.canCatchUp && withheldResource != "" // A withheld original may be that of a row which matches without it.
		check.checkOutput(kind.name, kind.read(current))
		if current.isCatchUp = kind.canCatchUp; current.isCatchUp {
			check.checkOutput(kind.name+" after a catch-up", kind.read(current))
		}
	}
}

func TestEveryOutputGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 0))
	terms := slices.Concat(paritycorpus.MailTerms, paritycorpus.FileTerms, []string{"comment_text:wire", "attachment_text:kickback"})
	fixedQueries := []string{"*", "kickback", "NOT wire", "unsearchable:true", "from:dana@north.example"}
	withheldResources := []string{"", "/records/mail/06.eml", "/projects/1/tickets/3/comments", "", "/files/3", "/projects/2/tickets", ""}
	for index := range len(fixedQueries) + *queryCount {
		generateQuery := func(depth int, suffix string) string {
			return paritycorpus.DefinePeople(paritycorpus.GenerateQuery(random, terms, depth) + suffix)
		}
		// The suffixes keep the terms distinct, since a report counts equal terms as one.
		request := api.SearchRequest{
			Query: generateQuery(3, ""), Order: api.OrderInterleave, Terms: []string{generateQuery(1, " OR note1"), "kickback", generateQuery(1, " AND NOT note5")},
		}
		if index < len(fixedQueries) {
			request.Query = fixedQueries[index]
		} else if index%4 == 0 {
			request.Query = paritycorpus.DefinePeople(paritycorpus.GenerateQuery(random, paritycorpus.MailTerms, 3))
			request.Terms[0], request.Terms[2] = "wire", "NOT from:da*"
			request.Order, request.Sources = []api.Order{api.OrderOldest, api.OrderNewest}[random.IntN(2)], []string{"a", "c"} // A bucket cannot sort.
		}
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			t.Logf("seed %d, query %s, order %s, terms %q", *seed, request.Query, request.Order, request.Terms)
			f := startFederation(t)
			f.addArrivals()
			checkParity(t, f, request, withheldResources[index%len(withheldResources)])
		})
	}
}
