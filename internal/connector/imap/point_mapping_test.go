package imap

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const modelMessagesPerFolder = 10

// startModelWalk returns a walk that has finished finishedCount folders, and is inside the last one.
func startModelWalk(t *testing.T, finishedCount int) *mailboxModel {
	model := newMailboxModel(finishedCount+1, modelMessagesPerFolder)
	_, err := model.readUIDs(t, finishedCount*modelMessagesPerFolder+1)
	require.NoError(t, err)
	return model
}

// startWalkOfEarlierRelease is startModelWalk for 5 folders, with the cursor that 7bad3e9 writes.
func startWalkOfEarlierRelease(t *testing.T) *mailboxModel {
	model := startModelWalk(t, 5)
	cursor, err := hex.DecodeString("6b49d2050000000132000058586b68cba64273915155d5c0")
	require.NoError(t, err)
	model.position, err = cursorLayout{hasFolders: true, maxBytes: 24}.decodeUIDCursor(string(cursor))
	require.NoError(t, err)
	return model
}

// growFolders adds growths[index] messages to each folder. The first of them is an unread message of the last folder.
func (m *mailboxModel) growFolders(growths []int) {
	moved := &m.folders[len(m.folders)-1].messages[modelMessagesPerFolder-1]
	for index, growth := range growths {
		for range growth {
			if target := m.folders[index]; *moved != 0 {
				target.messages, *moved = append(target.messages, *moved), 0
			} else {
				m.appendMessage(target)
			}
		}
	}
}

func TestGrowthOfFoldersWithConsecutiveKeysIsNotMistakenForAnother(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		growths, grownCount := make([]int, 5+random.IntN(4)), 3+random.IntN(3)
		for _, index := range random.Perm(len(growths))[:grownCount] {
			growths[index] = []int{1, 1, 2, 3, 4, 6, 10}[random.IntN(7)]
		}
		model := startModelWalk(t, len(growths))
		model.growFolders(growths)
		if grownCount <= maxGrownCount {
			model.checkRemainder(t, model.messageCount)
			continue
		}
		_, err := model.readUIDs(t, 1000)
		require.ErrorIs(t, err, errMessagesMoved, "growths %v", growths)
	}
}

func TestCursorWithConsecutivePointsFindsGrownFolders(t *testing.T) {
	model := startWalkOfEarlierRelease(t)
	model.growFolders([]int{1, 0, 5, 0, 1})
	model.checkRemainder(t, model.messageCount)
}

func TestMailboxWithManyUIDsFindsGrownFolders(t *testing.T) {
	for _, lastUID := range []uint32{scrambledOffset/2 - 2, scrambledOffset / 2, scrambledOffset - 2, scrambledOffset, modulus + 5, 3e9} {
		folders := []folder{{key: 7, folderState: folderState{lastUID: lastUID}}, {key: 8, folderState: folderState{lastUID: 1}}}
		position, current, err := findNextFolder(uidPosition{}, nil, folders)
		require.NoError(t, err)
		position, current, err = findNextFolder(position, current, folders)
		require.NoError(t, err)
		folders[0].lastUID += 3
		position, _, err = findNextFolder(position, current, folders)
		require.NoError(t, err)
		require.Equal(t, location{folderKey: 7, uid: lastUID}, position.location)
	}
}

func TestCursorWithConsecutivePointsLosesNoMovedMessage(t *testing.T) {
	for _, growths := range [][]int{{1, 0, 6, 0, 1}, {0, 4, 0, 4, 0}, {2, 1, 6, 1, 1}, {1, 1, 7, 0, 1}} {
		model := startWalkOfEarlierRelease(t)
		model.growFolders(growths)
		_, err := model.readUIDs(t, 1000)
		require.ErrorIs(t, err, errMessagesMoved, "growths %v", growths)
	}
}
