package rest

import (
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// addressNoticeByPreset describes the presets whose API names parties without their mail addresses.
var addressNoticeByPreset = map[string]string{
	"gitea":      "Gitea gives the logins and names of parties, and no addresses; search for those too",
	"redmine":    "Redmine gives the names of parties, and no addresses; search for those too",
	"servicenow": "ServiceNow gives addresses only in other_parties, and none for watchers or the authors of comments; search for names and logins too",
}

// listAddressNotices returns an api.SourceNoAddresses notice for each party field of such a preset, unless the entry own maps that field.
func (o *options) listAddressNotices(own *options) (notices []source.Notice) {
	detail := addressNoticeByPreset[strings.ToLower(own.Preset)]
	for _, name := range o.presetParticipants {
		_, isMapped := own.Response.Fields[name]
		if _, isDeclared := o.schema.Find(name); detail != "" && isDeclared && !isMapped {
			notices = append(notices, source.Notice{Field: name, Code: api.SourceNoAddresses, Detail: detail})
		}
	}
	return notices
}
