package cli

import "strings"

// tagFlags pick rows by their tags.
type tagFlags struct {
	Tag []string `sep:"none" placeholder:"KEY=VALUE" help:"Only rows with this tag. Repeat it to require several."`
}

// tags refuses a repeated key, where a map would keep one value and drop the other unseen.
func (f tagFlags) tags() (map[string]string, error) {
	tags := map[string]string{}
	for _, pair := range f.Tag {
		key, value, _ := strings.Cut(pair, "=")
		if key == "" || value == "" {
			return nil, usageError("--tag %q is not like KEY=VALUE", pair)
		}
		if _, repeated := tags[key]; repeated {
			return nil, usageError("--tag %q is given twice, but a row has one value for it: run the command once for each", key)
		}
		tags[key] = value
	}
	return tags, nil
}
