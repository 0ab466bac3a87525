package reading

import (
	"context"
	"testing"
)

type countedObjects []string

func (c *countedObjects) GetRange(_ context.Context, key string, _, length int64) ([]byte, error) {
	*c = append(*c, key)
	return make([]byte, length), nil
}

func TestTheCacheKeepsTheLatestThatFit(t *testing.T) {
	var fetched countedObjects
	cache := NewCache(&fetched, 25_000)
	for _, key := range "abacaba" {
		if _, err := cache.GetRange(t.Context(), string(key), 0, 10_000); err != nil {
			t.Fatal(err)
		}
	}
	if len(fetched) != 4 || fetched[3] != "b" || len(cache.byKey) != 2 {
		t.Errorf("it fetched %v, and holds %d objects", fetched, len(cache.byKey))
	}
}
