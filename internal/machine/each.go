package machine

import "errors"

// Each calls do for all items at once, and joins the errors.
func Each[T any](runtime Runtime, items []T, do func(int, T) error) error {
	errs := make([]error, len(items))
	group := runtime.NewGroup()
	for i, item := range items {
		group.Go(func() { errs[i] = do(i, item) })
	}
	group.Wait()
	return errors.Join(errs...)
}
