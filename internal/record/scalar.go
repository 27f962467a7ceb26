package record

import "iter"

// IterateScalars yields the JSON text of each string, number and boolean in a validated value: the value itself,
// or the elements of an array at any depth. It skips nulls and objects.
func IterateScalars(value []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := value; len(rest) > 0; {
			var scalar []byte
			scalar, rest = cutScalar(rest, value[0] == '[')
			if scalar != nil && !yield(scalar) {
				return
			}
		}
	}
}

// cutScalar returns the first element of data, or nil if it is not a scalar, and what follows it.
func cutScalar(data []byte, inArray bool) (scalar, rest []byte) {
	start, end := 0, len(data)
	if inArray {
		for start < len(data) && (data[start] <= ' ' || data[start] == '[' || data[start] == ']' || data[start] == ',') {
			start++
		}
		if start == len(data) {
			return nil, nil
		}
		end = scanValue(data, start, 0)
	}
	if data[start] == 'n' || data[start] == '{' {
		return nil, data[end:]
	}
	return data[start:end], data[end:]
}
