package imap

import "strings"

// GetDatasetName returns the account whose mail is read. With mailboxes, username is only a credential, and so is the master user
// in a login of the form "account*master".
func (c *connector) GetDatasetName() string {
	if c.layout.hasMailboxes {
		return ""
	}
	account, _, _ := strings.Cut(c.options.Username, "*")
	return strings.ToLower(account)
}
