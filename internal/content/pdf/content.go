package pdf

import (
	"math"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const (
	// maxOperandCount and maxSavedStateCount bound the memory of a stream that has no operators, or only q.
	maxOperandCount    = 1 << 14
	maxSavedStateCount = 1 << 10
)

// matrix is the affine transformation [a b c d e f] of 8.3.3.
type matrix [6]float64

var identityMatrix = matrix{1, 0, 0, 1, 0, 0}

// multiply returns the transformation that applies m, and then n. The conversions rule out fused multiplications, so
// that nodes of different architectures split words alike.
func (m matrix) multiply(n matrix) matrix {
	return matrix{
		dot(m[0], m[1], n[0], n[2]), dot(m[0], m[1], n[1], n[3]), dot(m[2], m[3], n[0], n[2]), dot(m[2], m[3], n[1], n[3]),
		dot(m[4], m[5], n[0], n[2]) + n[4], dot(m[4], m[5], n[1], n[3]) + n[5],
	}
}

func dot(x1, y1, x2, y2 float64) float64 { return float64(x1*x2) + float64(y1*y2) }

func (m matrix) translate(x, y float64) matrix {
	m[4], m[5] = dot(x, y, m[0], m[2])+m[4], dot(x, y, m[1], m[3])+m[5]
	return m
}

// graphicsState holds the parameters that place text.
type graphicsState struct {
	transformation                                                    matrix
	font                                                              *font
	fontSize, characterSpacing, wordSpacing, horizontalScale, leading float64
	rise                                                              float64
	// clip identifies the clipping path by the operands of its last segment.
	clip matrix
}

// interpreter executes the content of one page (8.2, 9.4).
type interpreter struct {
	*reader
	graphicsState
	resources              types.Dict
	savedStates            []graphicsState
	textMatrix, lineMatrix matrix
	operands               []token
	formDepth              int
	// pathSegment holds the operands of the last line or rectangle.
	pathSegment matrix
	// markDepth counts the open marked-content sequences. The one at replacedDepth has an ActualText.
	markDepth, replacedDepth int

	glyphCount, curveCount int
	images                 coverage
	// isPainted holds the patterns that the page has used.
	isPainted map[identity]bool
}

func newInterpreter(r *reader, resources types.Dict) *interpreter {
	return &interpreter{reader: r, resources: resources, textMatrix: identityMatrix, lineMatrix: identityMatrix, isPainted: map[identity]bool{},
		graphicsState: graphicsState{transformation: identityMatrix, horizontalScale: 1, fontSize: 1}}
}

func (p *interpreter) run(content []byte) {
	input := lexer{content}
	for next := input.readToken(); next.kind != tokenEnd && p.err == nil; next = input.readToken() {
		switch operator := string(next.text); {
		case next.kind != tokenOperator && len(p.operands) < maxOperandCount:
			p.operands = append(p.operands, next)
			continue
		case next.kind != tokenOperator:
			p.addFault(FaultTooLarge)
			continue
		case operator == "true" || operator == "false" || operator == "null":
			continue
		case operator == "ID":
			input.skipImageData()
			p.images.addImage(p.transformation)
		case next.text[0] == 'T' || operator == "'" || operator == `"`:
			p.executeTextOperator(operator)
		default:
			p.executeOperator(operator)
		}
		p.operands = p.operands[:0]
	}
}

// getOperand counts from the operator backwards, starting at 1. A missing operand is the zero token.
func (p *interpreter) getOperand(distance int) token {
	if distance > len(p.operands) {
		return token{}
	}
	return p.operands[len(p.operands)-distance]
}

func (p *interpreter) getMatrixOperand() (operand matrix) {
	for index := range operand {
		operand[index] = p.getOperand(len(operand) - index).number
	}
	return operand
}

func (p *interpreter) findResource(category string, name token) types.Object {
	return p.resolve(p.getDictionary(p.resources[category])[string(name.text)])
}

func (p *interpreter) executeOperator(operator string) {
	switch operator {
	case "q":
		if len(p.savedStates) < maxSavedStateCount {
			p.savedStates = append(p.savedStates, p.graphicsState)
		}
	case "Q":
		if last := len(p.savedStates) - 1; last >= 0 {
			p.graphicsState = p.savedStates[last]
			p.savedStates = p.savedStates[:last]
		}
	case "cm":
		p.transformation = p.getMatrixOperand().multiply(p.transformation)
	case "c", "v", "y":
		p.curveCount++
	case "re", "l":
		p.pathSegment = p.getMatrixOperand()
	case "W", "W*":
		p.clip = p.pathSegment
	case "BT":
		p.layout.beginTextObject(p.clip)
		p.textMatrix = identityMatrix
		p.lineMatrix = identityMatrix
	case "gs":
		if selection := p.getArray(p.getDictionary(p.findResource("ExtGState", p.getOperand(1)))["Font"]); len(selection) == 2 {
			p.font = p.loadFont(p.getDictionary(selection[0]))
			p.fontSize, _ = p.getNumber(selection[1])
		}
	case "Do":
		switch object, isStream := p.findResource("XObject", p.getOperand(1)).(types.StreamDict); {
		case !isStream:
			p.addFault(FaultDamaged)
		case p.getName(object.Dict["Subtype"]) == "Image":
			p.images.addImage(p.transformation)
		default:
			p.runForm(object)
		}
	case "scn":
		p.runPattern(p.getOperand(1))
	case "BMC", "BDC":
		p.beginMarkedContent()
	case "EMC":
		if p.markDepth == p.replacedDepth {
			p.layout.endReplacement()
			p.replacedDepth = 0
		}
		p.markDepth = max(0, p.markDepth-1)
	}
}

func (p *interpreter) beginMarkedContent() {
	p.markDepth++
	for index := 1; index < len(p.operands) && p.replacedDepth == 0; index++ {
		if key := p.operands[index-1]; key.kind == tokenName && string(key.text) == "ActualText" {
			if text := normalizeGlyphText(decodeText(p.operands[index].text)); text != "" {
				p.replacedDepth = p.markDepth
				p.layout.beginReplacement(text)
			}
		}
	}
}

func (p *interpreter) executeTextOperator(operator string) {
	last, previous := p.getOperand(1), p.getOperand(2)
	switch operator {
	case "Tc":
		p.characterSpacing = last.number
	case "Tw":
		p.wordSpacing = last.number
	case "Tz":
		p.horizontalScale = last.number / 100
	case "TL":
		p.leading = last.number
	case "Ts":
		p.rise = last.number
	case "Tf":
		p.font, p.fontSize = p.loadFont(p.getDictionary(p.findResource("Font", previous))), last.number
	case "Tm":
		p.lineMatrix = p.getMatrixOperand()
		p.moveLine(0, 0)
	case "TD":
		p.leading = -last.number
		p.moveLine(previous.number, last.number)
	case "Td":
		p.moveLine(previous.number, last.number)
	case `"`:
		p.wordSpacing, p.characterSpacing = p.getOperand(3).number, previous.number
		fallthrough
	case "T*", "'":
		p.moveLine(0, -p.leading)
		p.showString(last)
	case "Tj":
		p.showString(last)
	case "TJ":
		for _, operand := range p.operands {
			p.advance(-operand.number / 1000 * p.fontSize)
			p.showString(operand)
		}
	}
}

func (p *interpreter) moveLine(x, y float64) {
	p.lineMatrix = p.lineMatrix.translate(x, y)
	p.textMatrix = p.lineMatrix
}

func (p *interpreter) advance(distance float64) {
	if p.font != nil && p.font.isVertical {
		p.textMatrix = p.textMatrix.translate(0, distance)
	} else {
		p.textMatrix = p.textMatrix.translate(distance*p.horizontalScale, 0)
	}
}

func (p *interpreter) showString(operand token) {
	// Placing a glyph takes as long as parsing this many bytes.
	const glyphBytes = 4
	if operand.kind != tokenString || !p.spend(glyphBytes*len(operand.text)) {
		return
	}
	if p.font == nil {
		p.font = p.loadFont(nil)
	}
	m := p.textMatrix.translate(0, p.rise).multiply(p.transformation)
	// A unit of the distances below is this vector on the page.
	unitX, unitY, size := m[0]*p.horizontalScale, m[1]*p.horizontalScale, math.Sqrt(dot(m[2], m[3], m[2], m[3]))
	if p.font.isVertical {
		unitX = m[2]
		unitY = m[3]
	}
	unitLength, direction := math.Sqrt(dot(unitX, unitY, unitX, unitY)), math.Copysign(1, p.fontSize*p.font.widthScale)
	if p.font.isVertical {
		direction = -direction
	}
	placed := glyph{directionX: direction * unitX / unitLength, directionY: direction * unitY / unitLength,
		size: math.Abs(p.fontSize) * size * p.font.sizeScale, font: p.font}
	distance := 0.0
	for rest := operand.text; len(rest) > 0; {
		length := min(p.font.getCodeLength(rest[0]), len(rest))
		shown := p.font.lowCharacters[rest[0]]
		if length > 1 || shown == nil {
			shown = p.getCharacter(p.font, rest[:length])
		}
		width := float64(shown.width * p.fontSize)
		if p.font.isVertical {
			width = -p.fontSize
		}
		step := width + p.characterSpacing
		isWordSpace := length == 1 && rest[0] == ' '
		if isWordSpace {
			step += p.wordSpacing
		}
		placed.text, placed.isUncertain, placed.width = shown.text, shown.isUncertain, math.Abs(width)*unitLength
		placed.x = m[4] + float64(distance*unitX)
		placed.y = m[5] + float64(distance*unitY)
		// Ghostscript writes the kerning inside a word as a space that the word spacing cancels.
		if (!isWordSpace || p.wordSpacing >= 0 || step > minWordGap/2*math.Abs(p.fontSize)) && !p.layout.continueLine(&placed) {
			p.layout.addGlyph(&placed)
		}
		if shown.text != " " {
			p.glyphCount++
		}
		distance += step
		rest = rest[length:]
	}
	p.advance(distance)
}
