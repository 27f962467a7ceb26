package source

import "github.com/fedsearch/fedsearch/api"

// FileLimit is the setting of an entry above which a file is listed instead of searched.
type FileLimit struct {
	SettingName string `json:"setting" yaml:"setting"`
	MaxBytes    int    `json:"max_bytes" yaml:"max_bytes"`
	// FieldNames are the fields whose values depend on it.
	FieldNames []string `json:"fields" yaml:"fields,flow"`
	// TextLimit, if not nil, is a separate limit on the text of a message.
	TextLimit *FileLimit `json:"text_limit,omitempty" yaml:"text_limit,omitempty"`
}

// GetTextLimit returns TextLimit, or nil for a nil limit.
func (l *FileLimit) GetTextLimit() *FileLimit {
	if l == nil {
		return nil
	}
	return l.TextLimit
}

// CheckMinimum refuses a limit below minBytes, up to which a walk has searched files. A nil limit bounds nothing.
func (l *FileLimit) CheckMinimum(minBytes int) *Error {
	if l == nil || l.MaxBytes >= minBytes {
		return nil
	}
	return Errorf(api.SourceReconfigured, "its %s was lowered from %d to %d; behind a gateway, replace its entry before a restart", l.SettingName, minBytes, l.MaxBytes)
}
