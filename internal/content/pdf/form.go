package pdf

import "github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"

// runForm executes a content stream that a page includes (8.10).
func (p *interpreter) runForm(form types.StreamDict) {
	// A call costs more than its few bytes, and forms that call each other multiply.
	const callBytes = 256
	if p.formDepth >= maxDepth {
		p.addFault(FaultDamaged)
		return
	}
	content, isDecoded := p.forms[getIdentity(form.Dict)]
	if !isDecoded {
		content = p.decodeStream(form)
		p.forms[getIdentity(form.Dict)] = content
	}
	if !p.spend(callBytes + len(content)) {
		return
	}
	state, savedStates, resources := p.graphicsState, p.savedStates, p.resources
	if own := p.getDictionary(form.Dict["Resources"]); own != nil {
		p.resources = own
	}
	if numbers := p.getNumbers(form.Dict["Matrix"]); len(numbers) == len(identityMatrix) {
		p.transformation = matrix(numbers).multiply(p.transformation)
	}
	p.savedStates = nil
	p.operands = p.operands[:0]
	p.formDepth++
	p.run(content)
	p.formDepth--
	p.graphicsState = state
	p.savedStates = savedStates
	p.resources = resources
}

// runPattern executes the cell of a tiling pattern once (8.7.3). Some writers place a scan or a text in this way.
func (p *interpreter) runPattern(name token) {
	if name.kind != tokenName {
		return
	}
	pattern, isTiling := p.findResource("Pattern", name).(types.StreamDict)
	if !isTiling || p.isPainted[getIdentity(pattern.Dict)] {
		return
	}
	p.isPainted[getIdentity(pattern.Dict)] = true
	transformation := p.transformation
	textMatrix, lineMatrix := p.textMatrix, p.lineMatrix
	p.transformation = identityMatrix
	p.runForm(pattern)
	p.transformation = transformation
	p.textMatrix = textMatrix
	p.lineMatrix = lineMatrix
}

// runAppearance draws an annotation (12.5.5). A stamp, a signature or a formatted value has its text only there.
func (p *interpreter) runAppearance(annotation types.Dict) {
	normal := p.resolve(p.getDictionary(annotation["AP"])["N"])
	appearance, isStream := normal.(types.StreamDict)
	if !isStream {
		return
	}
	drawn := newInterpreter(p.reader, nil)
	drawn.runForm(appearance)
	p.layout.endText(false)
	if box := p.getNumbers(annotation["Rect"]); drawn.images.hasImage && len(box) == 4 {
		p.images.addImage(matrix{box[2] - box[0], 0, 0, box[3] - box[1], box[0], box[1]})
	}
}
