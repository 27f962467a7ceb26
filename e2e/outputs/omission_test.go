package outputs

import (
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

var triesEveryFault = flag.Bool("every-fault", false, "try every kind of fault, and not a random one, on each request of the omission test")

var (
	// Some rows match the query only in a comment or an attachment, and some without a request for those.
	omissionRequest = api.SearchRequest{
		Query: "kickback OR transfer OR time:2024-01-16", Order: api.OrderInterleave, Terms: []string{"kickback", "wire"},
	}
	numberPattern = regexp.MustCompile(`\d+`)
)

// missingAttachmentsReason is given for every production of tickets, so its number excuses no other omission.
const missingAttachmentsReason = "attachments without a native"

// listContents returns a text for each row, file and figure of o.
func (o output) listContents(t *testing.T) []string {
	contents := slices.Clone(o.Files)
	for _, row := range o.Rows {
		row.MayRepeat = false
		contents = append(contents, formatRows(t, []api.Row{row}, row.Fields != nil)...)
	}
	if o.Counts != nil {
		contents = append(contents, fmt.Sprint(o.Counts.CountsBySource), fmt.Sprint(o.Counts.CountsByTerm), formatUnreadRows(o.Counts.UnreadRows))
	}
	if o.Manifest != nil {
		contents = append(contents, formatUnreadRows(*o.Manifest.UnreadRows))
	}
	return contents
}

// listOmissions returns the distinct statements of o that it lacks something.
func (o output) listOmissions(t *testing.T) (statements []string) {
	if o.Failure != "" {
		statements = append(statements, o.Failure)
	}
	for _, page := range o.Pages {
		for _, failure := range page.UnavailableSources {
			statements = append(statements, "unavailable source "+failure.Source)
		}
	}
	for _, row := range o.Rows {
		if o.Pages != nil && len(parseFields(t, row).UnsearchedFields) > 0 {
			statements = append(statements, "withheld row "+formatReference(row))
		}
	}
	if o.Counts != nil && !o.Counts.Complete {
		statements = append(statements, "incomplete count")
	}
	if o.Manifest != nil && !o.Manifest.Complete {
		for _, reason := range o.Manifest.IncompleteReasons {
			if strings.HasPrefix(reason, missingAttachmentsReason) {
				reason = missingAttachmentsReason
			}
			statements = append(statements, reason)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(statements)))
}

// listMissingContents returns what actual lacks of expected.
func listMissingContents(t *testing.T, expected, actual output) []string {
	present := actual.listContents(t)
	return slices.DeleteFunc(expected.listContents(t), func(content string) bool { return slices.Contains(present, content) })
}

// checkOmissions requires that actual has all contents of expected, or states an omission that expected does not.
func checkOmissions(t *testing.T, expected, actual output) {
	for _, statement := range actual.listOmissions(t) {
		if !slices.Contains(expected.listOmissions(t), statement) {
			t.Logf("the output says: %.300s", statement)
			return
		}
	}
	assert.Empty(t, listMissingContents(t, expected, actual), "the output does not say that it lacks these")
}

// checkRecovery requires that actual has all contents of expected, and states no other omission.
func checkRecovery(t *testing.T, expected, actual output) {
	require.Empty(t, actual.Failure)
	assert.Empty(t, listMissingContents(t, expected, actual), "the output still lacks these after the fault")
	assert.Equal(t, expected.listOmissions(t), actual.listOmissions(t), "the omissions after the fault")
}

// omissionStep is the first run or the catch-up of one kind of output, or its run for the rows of a review.
type omissionStep struct {
	outputKind
	isCatchUp, isReview bool
}

func listOmissionSteps() (steps []omissionStep) {
	for _, kind := range outputKinds {
		if strings.Contains(kind.name, "csv") && !*triesEveryFault { // Only its encoder differs from the export to JSON Lines.
			continue
		}
		steps = append(steps, omissionStep{outputKind: kind})
		if kind.name == "production" {
			steps = append(steps, omissionStep{outputKind: outputKind{name: "tagged production", read: kind.read}, isReview: true})
		}
		if kind.canCatchUp {
			kind.name += " catch-up"
			steps = append(steps, omissionStep{outputKind: kind, isCatchUp: true})
		}
	}
	return steps
}

// prepareJob returns the job that performs s next.
func (s omissionStep) prepareJob(t *testing.T) (*federation, *job) {
	f := startFederation(t)
	prepared := newJob(t, f, omissionRequest)
	if s.isCatchUp {
		require.Empty(t, s.read(prepared).Failure)
	}
	f.addArrivals()
	if prepared.isCatchUp = s.isCatchUp; s.isReview {
		prepared.tagEveryRow()
	}
	return f, prepared
}

// faultCase is one fault at the sources or behind the node.
type faultCase struct {
	fault
	isAtSource, allowsIncomplete bool
}

// listFaultCases returns a fault for the first and the last request of one resource in each group. The resources of a group differ only in numbers.
// Each group has its own random sequence, so a request count that depends on timing changes no fault of another group.
func listFaultCases(stepName string, requestCountByResource map[string]int, isAtSource bool) (cases []faultCase) {
	resourcesByGroup := map[string][]string{}
	for _, resource := range slices.Sorted(maps.Keys(requestCountByResource)) {
		group := numberPattern.ReplaceAllString(resource, "0")
		resourcesByGroup[group] = append(resourcesByGroup[group], resource)
	}
	for _, group := range slices.Sorted(maps.Keys(resourcesByGroup)) {
		random := rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(stepName+group)))))
		resource := resourcesByGroup[group][random.IntN(len(resourcesByGroup[group]))]
		kinds := []faultKind{faultForbidden, faultServerError, faultAborted, faultTruncated, faultForeignPage}
		if strings.HasPrefix(resource, "/files/") { // An attachment has no declared length or format, so any whole reply is a valid one.
			kinds = kinds[:3]
		}
		for _, firstIndex := range slices.Compact([]int{0, requestCountByResource[resource] - 1}) {
			selectedKind := kinds[random.IntN(len(kinds))]
			for _, kind := range kinds {
				if kind == selectedKind || *triesEveryFault {
					cases = append(cases, faultCase{fault{resource, firstIndex, kind}, isAtSource, isAtSource || random.IntN(2) == 0})
				}
			}
		}
	}
	return cases
}

func (s omissionStep) checkFault(t *testing.T, expected output, test faultCase) {
	f, current := s.prepareJob(t)
	injector := &f.nodeFaults
	if test.isAtSource {
		injector = &f.sourceFaults
	}
	injector.setFault(test.fault)
	current.AllowIncomplete = test.allowsIncomplete
	actual := s.read(current)
	checkOmissions(t, expected, actual)
	if _, injectionCount := injector.setFault(fault{}); injectionCount == 0 {
		t.Log("the run has sent no such request")
	}
	// A node remembers the failures of a source for a while, so another one continues.
	current.serverURL, current.AllowIncomplete = f.startNode(t).String(), false
	if actual.Failure != "" {
		actual = s.read(current)
		checkOmissions(t, expected, actual)
	}
	current.isCatchUp = s.canCatchUp
	checkRecovery(t, expected, s.read(current))
}

func TestOutputHasEachItemOrSaysThatItLacksIt(t *testing.T) {
	t.Parallel()
	for _, step := range listOmissionSteps() {
		t.Run(step.name, func(t *testing.T) {
			t.Parallel()
			f, healthy := step.prepareJob(t)
			f.sourceFaults.setFault(fault{})
			f.nodeFaults.setFault(fault{})
			expected := step.read(healthy)
			require.Empty(t, expected.Failure)
			require.NotEmpty(t, expected.listContents(t))
			sourceRequestCounts, _ := f.sourceFaults.setFault(fault{})
			nodeRequestCounts, _ := f.nodeFaults.setFault(fault{})
			for _, test := range slices.Concat(listFaultCases(step.name, sourceRequestCounts, true), listFaultCases(step.name, nodeRequestCounts, false)) {
				t.Run(strings.ReplaceAll(fmt.Sprint(test.fault), "/", "."), func(t *testing.T) {
					t.Parallel()
					step.checkFault(t, expected, test)
				})
			}
		})
	}
}

// listFileSamples returns the last file of each group in directory. The files of a group differ only in numbers.
func listFileSamples(t *testing.T, directory string) []string {
	nameByGroup := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			nameByGroup[numberPattern.ReplaceAllString(name, "0")] = name
		}
		return err
	}))
	return slices.Sorted(maps.Values(nameByGroup))
}

// checkLostFiles runs s again on copies of the files of original, in each of which one file is lost or cut.
func (s omissionStep) checkLostFiles(t *testing.T, expected output, original *job) {
	for _, name := range listFileSamples(t, original.directory) {
		for damageName, damageFile := range map[string]func(path string, byteCount int) error{
			"deleted": func(path string, _ int) error { return os.Remove(path) },
			"cut":     func(path string, byteCount int) error { return os.Truncate(path, int64(byteCount/2)) },
		} {
			t.Run(strings.ReplaceAll(name, "/", ".")+" "+damageName, func(t *testing.T) {
				current := *original
				current.T, current.directory = t, t.TempDir()
				require.NoError(t, os.CopyFS(current.directory, os.DirFS(original.directory)))
				require.NoError(t, damageFile(filepath.Join(current.directory, name), len(current.readFile(name))))
				checkOmissions(t, expected, s.read(&current))
			})
		}
	}
}

func TestRerunRestoresALostFileOrSaysThatItLacksIt(t *testing.T) {
	t.Parallel()
	for _, step := range listOmissionSteps() {
		if !step.canCatchUp {
			continue
		}
		t.Run(step.name, func(t *testing.T) {
			t.Parallel()
			f, finished := step.prepareJob(t)
			interrupted := *finished
			interrupted.directory = t.TempDir()
			require.NoError(t, os.CopyFS(interrupted.directory, os.DirFS(finished.directory)))
			expected := step.read(finished)
			require.Empty(t, expected.Failure)
			finished.isCatchUp = false
			t.Run("finished", func(t *testing.T) { step.checkLostFiles(t, expected, finished) })

			f.nodeFaults.setFault(fault{resource: "/v1/export", kind: faultTruncated})
			require.NotEmpty(t, step.read(&interrupted).Failure)
			f.nodeFaults.setFault(fault{})
			t.Run("interrupted", func(t *testing.T) { step.checkLostFiles(t, expected, &interrupted) })
		})
	}
}
