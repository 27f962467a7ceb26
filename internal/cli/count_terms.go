package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/linefile"
	"github.com/fedsearch/fedsearch/internal/cli/export"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

// termFile is the content of --terms without its blank lines.
type termFile struct {
	path        string
	terms       []string
	lineNumbers []int
}

func readTermFile(path string) (*termFile, error) {
	// UTF-16 and line breaks add to the bytes that the server counts.
	const maxFileBytes = 4 * api.MaxTermBytes
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--terms: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("--terms: %w", err)
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("--terms: %s exceeds %d bytes", path, maxFileBytes)
	}
	lines, err := linefile.SplitLines(content)
	if err != nil {
		return nil, fmt.Errorf("--terms: %s: %w", path, err)
	}
	result := &termFile{path: path}
	for index, line := range lines {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return nil, fmt.Errorf("--terms: line %d of %s is not UTF-8; save the file as plain text in UTF-8", index+1, path)
		}
		if term := strings.TrimSpace(line); term != "" {
			result.terms, result.lineNumbers = append(result.terms, term), append(result.lineNumbers, index+1)
		}
	}
	if result.terms == nil {
		return nil, fmt.Errorf("--terms: %s has no term; write one on each line", path)
	}
	return result, nil
}

// formatInvalidTerms returns "" unless err lists invalid terms of f, which may be nil.
func (f *termFile) formatInvalidTerms(err error) string {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if f == nil || !isProblem || len(problem.InvalidTerms) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d terms are invalid (%s)", len(problem.InvalidTerms), len(f.terms), problem.Code)
	for _, invalid := range problem.InvalidTerms {
		if invalid.Index >= 0 && invalid.Index < len(f.terms) {
			fmt.Fprintf(&text, "\n%s:%d: %s\n    %s", f.path, f.lineNumbers[invalid.Index], terminal.Sanitize(invalid.Term), terminal.Sanitize(invalid.Detail))
		}
	}
	return text.String()
}

// buildTermTable returns the rows of the report that --by selects.
func (f *countFlags) buildTermTable(counts *api.Counts) (terminal.TermTable, error) {
	switch {
	case f.groupName == "source":
		return terminal.TermTable{GroupName: f.groupName, Cells: counts.CountsByTermAndSource}, nil
	case f.groupName == "":
		return terminal.TermTable{Cells: counts.CountsByTerm}, nil
	case counts.HasTooManyCustodians:
		return terminal.TermTable{}, errors.New("the matches have too many custodians for --by custodian; narrow the scope")
	default:
		return terminal.TermTable{GroupName: f.groupName, Cells: counts.CountsByTermAndCustodian}, nil
	}
}

func (f *countFlags) printTermReport(command *cobra.Command, query string, counts *api.Counts) error {
	table, err := f.buildTermTable(counts)
	if err != nil {
		return err
	}
	if !f.printCSV {
		_, err = io.WriteString(command.OutOrStdout(), table.Format()+terminal.FormatTermTotals(counts))
		return err
	}
	command.PrintErr(terminal.FormatTermTotals(counts))
	report := export.TermReport{GroupName: table.GroupName, Cells: table.Cells, Query: query, Counts: counts, EndTime: time.Now()}
	_, err = command.OutOrStdout().Write(report.FormatCSV())
	return err
}

// countCheckpoint is the file of --checkpoint: a line that identifies the count, and its page_token.
type countCheckpoint struct{ path, heading string }

func newCountCheckpoint(path string, request api.SearchRequest) countCheckpoint {
	return countCheckpoint{path: path, heading: fmt.Sprintf("fedsearch-count-checkpoint/1 %q %q\n", request.Query, request.Sources)}
}

// resume returns request with the token of the file, if that exists.
func (c countCheckpoint) resume(request api.SearchRequest) (api.SearchRequest, error) {
	content, err := os.ReadFile(c.path)
	if c.path == "" || errors.Is(err, fs.ErrNotExist) {
		return request, nil
	}
	if err != nil {
		return request, fmt.Errorf("--checkpoint: %w", err)
	}
	token, isSameCount := strings.CutPrefix(string(content), c.heading)
	if !isSameCount {
		return request, fmt.Errorf("--checkpoint: %s is not the checkpoint of this query and these sources; choose another path", c.path)
	}
	request.PageToken, request.Query, request.Sources, request.Order = token, "", nil, ""
	return request, nil
}

// save writes the token of a line. The last line has none.
func (c countCheckpoint) save(token string) error {
	if c.path == "" || token == "" {
		return nil
	}
	return renameio.WriteFile(c.path, []byte(c.heading+token), 0o600)
}

func (c countCheckpoint) remove() error {
	if err := os.Remove(c.path); c.path != "" && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
