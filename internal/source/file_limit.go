package source

import "github.com/fedsearch/fedsearch/api"

// FileLimit is the setting of an entry above which a file is listed instead of searched.
type FileLimit struct {
	SettingName string `json:"setting" yaml:"setting"`
	MaxBytes    int    `json:"max_bytes" yaml:"max_bytes"`
	// FieldNames are the fields whose values depend on it.
	FieldNames []string `json:"fields" yaml:"fields,flow"`
	// MaxTextBytes, if positive, is a separate limit on the text of a message, on which TextFieldNames depend.
	MaxTextBytes   int      `json:"max_text_bytes,omitempty" yaml:"max_text_bytes,omitempty"`
	TextFieldNames []string `json:"text_fields,omitempty" yaml:"text_fields,omitempty,flow"`
}

// GetTextLimit returns MaxTextBytes as a limit of its own, or nil if there is none. l may be nil.
func (l *FileLimit) GetTextLimit() *FileLimit {
	if l == nil || l.MaxTextBytes <= 0 {
		return nil
	}
	return &FileLimit{SettingName: "bound on the text of a message (16 times max_row_bytes)", MaxBytes: l.MaxTextBytes, FieldNames: l.TextFieldNames}
}

// CheckMinimum refuses a limit below minBytes, up to which a walk has searched files. A nil limit bounds nothing.
func (l *FileLimit) CheckMinimum(minBytes int) *Error {
	if l == nil || l.MaxBytes >= minBytes {
		return nil
	}
	return Errorf(api.SourceReconfigured, "its %s was lowered from %d to %d; behind a gateway, replace its entry before a restart", l.SettingName, minBytes, l.MaxBytes)
}
