package influx

import (
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/model"
)

// The parser cannot be stopped, and a few bytes can cost it megabytes. This file weighs a request's text before it is parsed.
const (
	// maxParentheses bounds the depth to which the parser recurses.
	maxParentheses = 10_000
	// maxPatternBytes bounds the memory that a request's patterns take beyond what their text pays for.
	maxPatternBytes = 32 << 20
	// maxWideClasses bounds the parts of patterns that take kilobytes or milliseconds even to be weighed.
	maxWideClasses = 500
	// Only in a text of over shortTextBytes can the argument of fill be long enough to matter.
	shortTextBytes = 16 << 10
)

var (
	errLargePatterns = model.Refuse(model.Invalid, "the query's regular expressions are too large: use fewer repetitions such as {100}, and fewer classes such as \\pL")

	// parameterUse matches the start of each use of a parameter.
	parameterUse = regexp.MustCompile(`\$[\w"]`)
	// wideClass matches a Unicode class, and wideRange the end of a range whose case may have to be folded letter by letter.
	wideClass, wideRange = regexp.MustCompile(`\\[pP]`), regexp.MustCompile(`-(\\x\{|[^\x00-\x7f])`)
	anyFill, shortFill   = regexp.MustCompile(`fill"?\(`), regexp.MustCompile(`fill"?\(\s*[-+]?\s*\$?([\w.]*|"\w*")\s*\)`)
)

// weighText returns the memory that a text takes beyond what its length pays for, once its parameters are bound and its
// patterns compiled. It does not tell code from strings and comments, so it can only overestimate.
func weighText(text string, parameters map[string]any) (bytes int64, _ error) {
	if strings.Count(text, "(") > maxParentheses {
		return 0, model.Refuse(model.Invalid, "the query has over %d parentheses", maxParentheses)
	}
	if count(parameterUse, text) > maxTerms {
		return 0, model.Refuse(model.Invalid, "the query names parameters over %d times", maxTerms)
	}
	bound, patterns := boundValues(text, parameters), betweenSlashes(text)
	boundBytes := 0
	for _, value := range bound {
		boundBytes += len(value.Value())
		if value.TokenType() == influxql.REGEX {
			patterns = append(patterns, value.Value())
		}
	}
	if boundBytes > maxRequestBytes {
		return 0, model.Refuse(model.Invalid, "with its parameters in place the query is over %d bytes", maxRequestBytes)
	}
	if len(text)+boundBytes > shortTextBytes && mayHaveLongFill(text, bound) {
		return 0, model.Refuse(model.Invalid, "fill takes a number, null, none, previous or linear")
	}
	patternBytes, err := weighPatterns(patterns)
	return int64(boundBytes)*memoryPerRequestByte + patternBytes, err
}

// boundValues returns a value for each use of a parameter.
func boundValues(text string, parameters map[string]any) (used []influxql.Value) {
	values := make(map[string]influxql.Value, len(parameters))
	for name, value := range parameters {
		values[name] = influxql.BindValue(value)
	}
	for _, at := range parameterUse.FindAllStringIndex(text, -1) {
		_, _, name := influxql.NewScanner(strings.NewReader(text[at[0]:])).Scan()
		value, given := values[strings.TrimPrefix(name, "$")]
		if given {
			used = append(used, value)
		}
	}
	return used
}

// mayHaveLongFill reports whether fill may be given an expression. The parser would spell that out, in a time that
// grows with the square of its length.
func mayHaveLongFill(text string, bound []influxql.Value) bool {
	for _, value := range bound {
		if value.TokenType() == influxql.IDENT && anyFill.MatchString(strings.ToLower(value.Value())+"(") {
			return true
		}
	}
	text = strings.ToLower(text)
	return count(anyFill, text) > count(shortFill, text)
}

func count(pattern *regexp.Regexp, text string) int { return len(pattern.FindAllStringIndex(text, -1)) }

// betweenSlashes returns each part of a text that the parser may take for a pattern. Only the grammar tells those from divisions.
func betweenSlashes(text string) (parts []string) {
	start := -1
	for i := range len(text) {
		if text[i] != '/' || i > 0 && text[i-1] == '\\' {
			continue
		}
		if start >= 0 && start < i {
			// The parser reads a byte that is no UTF-8 as the replacement character.
			parts = append(parts, string([]rune(strings.ReplaceAll(text[start:i], `\/`, "/"))))
		}
		start = i + 1
	}
	return parts
}

func weighPatterns(patterns []string) (bytes int64, _ error) {
	wide := 0
	for _, pattern := range patterns {
		wide += count(wideClass, pattern)
		if strings.Contains(pattern, "(?") && strings.Contains(pattern, "[") {
			wide += count(wideRange, pattern)
		}
		if wide > maxWideClasses {
			return 0, errLargePatterns
		}
		parsed, err := syntax.Parse(pattern, syntax.Perl)
		if err != nil {
			continue // If it is meant as a pattern, the parser refuses it.
		}
		bytes += max(0, compiledBytes(parsed)-int64(len(pattern))*memoryPerRequestByte)
		if bytes > maxPatternBytes {
			return 0, errLargePatterns
		}
	}
	return bytes, nil
}

// compiledBytes estimates the memory of a compiled pattern. For a short one that begins with ^, package regexp also
// keeps with each instruction the ranges of letters that may come next.
func compiledBytes(pattern *syntax.Regexp) int64 {
	const instructionBytes, rangeBytes, shortProgram = 48, 16, 1000
	size := sizeOf(pattern)
	bytes := size.instructions * instructionBytes
	if size.anchored {
		bytes += min(size.instructions, shortProgram) * (size.ranges + int64(len(size.letters))) * rangeBytes
	}
	return bytes
}

// programSize notes what the parts of a pattern match.
type programSize struct {
	instructions int64
	anchored     bool
	letters      map[rune]bool
	ranges       int64
}

func sizeOf(pattern *syntax.Regexp) *programSize {
	size := &programSize{letters: map[rune]bool{}}
	size.instructions = size.instructionsOf(pattern)
	return size
}

func (s *programSize) instructionsOf(part *syntax.Regexp) int64 {
	switch part.Op {
	case syntax.OpBeginText:
		s.anchored = true
	case syntax.OpCharClass:
		s.ranges += int64(len(part.Rune) / 2)
	case syntax.OpLiteral:
		for _, letter := range part.Rune {
			s.letters[letter] = true
		}
		return int64(len(part.Rune))
	}
	instructions := int64(1)
	for _, inner := range part.Sub {
		instructions += s.instructionsOf(inner)
	}
	if part.Op == syntax.OpRepeat {
		instructions *= int64(max(part.Min, part.Max, 1))
	}
	return instructions
}
