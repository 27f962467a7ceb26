package match

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// regexThread is a state of a program, after a character of the class of previous, which is -1 at the start of the text.
type regexThread struct {
	instruction uint32
	previous    rune
}

// regexWalk runs a program on all readings of a text at once.
type regexWalk struct {
	program *syntax.Prog
	// visitedStep holds, for each instruction, the last value of step at which followThread reached it.
	visitedStep []int
	step        int
	hasMatch    bool
}

// matchAnyReading reports whether program matches a part of any reading of text.
func matchAnyReading(program *syntax.Prog, text reading.Text) bool {
	walk := regexWalk{program: program, visitedStep: make([]int, len(program.Inst))}
	threadsByOffset := map[int][]regexThread{}
	threads, spare, alternatives := []regexThread{{uint32(program.Start), -1}}, []regexThread(nil), text.Alternatives
	for offset := 0; !walk.hasMatch; {
		threads = mergeThreads(threads, threadsByOffset[offset])
		delete(threadsByOffset, offset)
		// The empty ranges come first, so that one may precede another alternative.
		for ; len(alternatives) > 0 && alternatives[0].Start <= offset; alternatives = alternatives[1:] {
			switch alternative := alternatives[0]; {
			case alternative.Start < offset || !alternative.IsValid(len(text.Value)):
			case alternative.End == offset:
				threads = mergeThreads(threads, walk.readText(threads, alternative.Text))
			default:
				threadsByOffset[alternative.End] = mergeThreads(threadsByOffset[alternative.End], walk.readText(threads, alternative.Text))
			}
		}
		if offset == len(text.Value) {
			walk.readRune(nil, threads, -1)
			break
		}
		character, length := utf8.DecodeRuneInString(text.Value[offset:])
		threads, spare = walk.readRune(spare[:0], threads, character), threads
		offset += length
	}
	return walk.hasMatch
}

func mergeThreads(threads, added []regexThread) []regexThread {
	for _, thread := range added {
		if !slices.Contains(threads, thread) {
			threads = append(threads, thread)
		}
	}
	return threads
}

func (w *regexWalk) readText(threads []regexThread, text string) []regexThread {
	for _, character := range text {
		threads = w.readRune(nil, threads, character)
	}
	return threads
}

// readRune appends the threads that follow character, which is -1 at the end of the text, and one that starts a match after it.
func (w *regexWalk) readRune(next, threads []regexThread, character rune) []regexThread {
	for index, thread := range threads {
		if index == 0 || thread.previous != threads[index-1].previous {
			w.step++
		}
		next = w.followThread(next, thread.instruction, syntax.EmptyOpContext(thread.previous, character), character)
	}
	return append(next, regexThread{uint32(w.program.Start), getRuneClass(character)})
}

func (w *regexWalk) followThread(next []regexThread, index uint32, context syntax.EmptyOp, character rune) []regexThread {
	if w.visitedStep[index] == w.step {
		return next
	}
	w.visitedStep[index] = w.step
	switch instruction := &w.program.Inst[index]; instruction.Op {
	case syntax.InstMatch:
		w.hasMatch = true
	case syntax.InstAlt, syntax.InstAltMatch:
		return w.followThread(w.followThread(next, instruction.Out, context, character), instruction.Arg, context, character)
	case syntax.InstCapture, syntax.InstNop:
		return w.followThread(next, instruction.Out, context, character)
	case syntax.InstEmptyWidth:
		if syntax.EmptyOp(instruction.Arg)&^context == 0 {
			return w.followThread(next, instruction.Out, context, character)
		}
	default:
		if character >= 0 && consumesRune(instruction, character) {
			return append(next, regexThread{instruction.Out, getRuneClass(character)})
		}
	}
	return next
}

// getRuneClass returns a character that no assertion of a program can tell from character.
func getRuneClass(character rune) rune {
	switch {
	case syntax.IsWordChar(character):
		return 'a'
	case character == '\n':
		return '\n'
	default:
		return ' '
	}
}
