package imap

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func openConnector(t *testing.T, entry string) source.Connector {
	return conformance.NewSubject(t, Open, entry).OpenConnector(t)
}

func listMember(t testing.TB, rows []conformance.Row, name string) []string {
	values := make([]string, len(rows))
	for index, row := range rows {
		require.NoError(t, json.Unmarshal(row.GetValue(name), &values[index]))
	}
	return values
}

func TestInvalidConfiguration(t *testing.T) {
	const valid = "url: 'imap://127.0.0.1', username: a, password: secret"
	conformance.CheckRejections(t, Open, map[string]string{
		"url: 'https://127.0.0.1', username: a, password: secret":                             "imaps://host/folder",
		"url: 'imap://a:secret@127.0.0.1', username: a, password: secret":                     "no user name",
		"url: 'imap://127.0.0.1', username: a":                                                "password",
		valid + ", password_file: absent":                                                     "only one",
		valid + ", server_search: all":                                                        "none, headers or text",
		valid + ", max_cursor_bytes: 4":                                                       "at least 8",
		valid + ", fields: {from: {type: text}}":                                              "fixed",
		valid + ", mailboxes: []":                                                             "name no mailbox",
		valid + ", mailboxes: null":                                                           "name no mailbox",
		valid + ", mailboxes_file: ''":                                                        "mailboxes_file: expected a value",
		valid + ", mailboxes_prefix: null":                                                    "mailboxes_prefix: expected a value",
		valid + ", mailboxes: ['ann, bob']":                                                   "one login name",
		valid + ", mailboxes: ['*']":                                                          "mailboxes_prefix",
		valid + ", mailboxes_file: absent":                                                    "mailboxes_file",
		valid + ", exclude_folders: [Trash]":                                                  "ends in /*",
		valid + ", oauth2: {client_id: a}":                                                    "only one of password and oauth2",
		"url: 'imap://127.0.0.1/*', username: a, password: secret, max_cursor_bytes: 8":       "at least 22",
		"url: 'imap://127.0.0.1', username: a, oauth2: {client_id: a, client_secret: secret}": "token_url",
	})
}

func TestRemoteHostRequiresTLS(t *testing.T) {
	c := openConnector(t, "{name: test, type: imap, url: 'imap://mail.example/Archive/2024', username: a, password: b}").(*connector)
	assert.Equal(t, "mail.example:143", c.endpoint.address)
	assert.Equal(t, "Archive/2024", c.endpoint.folderName)
	assert.Equal(t, "mail.example", c.endpoint.tlsConfig.ServerName)
}

func TestScope(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.txt")
	require.NoError(t, os.WriteFile(path, []byte("\ufeffann\r\n# left in 2020\r\n\r\n bob \r\nANN"), 0o600))
	for keys, expected := range map[string]string{
		"url: 'imap://127.0.0.1'":                               "the folder INBOX of the account a on 127.0.0.1",
		"url: 'imap://127.0.0.1/*', exclude_folders: [Junk]":    "all folders, except Junk, of the account a on 127.0.0.1",
		"url: 'imap://127.0.0.1/Archive/*'":                     "the folder Archive and its subfolders of the account a on 127.0.0.1",
		"url: 'imap://127.0.0.1', mailboxes_file: " + path:      "all folders of 2 listed mailboxes <ann, bob> (list 4a0c5c06) on 127.0.0.1",
		"url: 'imap://127.0.0.1/Sent', mailboxes_prefix: user/": "the folder Sent of the mailboxes under user/ on 127.0.0.1",
	} {
		assert.Equal(t, expected, openConnector(t, "{name: test, type: imap, username: a, password: b, "+keys+"}").(source.ScopeDescriber).DescribeScope())
	}
}

func TestMailboxesFileHasCommentsAndInvisibleCharacters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.txt")
	keys := "url: 'imap://127.0.0.1', username: a, password: secret, mailboxes_file: " + path
	require.NoError(t, os.WriteFile(path, []byte("dana   # Dana Weiss\nlee\u00a0\n\u200bkim#EXT#@north.example\n"), 0o600))
	opened := openConnector(t, "{name: test, type: imap, "+keys+"}").(*connector)
	assert.Equal(t, []string{"dana", "lee", "kim#EXT#@north.example"}, opened.options.Mailboxes)
	require.NoError(t, os.WriteFile(path, []byte("j\xf6rg\n"), 0o600))
	conformance.CheckRejections(t, Open, map[string]string{keys: "UTF-8"})
}

// TestReleasedCursors holds the cursors and their format as tokens of format 1 store them.
func TestReleasedCursors(t *testing.T) {
	c := openConnector(t, "{name: test, type: imap, url: 'imap://127.0.0.1', username: a, password: b}").(*connector)
	assert.Equal(t, `imap "INBOX" date`, c.capabilities.CursorFormat)
	assert.Equal(t, []int{24, 13}, []int{c.capabilities.MaxCursorBytes, c.capabilities.MaxTimeCursorBytes})
	position, err := c.layout.decodeUIDCursor("\x00\x00\x00\x07\x00\x00\x01\x00\x01\x02\x0a")
	require.NoError(t, err)
	assert.Equal(t, uidPosition{location: location{folderKey: 7, uid: 256}, upcoming: []uint32{257, 258, 259, 265}}, position)
	key, matchSpacing, err := c.layout.decodeTimeCursor("\x00\x00\x00\x07\x00\x00\x01\x00\x01\x02\x00\x00\x00")
	require.NoError(t, err)
	assert.Equal(t, timeKey{unixTime: 513, location: location{folderKey: 7, uid: 256}}, key)
	assert.Zero(t, matchSpacing)
}

func TestSpacingLeavesTheKeyOfACursor(t *testing.T) {
	layout := cursorLayout{maxBytes: 12}
	for stored := range maxSpacing + 1 {
		position := uidPosition{location: location{folderKey: 7, uid: 9}, spacing: stored, upcoming: []uint32{74}}
		decoded, err := layout.decodeUIDCursor(string(layout.encodeUIDCursor(position)))
		require.NoError(t, err)
		require.Equal(t, position, decoded)
		for unixTime, expectedSpacing := range map[int64]spacing{0: stored, math.MaxUint32: stored, math.MaxUint32 + 1: 0, 253_402_300_799: 0} {
			key, decodedSpacing, err := layout.decodeTimeCursor(string(layout.encodeTimeCursor(timeKey{unixTime: unixTime}, stored)))
			require.NoError(t, err)
			require.Equal(t, unixTime, key.unixTime)
			require.Equal(t, expectedSpacing, decodedSpacing)
		}
	}
}

func FuzzLocator(f *testing.F) {
	layout := cursorLayout{hasFolders: true, hasMailboxes: true}
	for _, name := range []string{"2." + headerSection, "1]\r\n", ""} {
		f.Add(layout.encodeLocator(location{5, 7, 300}, []section{{name: "2.1"}, {name: name}}))
	}
	f.Fuzz(func(t *testing.T, locator []byte) {
		located := layout.decodeLocator(string(locator))
		if located == nil {
			return
		}
		require.Equal(t, located.location, layout.decodeLocator(string(layout.encodeLocator(located.location, nil))).location)
		for _, name := range located.sectionNames {
			require.Regexp(t, `^[0-9A-Z.]+$`, name)
		}
	})
}

func FuzzCursor(f *testing.F) {
	upcoming := []uint32{10, 11, 12, 90, 7000, 7001, math.MaxUint32}
	for _, hasFolders := range []bool{false, true} {
		layout := cursorLayout{hasFolders: hasFolders, hasMailboxes: hasFolders, maxBytes: 50}
		f.Add(layout.encodeUIDCursor(uidPosition{location: location{5, 1, 9}, upcoming: upcoming}), uint8(3), hasFolders)
		f.Add(layout.encodeUIDCursor(uidPosition{progress: progress{removals: 1<<22 + 1, hasTrailer: true}, upcoming: upcoming}), uint8(3), hasFolders)
		f.Add(layout.encodeUIDCursor(uidPosition{progress: progress{reread: rereadsFolders}, spacing: 9}), uint8(0), hasFolders)
	}
	f.Fuzz(func(t *testing.T, cursor []byte, upcomingBytes uint8, hasFolders bool) {
		layout := cursorLayout{hasFolders: hasFolders, hasMailboxes: hasFolders}
		original, err := layout.decodeUIDCursor(string(cursor))
		if err != nil {
			return
		}
		require.IsIncreasing(t, append([]uint32{original.uid}, original.upcoming...))
		layout.maxBytes = len(layout.encodeUIDCursor(uidPosition{})) + int(upcomingBytes)
		if original.progress.hasTrailer {
			layout.maxBytes += trailerBytes
		} else if original.progress.reread != rereadsNothing {
			layout.maxBytes++
		}
		encoded := layout.encodeUIDCursor(original)
		require.LessOrEqual(t, len(encoded), layout.maxBytes)
		decoded, err := layout.decodeUIDCursor(string(encoded))
		require.NoError(t, err)
		require.Equal(t, original.location, decoded.location)
		require.Equal(t, original.progress, decoded.progress)
		require.True(t, slices.Equal(original.upcoming[:len(decoded.upcoming)], decoded.upcoming))
	})
}

// TestMovedMessagesAreReadOrReported walks models of mailboxes in which messages move between random folders.
func TestMovedMessagesAreReadOrReported(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reportedCount := 0
	for range 300 {
		folders := make([]folder, 2+random.IntN(40))
		for index := range folders {
			size := 10_000 + random.Uint32N(50_000)
			folders[index] = folder{key: 1_700_000_000 + uint32(index), folderState: folderState{lastUID: size, messageCount: size}}
		}
		var (
			position      uidPosition
			current       *folder
			err           error
			hasLostSource bool
		)
		readUIDByKey, isGrown, moveCount := map[uint32]uint32{}, map[int]bool{}, random.IntN(12)
		for stepCount := 0; stepCount == 0 || current != nil; stepCount++ {
			if stepCount == len(folders)/2 {
				for range moveCount {
					from, to, count := random.IntN(len(folders)), random.IntN(len(folders)), 1+random.Uint32N(500)
					folders[from].messageCount -= count
					folders[to].messageCount, folders[to].lastUID = folders[to].messageCount+count, folders[to].lastUID+count
					hasLostSource = hasLostSource || from >= stepCount-1
					if to < stepCount-1 {
						isGrown[to] = true
					}
				}
			}
			if current != nil {
				require.Equal(t, readUIDByKey[current.key], position.uid, "the walk resumes after the last UID that it read")
				readUIDByKey[current.key] = current.lastUID
			}
			position, current, err = findNextFolder(position, current, folders)
		}
		if len(isGrown) <= maxGrownCount {
			require.NoError(t, err)
			for _, finished := range folders {
				require.Equal(t, finished.lastUID, readUIDByKey[finished.key])
			}
		} else if hasLostSource {
			require.ErrorIs(t, err, errMessagesMoved)
			reportedCount++
		}
	}
	assert.Greater(t, reportedCount, 10)
}
