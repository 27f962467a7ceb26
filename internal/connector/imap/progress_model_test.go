package imap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// modelFolder holds a number for the message at each UID, or 0 if that was removed.
type modelFolder struct {
	name        string
	uidValidity uint32
	messages    []int
}

// mailboxModel is a mailbox, and an interleave over it that uses findNextFolder and the encoding of its cursor.
type mailboxModel struct {
	folders      []*modelFolder
	messageCount int
	position     uidPosition
	// deliveryCounts counts the deliveries without MayRepeat, and isReread holds the others.
	deliveryCounts map[int]int
	isReread       map[int]bool
}

func newMailboxModel(folderCount, messagesPerFolder int) *mailboxModel {
	model := &mailboxModel{position: uidPosition{progress: progress{hasTrailer: true}}, deliveryCounts: map[int]int{}, isReread: map[int]bool{}}
	for index := range folderCount {
		model.folders = append(model.folders, &modelFolder{name: fmt.Sprint("F", index), uidValidity: 1_800_000_000 + uint32(index)})
		for range messagesPerFolder {
			model.appendMessage(model.folders[index])
		}
	}
	return model
}

func (m *mailboxModel) appendMessage(target *modelFolder) {
	m.messageCount++
	target.messages = append(target.messages, m.messageCount)
}

// copyFolder gives the messages of the copy new numbers.
func (m *mailboxModel) copyFolder(original *modelFolder, name string) {
	copied := &modelFolder{name: name, uidValidity: original.uidValidity}
	for index, number := range original.messages {
		m.appendMessage(copied)
		if number == 0 {
			copied.messages[index] = 0
		}
	}
	m.folders = append(m.folders, copied)
}

func (m *mailboxModel) listFolders(t *testing.T) (folders []folder) {
	for _, listed := range m.folders {
		state := folderState{uidValidity: listed.uidValidity, lastUID: uint32(len(listed.messages))}
		state.messageCount = uint32(len(slices.DeleteFunc(slices.Clone(listed.messages), func(number int) bool { return number == 0 })))
		folders = append(folders, folder{encodedName: listed.name, folderState: state})
	}
	require.NoError(t, assignFolderKeys(folders))
	return folders
}

// readUIDs advances the walk by at most uidCount UIDs.
func (m *mailboxModel) readUIDs(t *testing.T, uidCount int) (isAtEnd bool, err error) {
	layout, folders := cursorLayout{hasFolders: true, maxBytes: 24}, m.listFolders(t)
	m.position, err = layout.decodeUIDCursor(string(layout.encodeUIDCursor(m.position)))
	require.NoError(t, err)
	current := findFolder(folders, m.position.folderKey)
	for range uidCount {
		for current == nil || m.position.uid >= current.lastUID {
			if m.position, current, err = findNextFolder(m.position, current, folders); current == nil {
				return true, err
			}
		}
		index := slices.IndexFunc(m.folders, func(f *modelFolder) bool { return f.name == current.encodedName })
		if number := m.folders[index].messages[m.position.uid]; m.position.progress.reread == rereadsNothing {
			m.deliveryCounts[number]++
		} else {
			require.True(t, number == 0 || m.deliveryCounts[number] == 0 || current.sharesUIDValidity(), "message %d repeats outside of a copied folder", number)
			m.isReread[number] = true
		}
		m.position.uid++
	}
	return false, nil
}

// checkRemainder reads to the end, and expects one delivery of each message up to the number lastNumber.
func (m *mailboxModel) checkRemainder(t *testing.T, lastNumber int) {
	isAtEnd, err := m.readUIDs(t, 1000)
	require.NoError(t, err)
	require.True(t, isAtEnd)
	for number := 1; number <= lastNumber; number++ {
		require.Equal(t, 1, m.deliveryCounts[number], "delivery count of message %d", number)
	}
}

func TestWalkContinuesAfterAFolderIsCopied(t *testing.T) {
	for uidCount := range 12 {
		for index := range 40 {
			model := newMailboxModel(4, 3)
			_, err := model.readUIDs(t, uidCount)
			require.NoError(t, err)
			model.copyFolder(model.folders[index%4], fmt.Sprint("Restored", index))
			model.checkRemainder(t, 12)
			for number := 13; number <= model.messageCount; number++ {
				require.True(t, model.deliveryCounts[number] > 0 || model.isReread[number], "message %d of the copy is hidden", number)
			}
		}
	}
}

func TestCopyOfFinishedFolderRepeatsNoRowBesideGrownFolders(t *testing.T) {
	for index := range 40 {
		model := newMailboxModel(7, 3)
		_, err := model.readUIDs(t, 19)
		require.NoError(t, err)
		for _, grown := range model.folders[:2+index%4] {
			model.appendMessage(grown)
		}
		model.copyFolder(model.folders[index%6], fmt.Sprint("Restored", index))
		model.checkRemainder(t, 21)
	}
}

func TestSecondCopyRepeatsNoRowBesideGrownFolders(t *testing.T) {
	for index := range 5 {
		model := newMailboxModel(7, 3)
		model.copyFolder(model.folders[6], "Earlier")
		for model.deliveryCounts[16] == 0 {
			_, err := model.readUIDs(t, 1)
			require.NoError(t, err)
		}
		for _, grown := range model.folders[:3] {
			model.appendMessage(grown)
		}
		model.copyFolder(model.folders[index], "Restored")
		_, _ = model.readUIDs(t, 1000) // A refusal is acceptable, and a repeat before it is not.
		require.Equal(t, 1, model.deliveryCounts[3*index+1], "delivery count of message %d", 3*index+1)
	}
}

// applyRandomChange copies or creates a folder, appends a message, or moves one that has not been delivered.
func (m *mailboxModel) applyRandomChange(random *rand.Rand) {
	first, second := m.folders[random.IntN(len(m.folders))], m.folders[random.IntN(len(m.folders))]
	name := fmt.Sprint("New", random.Uint64())
	switch random.IntN(5) {
	case 0:
		m.copyFolder(first, name)
	case 1:
		m.folders = append(m.folders, &modelFolder{name: name, uidValidity: first.uidValidity})
	case 2:
		if index := random.IntN(4); index < len(first.messages) && first.messages[index] != 0 && m.deliveryCounts[first.messages[index]] == 0 {
			second.messages = append(second.messages, first.messages[index])
			first.messages[index] = 0
		}
	default:
		m.appendMessage(first)
	}
}

func TestRandomCopiesAndMovesLoseNoMessage(t *testing.T) {
	const seedCount, initialCount = 3000, 20
	finishedCount := 0
	for seed := range uint64(seedCount) {
		random, model := rand.New(rand.NewPCG(seed, 1)), newMailboxModel(5, initialCount/5)
		isAtEnd, err := model.readUIDs(t, 1+random.IntN(initialCount))
		for changeCount := 0; !isAtEnd; isAtEnd, err = model.readUIDs(t, random.IntN(4)) {
			if changeCount++; changeCount <= 5 {
				model.applyRandomChange(random)
			}
		}
		for number := 1; number <= initialCount; number++ {
			require.LessOrEqual(t, model.deliveryCounts[number], 1, "seed %d, message %d", seed, number)
			require.True(t, err != nil || model.deliveryCounts[number] == 1, "seed %d lost message %d", seed, number)
		}
		if err == nil {
			finishedCount++
		}
	}
	assert.Greater(t, finishedCount, seedCount/3)
}

func TestRequestSolvesTheSameGrowthOnce(t *testing.T) {
	model := newMailboxModel(8, 2)
	_, err := model.readUIDs(t, 9)
	require.NoError(t, err)
	for _, grown := range model.folders[:maxGrownCount] {
		model.appendMessage(grown)
	}
	folders, sums := model.listFolders(t), model.position.progress.sums
	var walk folderWalk
	require.True(t, walk.hasOnlyGrowth(sums, folders, 4))
	solved := walk.solvedDifference
	require.NotZero(t, solved)
	sums = sums.addTerm(sums.detectPointMapping(folders).computePoint(folders[4].key), uint64(folders[4].lastUID))
	require.True(t, walk.hasOnlyGrowth(sums, folders, 5))
	assert.Equal(t, solved, walk.solvedDifference, "the next folder has another input")
	assert.False(t, walk.hasOnlyGrowth(sums, folders[1:], 4), "a finished folder is missing")
}
