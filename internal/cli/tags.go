package cli

import (
	"regexp"
	"strings"
)

var (
	// A tag may be copied from line protocol, where a backslash escapes a comma, an equals sign or a space.
	tagPair  = regexp.MustCompile(`(?s)^((?:\\=|[^=])+)=(.+)$`)
	unescape = strings.NewReplacer(`\,`, ",", `\=`, "=", `\ `, " ").Replace
	// secondPair finds, in a value, what could as well be another tag.
	secondPair = regexp.MustCompile(`(?s)(?:^|[^\\]),.*[^\\]=`)
)

// tagFlags pick rows by their tags.
type tagFlags struct {
	Tag []string `sep:"none" placeholder:"KEY=VALUE" help:"Only rows with this tag. Repeat it to require several."`
}

// tags refuses a repeated key, where a map would keep one value and drop the other unseen.
func (f tagFlags) tags() (map[string]string, error) {
	tags := map[string]string{}
	for _, pair := range f.Tag {
		parts := tagPair.FindStringSubmatch(pair)
		if parts == nil {
			return nil, usageError("--tag %q is not like KEY=VALUE", pair)
		}
		if secondPair.MatchString(parts[2]) {
			return nil, usageError(`--tag %q could be two tags or one: give each tag its own --tag, or write \, for a comma in a value`, pair)
		}
		key, value := unescape(parts[1]), unescape(parts[2])
		if _, repeated := tags[key]; repeated {
			return nil, usageError("--tag %q is given twice, but a row has one value for it: run the command once for each", key)
		}
		tags[key] = value
	}
	return tags, nil
}

// tagNames takes the spaces from around the names of a list. A backslash keeps one that a name begins with.
func tagNames(typed []string) (names []string) {
	for _, name := range typed {
		names = append(names, strings.ReplaceAll(strings.TrimSpace(name), `\ `, " "))
	}
	return names
}
